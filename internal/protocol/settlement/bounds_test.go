package settlement_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The member splits its change, and pays for each new output, so only their number can be wrong.
func TestAMemberHasAtMostSixteenOutputs(t *testing.T) {
	for outputs, drafted := range map[int]bool{16: true, 17: false} {
		h := queued(t, 2)
		p := h.phones[0]
		rig.Edit(p.Out, func(m *lnwire.RollAnswer) {
			for len(m.Outputs) < outputs {
				more := wire.TxOut{Value: 10_000, PkScript: m.Outputs[0].PkScript}
				m.Outputs[0].Value -= more.Value + int64(market.Fee(bolt3.OutputWeight(more.PkScript))) + 1
				m.Outputs = append(m.Outputs, more)
			}
		})
		h.settle(long)
		h.Must(len(rig.Sent[*lnwire.Draft](p.Far.Out)) > 0 == drafted, "16 outputs get into a draft, and 17 do not", outputs)
		h.Mine(3)
		h.locked(h.phones[1])
		h.finish()
	}
}

func TestTheHubKeepsOnlyAChannelsNewestRequest(t *testing.T) {
	h := newHarbor(t, 1, rig.Options{})
	p := h.phones[0]
	ask := func(id uint64) {
		// The phone would withdraw a request that it did not make, if it heard of it.
		rig.Replace(p.Far.Out, func(*lnwire.SettlementNotice) []lnwire.Message { return nil })
		p.Out.Inject(&lnwire.SpliceRequest{On: p.On, Request: id, Amount: in, FeeLimit: 5000})
		h.Run()
	}
	waiting := func(when string, want int) {
		t.Helper()
		h.Advance(brief)
		rig.Equal(h.World, "waiting "+when, h.list().Waiting, want)
	}
	ask(101)
	ask(102)
	waiting("after two requests", 1)
	p.Out.Inject(&lnwire.SpliceCancel{On: p.On, Request: 102})
	waiting("once the newer is cancelled", 0)

	ask(103)
	p.Wire.Reconnect()
	waiting("on a new connection", 0)

	ask(104)
	p.Request(in, op.SpliceAuto)
	h.Run()
	p.Out.Inject(&lnwire.SpliceCancel{On: p.On, Request: 104})
	waiting("once the older is cancelled", 1)
	h.settle(brief)
	h.released(1)
	h.Mine(3)
	h.locked(p)
}
