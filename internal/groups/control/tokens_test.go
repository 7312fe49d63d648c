package control_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/tokens"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func TestAnUnaskedBumpCountsTowardItsTokensLimit(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{})
	w.Fund([]*rig.Node{hub}, 5_000_000)
	token := hub.Control().Ask(&op.CreateToken{Token: op.Token{Name: "payouts", DailyLimit: ln.Sat(2_000_000).Msat()}}).(*op.Token)
	spent := func() ln.Sat {
		return codec.Stored[op.Token](hub.Control().Ask(&op.ListTokens{Limit: 1}).(*op.Rows).Rows[0].Value).Spent.Sat()
	}
	call := op.AuditRecord{ID: 1, At: w.Now(), Token: token.Name, Charge: []byte("k")}
	hub.Control().Ask(&op.BeginCall{Nonce: token.Nonce, Most: token.DailyLimit, Record: call})
	before := hub.Wallet().Spendable
	sent := hub.Control().Ask(&op.Withdraw{Key: "k", Script: chaintest.Anyone, Amount: 1_000_000}).(*op.Withdrawn)
	call.Outcome, call.Cost, call.Reference = op.Succeeded, (1_000_000 + sent.Fee).Msat(), sent.TxID.String()
	hub.Control().Ask(&op.RecordCalls{Records: []op.AuditRecord{call}})
	hub.Crash()
	w.Heal()

	w.Chain.SetFeeRate(10 * w.Chain.FeeRate())
	for range 10 {
		w.Mine(1)
	}
	left := before - hub.Wallet().Spendable
	w.Must(left > call.Cost.Sat(), "the withdrawal is bumped")
	rig.Equal(w, "what counts", spent(), left)
	w.Advance(tokens.Window + time.Second)
	rig.Equal(w, "what counts a day later", spent(), 0)
}
