package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestSpliceOutEverything(t *testing.T) {
	for _, mode := range []op.SpliceMode{op.SpliceAuto, op.SpliceNow} {
		h := newHarbor(t, 1, rig.Options{})
		p := h.phones[0]
		request := &op.RequestSplice{Key: "all", Channel: p.Alias, All: true, Mode: mode}
		quoted := rig.Ask[op.PriceSplice](p.Node, &op.QuoteSplice{Request: *request})
		h.Must(h.admission(p, op.RequestSplice{Amount: quoted.Amount - 1, Mode: mode}) != nil, "one satoshi more is refused")
		rig.Equal(h.World, "amount", rig.Ask[op.Splice](p.Node, request).Amount, quoted.Amount)
		h.finish()
		rig.Equal(h.World, "a repeat", rig.Ask[op.Splice](p.Node, request).Status, op.SpliceLocked)
		rig.Equal(h.World, "spendable", p.View().Spendable, 0)
		request.Key = "again"
		rig.Equal(h.World, "code", rig.Ask[op.Error](p.Node, request).Code, op.InsufficientFunds)
	}
}
