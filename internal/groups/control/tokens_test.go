package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/control/tokens"
	"harborlane.example/spliced/internal/lab/rig"
)

// bumpedCall has a limited token spend before a rise in fees. left is all that leaves the wallet from then on.
func bumpedCall(w *rig.World, hub *rig.Node, spend func() (cost ln.Sat, id chainhash.Hash)) (spent func() ln.Sat, left ln.Sat) {
	token := hub.Control().Ask(&op.CreateToken{Token: op.Token{Name: "payouts", DailyLimit: ln.Sat(2_000_000).Msat()}}).(*op.Token)
	spent = func() ln.Sat {
		return codec.Stored[op.Token](hub.Control().Ask(&op.ListTokens{Limit: 1}).(*op.Rows).Rows[0].Value).Spent.Sat()
	}
	call := op.AuditRecord{ID: 1, At: w.Now(), Token: token.Name, Charge: []byte("k")}
	hub.Control().Ask(&op.BeginCall{Nonce: token.Nonce, Most: token.DailyLimit, Record: call})
	before := hub.Wallet().Spendable
	cost, id := spend()
	call.Outcome, call.Cost, call.Reference = op.Succeeded, cost.Msat(), id.String()
	hub.Control().Ask(&op.RecordCalls{Records: []op.AuditRecord{call}})
	hub.Crash()
	w.Heal()

	w.Chain.SetFeeRate(10 * w.Chain.FeeRate())
	for range 10 {
		w.Mine(1)
	}
	left = before - hub.Wallet().Spendable
	w.Must(spent() > cost, "the transaction is bumped")
	return spent, left
}

func bumpedWithdrawal(w *rig.World, hub *rig.Node) (spent func() ln.Sat, left ln.Sat) {
	return bumpedCall(w, hub, func() (ln.Sat, chainhash.Hash) {
		sent := hub.Control().Ask(&op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 1_000_000}).(*op.Withdrawn)
		return 1_000_000 + sent.Fee, sent.TxID
	})
}

func TestATokenIsChargedForItsOwnChannelsOfASharedFunding(t *testing.T) {
	const capacity, others = 1_000_000, 9
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	w.Fund([]*rig.Node{hub}, 50_000_000)
	w.Burst = true
	one := []op.NewChannel{{Peer: phones[0].ID, Capacity: capacity}}
	spent, left := bumpedCall(w, hub, func() (ln.Sat, chainhash.Hash) {
		admins, tokens := hub.Call(&op.Open{Key: "admin", Channels: slices.Repeat(one, others)}), hub.Call(&op.Open{Key: "k", Channels: one})
		w.Run()
		opened := rig.Answer[op.Opened](w, tokens)
		rig.Equal(w, "the admin's funding", rig.Answer[op.Opened](w, admins).TxID, opened.TxID)
		return capacity + opened.Fee, opened.TxID
	})
	require.InDelta(t, int64(left/(others+1)), int64(spent()), 2)
}

func TestATokenIsChargedOnlyItsShareOfABump(t *testing.T) {
	w := rig.New(t, 1)
	node := w.Node("node", rig.Options{})
	w.Fund([]*rig.Node{node}, slices.Repeat([]ln.Sat{3_000_000}, 18)...)
	large := node.Control().Ask(&op.Withdraw{Key: "admin", Script: chaintest.Anyone, Amount: 51_500_000}).(*op.Withdrawn)
	spent, _ := bumpedWithdrawal(w, node)
	w.Must(spent() < 1_000_000+3*large.Fee, "the admin's many inputs are not charged to the token", spent())
}

func TestAnUnaskedBumpCountsTowardItsTokensLimit(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{})
	w.Fund([]*rig.Node{hub}, 5_000_000)
	spent, left := bumpedWithdrawal(w, hub)
	rig.Equal(w, "what counts", spent(), left)
	w.Advance(tokens.Window + time.Second)
	rig.Equal(w, "what counts a day later", spent(), 0)
}
