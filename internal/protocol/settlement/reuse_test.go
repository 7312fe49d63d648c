package settlement_test

import (
	"testing"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The member's splice puts the settlement out of the mempool, and is never mined.
func TestAMemberCannotSilenceASettlementWithASplice(t *testing.T) {
	h := newHarbor(t, 3, rig.Options{})
	cheat := h.phones[0]
	second := h.Open(h.hub, rig.Capacity, half, cheat.Node)[0].Far
	h.Advance(long)
	before := cheat.Control().Disk()
	h.request(h.phones...)
	h.settle(brief)
	h.released(3)
	coin := rig.Last[*lnwire.RollAnswer](cheat.Out).Inputs[0].OutPoint

	// Its wallet forgets that it has offered the coin.
	cheat.Control().Stop()
	disk := cheat.Control().Disk()
	disk.Graft(before, "w")
	cheat.Control().SetDisk(disk)
	cheat.Restart()
	h.Chain.Hold(coin)
	rig.Ask[op.Splice](cheat.Node, &op.RequestSplice{Key: h.Key(), Channel: second.Alias, Amount: in, Mode: op.SpliceNow, FeeRate: 10 * market, FeeLimit: 100_000})
	h.Advance(long)
	rig.Equal(h.World, "spends of the coin", len(h.Chain.Spenders(coin)), 2)
	for range 6 {
		h.Mine(1)
		h.Advance(long)
	}
	h.locked(h.phones[1:]...)
}
