package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The hub takes its own money out. If the member signed for that once it no longer keeps it back, the hub could spend it twice.
func TestAMemberThatHasLetGoSignsNoEarlierDraft(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p, hub := h.phones[0], h.phones[0].Far
	hub.Request(-rig.Half/2, op.SpliceAuto)
	p.Out.HoldAt(lnwire.TypeTxSignatures)
	h.settle(brief)
	hub.Out.Hold()

	draft, start := *rig.Last[*lnwire.Draft](hub.Out), *rig.Last[*lnwire.AttemptStart](hub.Out)
	tx, err := chain.DecodeTx(draft.Tx)
	h.Must(err == nil, "the draft is readable")
	h.Fund([]*rig.Node{p.Node}, 12_345)
	for _, in := range tx.TxIn {
		for _, coin := range p.Wallet().Coins {
			if coin.Amount == 12_345 && in.PreviousOutPoint != p.View().Funding {
				h.takeCoin(in.PreviousOutPoint)
				in.PreviousOutPoint = coin.OutPoint
			}
		}
	}
	draft.Tx = chain.EncodeTx(tx)
	hub.Out.Slip(&draft)
	h.Run()
	ack := rig.Last[*lnwire.DraftAck](p.Out)
	h.Must(ack.TxID == tx.TxHash() && ack.Refusal == "", "the member has accepted a second draft", ack)

	h.Mine(9)
	h.Advance(brief)
	start.Attempt, start.TxID = start.Attempt+1, tx.TxHash()
	hub.Out.Slip(&start)
	h.Run()
	rig.Equal(h.World, "attempts joined", len(rig.Sent[*lnwire.AttemptQuiet](p.Out)), 1)
	rig.Equal(h.World, "attempt refused", rig.Last[*lnwire.AttemptAbort](p.Out).Attempt, start.Attempt)
}
