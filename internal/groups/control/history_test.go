package control_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTransactionsAreListedInPages(t *testing.T) {
	w := rig.New(t, 1)
	n := w.Node("n", rig.Options{})
	w.Fund([]*rig.Node{n}, rig.Coin)
	type row struct {
		mined       bool
		change, fee ln.Sat
	}
	want := []row{{true, rig.Coin, 0}}
	for i := range 3 {
		sent := rig.Ask[op.Withdrawn](n, &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: 10_000})
		want = append(want, row{i == 0, -10_000 - sent.Fee, sent.Fee})
		if i == 0 {
			w.Mine(1)
		}
	}
	for limit := 1; limit <= 5; limit++ {
		var got []row
		for request, more := (op.ListWalletTxs{Limit: limit}), true; more; {
			page := rig.Ask[op.Rows](n, &request)
			require.LessOrEqual(t, len(page.Rows), limit)
			for _, r := range page.Rows {
				tx := codec.Stored[op.WalletTx](r.Value)
				got, request.After = append(got, row{tx.Height != 0, tx.Received - tx.Spent, tx.Fee}), r.Key
			}
			more = page.More
		}
		require.Equal(t, want, got)
	}
}

func TestADepositIsAnnouncedOnce(t *testing.T) {
	w := rig.New(t, 1)
	n := w.Node("n", rig.Options{})
	events := func() uint64 { return rig.Ask[op.EventSpan](n, &op.GetEventSpan{}).Next }
	w.Fund([]*rig.Node{n}, rig.Coin)
	require.EqualValues(t, 1, events())
	require.NoError(t, w.Chain.Reorg(w.Now(), 3))
	w.Mine(3)
	n.Crash()
	rig.Ask[op.Withdrawn](n, &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: 10_000})
	w.Mine(6)
	require.EqualValues(t, 1, events(), "neither a reorg, a restart nor change is a deposit")
}

func TestATransactionThatIsMinedBetweenTwoPagesIsListedOnce(t *testing.T) {
	for before := 1; before < 5; before++ {
		w := rig.New(t, 1)
		n := w.Node("n", rig.Options{})
		w.Fund([]*rig.Node{n}, rig.Coin)
		var want, got []chainhash.Hash
		for range 4 {
			want = append(want, rig.Ask[op.Withdrawn](n, &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: 10_000}).TxID)
		}
		for request, more := (op.ListWalletTxs{Limit: 1}), true; more; {
			if len(got) == before {
				w.Mine(6)
			}
			page := rig.Ask[op.Rows](n, &request)
			for _, r := range page.Rows {
				got, request.After = append(got, codec.Stored[op.WalletTx](r.Value).TxID), r.Key
			}
			more = page.More
		}
		require.Equal(t, want, got[1:], "mined after page %d", before)
	}
}

func TestACloseThatIsSignedAgainBetweenTwoPagesIsListedOnce(t *testing.T) {
	w := rig.New(t, 1)
	n, peer := w.Node("n", rig.Options{}), w.Node("peer", rig.Options{})
	w.Fund([]*rig.Node{n}, rig.Coin)
	ours := w.Open(n, 1_000_000, 0, peer)[0]
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Advance(time.Minute)
	closing, listed := w.Chain.Mempool()[0], 0
	rig.Ask[op.Withdrawn](n, &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: 10_000})
	for request, more := (op.ListWalletTxs{Limit: 1}), true; more; {
		page := rig.Ask[op.Rows](n, &request)
		request.After, more = page.Rows[0].Key, page.More
		if codec.Stored[op.WalletTx](page.Rows[0].Value).TxID == closing {
			listed++
			peer.Crash()
			w.Heal()
			w.Advance(time.Minute)
			require.True(t, ours.View().Online)
			require.Equal(t, 1, listed)
		}
	}
	require.Equal(t, 1, listed)
}

// listWith lists a node's transactions one to a page, and has something happen after so many.
func listWith(w *rig.World, n *rig.Node, before int, event func()) (ids []chainhash.Hash, refusal *op.Error) {
	for request, more := (op.ListWalletTxs{Limit: 1}), true; more; {
		if len(ids) == before {
			event()
		}
		call := n.Call(new(request))
		w.Run()
		page, ok := call.Answer.(*op.Rows)
		if !ok {
			return nil, call.Answer.(*op.Error)
		}
		for _, r := range page.Rows {
			ids, request.After = append(ids, codec.Stored[op.WalletTx](r.Value).TxID), r.Key
		}
		more = page.More
	}
	return ids, nil
}

func TestAReorgBetweenTwoPagesRepeatsAndOmitsNoTransaction(t *testing.T) {
	t.Parallel()
	for before := 1; before < 6; before++ {
		for depth := 1; depth <= 6; depth++ {
			for _, remined := range []bool{false, true} {
				w := rig.New(t, 1)
				n := w.Node("n", rig.Options{})
				w.Fund([]*rig.Node{n}, rig.Coin)
				var undone []*wire.MsgTx
				left := 4
				w.Mine(6)
				for _, blocks := range []int{2, 1, 1, 0, 0} {
					rig.Ask[op.Withdrawn](n, &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: 10_000})
					if remined && left <= depth {
						undone = append(undone, n.Broadcast[len(n.Broadcast)-1])
					}
					w.Mine(blocks)
					left -= blocks
				}
				want, _ := listWith(w, n, 0, func() {})
				require.Len(t, want, 6)
				got, refusal := listWith(w, n, before, func() {
					require.NoError(t, w.Chain.Reorg(w.Now(), depth, undone...))
					w.Advance(time.Second)
				})
				if refusal != nil {
					require.Equal(t, op.Conflict, refusal.Code)
					require.Greater(t, before, 1, "no reorg reaches the first page")
					got, _ = listWith(w, n, 0, func() {})
				}
				require.ElementsMatch(t, want, got, "%d blocks undone after page %d", depth, before)
			}
		}
	}
}
