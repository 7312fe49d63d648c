package wallet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestALongReplayForgetsNoDepositBeforeItsBlock(t *testing.T) {
	r := funded(t, 100_000)
	r.mine(2 * keepDepth)
	r.pay(200_000)
	r.mine(keepDepth)
	r.pay(300_000)
	r.mine(chain.FinalDepth)
	announced := func() int { return len(r.w.coinsWhere(func(c *coin) bool { return c.Announced })) }
	for at := (chain.Cursor{Height: simchain.StartHeight}); at != r.chain.Source().Tip(); {
		var next *chain.Block
		r.chain.Source().Next(at, func(b *chain.Block) { next = b })
		at = next.Cursor
		r.do(func() {
			r.w.Connect(next)
			r.w.prune()
			require.Equal(t, 3, announced(), "at %d", at.Height)
		})
	}
}

func TestTheWalletNamesItsOwnUnconfirmedTransactions(t *testing.T) {
	r := funded(t, 1_000_000)
	sent := r.group.Ask(&op.Withdraw{Key: "k", Script: r.address(), Amount: 900_000}).(*op.Withdrawn)
	require.Contains(t, r.group.Ask(&op.GetWallet{WithAddresses: true}).(*op.Wallet).Sent, sent.TxID)
}

func TestTheBooksAreUnavailableUntilAReplayHasBroughtBackEveryRow(t *testing.T) {
	r := funded(t, 100_000)
	r.do(func() { r.w.Feed = feed.Open(r.w.env) })
	r.mine(10)
	r.pay(200_000)
	r.mine(1)
	before := r.group.Ask(&op.GetBooks{})
	for at := (chain.Cursor{Height: simchain.StartHeight}); at != r.chain.Source().Tip(); {
		var next chain.Block
		r.chain.Source().Next(at, func(b *chain.Block) { next = *b })
		next.Replay, at = at.Height == simchain.StartHeight, next.Cursor
		r.do(func() { r.w.Connect(&next) })
		if at != r.chain.Source().Tip() {
			require.IsType(t, &op.Error{}, r.group.Ask(&op.GetBooks{}), "at %d", at.Height)
		}
	}
	require.Equal(t, before, r.group.Ask(&op.GetBooks{}))
}

func TestTheBooksAreUnavailableWhileARestoredWalletCatchesUp(t *testing.T) {
	r := funded(t, 100_000)
	r.mine(10)
	r.do(func() { r.w.state.Height -= chain.FinalDepth })
	require.IsType(t, &op.WalletBooks{}, r.group.Ask(&op.GetBooks{}), "any other wallet has all the rows that it ever had")
	r.do(r.w.LostRecords)
	require.IsType(t, &op.Error{}, r.group.Ask(&op.GetBooks{}))
	r.mine(1)
	require.IsType(t, &op.WalletBooks{}, r.group.Ask(&op.GetBooks{}))
}
