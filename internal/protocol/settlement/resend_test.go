package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/settlement"
)

// dropped is a harbor with a signed settlement that the hub's wallet has given up, as an earlier release did.
func dropped(t *testing.T, fees settlement.Fees, inMempool bool) *harbor {
	h := newHarbor(t, 2, rig.Options{Fees: fees})
	h.request(h.phones...)
	h.hub.Mute = !inMempool
	h.settle(brief)
	h.Chain.SetFeeRate(100 * market)
	h.Mine(20)
	h.hub.Control().Stop()
	disk := h.hub.Control().Disk()
	disk.Drop("wp")
	h.hub.Control().SetDisk(disk)
	h.hub.Control().Restart()
	h.hub.Mute = false
	return h
}

func TestASettlementThatTheWalletDroppedIsSignedAgain(t *testing.T) {
	for name, fees := range map[string]settlement.Fees{"never bumped": {}, "its child took the budget": {Budget: 20_000, Deadline: 6}} {
		t.Run(name, func(t *testing.T) {
			h := dropped(t, fees, false)
			h.Chain.SetFeeRate(market)
			for _, p := range h.phones {
				p.Wire.Cut()
			}
			h.Mine(1)
			h.Advance(long)
			h.released(2)
			h.Heal()
			for range 16 {
				h.Mine(1)
				h.Advance(brief)
			}
			h.released(2, 2)
			h.locked(h.phones...)
			h.Must(h.hub.Wallet().Pending+h.hub.Wallet().Reserved == 0, "the hub waits for nothing", h.hub.Wallet())
		})
	}
}

func TestASettlementThatTheWalletDroppedIsTakenFromTheMempool(t *testing.T) {
	h := dropped(t, settlement.Fees{}, true)
	h.Mine(1)
	h.Advance(brief)
	h.hub.Broadcast = nil
	h.Mine(1)
	h.Must(len(h.hub.Broadcast) == 1 && h.hub.Broadcast[0].TxHash() == h.released(2)[0], "the wallet sends it again")
	h.Chain.SetFeeRate(market)
	h.Mine(4)
	h.locked(h.phones...)
}

func TestTheChildOfASettlementThatTheWalletDroppedIsNotCounted(t *testing.T) {
	h := newHarbor(t, 2, rig.Options{Fees: settlement.Fees{Budget: 20_000, Deadline: 6}})
	h.request(h.phones...)
	had := h.hub.Wallet().Spendable
	h.hub.Mute = true
	h.settle(brief)
	h.Chain.SetFeeRate(100 * market)
	h.Mine(20)
	parent := h.released(2)[0]
	h.hub.Control().Stop()
	disk := h.hub.Control().Disk()
	disk.Drop("wp" + string(parent[:])) // That release went on making children.
	h.hub.Control().SetDisk(disk)
	h.hub.Control().Restart()
	h.hub.Mute = false
	for range 3 {
		h.Mine(1)
		h.Advance(long)
	}
	h.released(2, 2)
	w := h.hub.Wallet()
	h.Must(w.Spendable+w.Pending+w.Reserved < had, "its coin counts once", w, had)
	rig.Equal(h.World, "the reason", h.last().Reason, "")
}
