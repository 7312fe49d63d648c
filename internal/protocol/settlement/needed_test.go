package settlement_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPhoneIsNeededWhileItsStandardSpliceWaitsForACoin(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	had := p.Wallet().Spendable
	_, err := h.Chain.Fund(wire.NewTxOut(1_000_000, rig.Ask[op.Address](p.Node, &op.NewAddress{}).Script))
	h.Must(err == nil, "the coin is sent", err)
	h.Mine(1)
	p.Request(had+500_000, op.SpliceNow)
	h.Advance(time.Minute)
	h.Must(p.Splice().Status == op.SpliceQueued && p.View().Needed, "nobody would wake it", p.Splice(), p.View())
	h.Mine(2)
	h.Advance(time.Minute)
	h.Must(p.Splice().Status == op.SplicePending && !p.View().Needed, "it is free once the splice is signed", p.Splice(), p.View())
}
