package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/settlement"
)

// nearlyAllKept has a settlement in the mempool, and then a queued splice-in of the hub's that leaves its wallet 20,000 sat.
func nearlyAllKept(t *testing.T, o rig.Options) (h *harbor, kept ln.Sat) {
	h = newHarbor(t, 2, o)
	h.phones[0].Request(out, op.SpliceAuto)
	h.settle(brief)
	kept = h.hubOwns() - 20_000
	h.phones[1].Far.Request(kept, op.SpliceAuto)
	h.Run()
	return h, kept
}

func (h *harbor) hubOwns() ln.Sat {
	w := h.hub.Wallet()
	return w.Spendable + w.Pending + w.Reserved
}

func TestAnOrderedBumpLeavesWhatIsEarmarked(t *testing.T) {
	for _, method := range []op.BumpMethod{op.BumpReplace, op.BumpChild} {
		h, _ := nearlyAllKept(t, rig.Options{})
		refusal := rig.Ask[op.Error](h.hub, &op.BumpSettlement{ID: 1, FeeRate: ln.SatPerVByte(200), Method: method})
		rig.Equal(h.World, "a dear bump", refusal.Code, op.InsufficientFunds)
		rig.Ask[op.Settlement](h.hub, &op.BumpSettlement{ID: 1, FeeRate: 2 * market, Method: method})
		h.Advance(brief)
		released := h.last().Released
		h.Must(len(released) == 2 || released[0].ChildFee > 0, "a cheap one is made", h.last())
	}
}

func TestAutomaticBumpsLeaveWhatIsEarmarked(t *testing.T) {
	h, kept := nearlyAllKept(t, rig.Options{Fees: settlement.Fees{Budget: 1_000_000, Deadline: 6}})
	h.Chain.SetFeeRate(ln.SatPerVByte(200))
	for range 8 {
		h.Mine(1)
		h.Advance(brief)
	}
	h.Must(h.last().Released[0].ChildFee > 0, "it is bumped with what is spare", h.last())
	h.Must(h.hubOwns() >= kept, "the queued splice has its money", h.hubOwns(), kept)
}
