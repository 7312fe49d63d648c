package onchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func TestAYoungerHTLCIsSoughtOnceAndClaimedOnlyWithLeave(t *testing.T) {
	const amount ln.Sat = 100_000
	w := newWorld(t)
	old := w.bob.latest()
	first, second := w.alice.offer(amount, 100), w.alice.offer(amount, 100)
	second.preimage = first.preimage
	w.bob.watch(old)
	w.force(w.alice.commitment(w.number(), w.fundings[0]))
	w.mine(5)
	w.bob.lostForwards = []ln.Preimage{{9}, first.preimage}
	w.mine(1)
	require.Empty(t, w.bob.younger)
	require.True(t, w.bob.closer.LacksPoint())
	w.bob.closer.NameNewer(w.alice.point(w.number()))
	w.mine(5)
	both := w.bob.younger
	require.Len(t, both, 2, "a block is no reason to try them again")

	w.bob.closer.CollectYounger(both[0].Index, first.preimage)
	w.bob.closer.CollectYounger(both[1].Index, ln.Preimage{9})
	w.mine(5)
	w.bob.restart()
	w.mine(5)
	w.bob.expectGain(bobStart + amount)
}
