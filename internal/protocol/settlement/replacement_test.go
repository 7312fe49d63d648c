package settlement_test

import (
	"slices"
	"strings"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAReplacementThatABlockOvertookGoesOutAfterAReorg(t *testing.T) {
	h := queued(t, 1)
	h.settle(brief)
	h.phones[0].Out.HoldAt(lnwire.TypeTxSignatures)
	h.bump(10*market, brief)
	h.Mine(1)
	h.Heal()
	h.Chain.SetFeeRate(2 * market)
	h.Must(h.Chain.Reorg(h.Now(), 1) == nil, "the reorg works")
	h.Mine(4)
	h.locked(h.phones...)
	rig.Equal(h.World, "confirmed", h.last().Confirmed, h.released(1, 1)[1])
}

func TestAFailedBumpDoesNotDoomTheSettlement(t *testing.T) {
	h := queued(t, 2)
	h.settle(brief)
	putAway(h.phones...)
	h.bump(2*market, long)
	h.Heal()
	h.doubleSpend(h.phones[0])
	h.Mine(1)
	h.Advance(long)
	h.Mine(3)
	h.locked(h.phones[1])
}

func (h *harbor) bumpByChild(times int) op.SettlementTx {
	rig.Ask[op.Settlement](h.hub, &op.BumpSettlement{ID: 1, FeeRate: market * ln.FeeRate(times), Method: op.BumpChild})
	h.Advance(brief)
	return h.last().Released[0]
}

func TestAChildWithAnotherCoinOutbidsTheLastForItsWeight(t *testing.T) {
	h := queued(t, 1)
	h.Fund([]*rig.Node{h.hub}, 30_000)
	h.settle(brief)
	for _, times := range []int{12, 15} {
		child := h.bumpByChild(times).Child
		h.Must(slices.Contains(h.Chain.Mempool(), child) && h.last().Reason == "", "the mempool has the child", times, h.last())
	}
	h.Must(len(h.hub.Broadcast[len(h.hub.Broadcast)-1].TxIn) == 2, "the second needed a coin")
}

func TestASettlementSaysThatItsChildWasRefused(t *testing.T) {
	h := queued(t, 1)
	h.hub.Mute = true
	h.settle(brief)
	h.hub.Mute = false
	h.bumpByChild(2) // of a parent that the mempool lacks
	h.Must(strings.Contains(h.last().Reason, "refused its child"), "the reason says so", h.last())
	h.Mine(1)
	h.Must(len(h.Chain.Mempool()) == 2 && h.last().Reason == "", "both are sent again", h.last())
}
