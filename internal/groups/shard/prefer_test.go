package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// A group reads one block a step, so one that catches up must not wait for turns to fill.
func TestAGroupHurriesWhileItCatchesUpWithTheChain(t *testing.T) {
	const missed = 20
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true})
	requirePriority := func(want group.Priority) {
		for index, g := range hub.Groups {
			require.Equal(t, want, g.App().(group.Prioritized).Priority(), "group %d", index)
		}
	}
	w.Mine(1)
	requirePriority(group.Normal)

	hub.Stop()
	w.Mine(missed)
	for _, g := range hub.Groups {
		g.Restart()
		g.Step()
	}
	requirePriority(group.Hurried)

	w.Run()
	requirePriority(group.Normal)
	books := hub.ShardOf([]byte("any")).Ask(&op.GetBooks{}).(*op.ShardBooks)
	require.Equal(t, w.Chain.Tip().Height, books.Height)
}

func TestAShardIsUrgentForJustAsLongAsAPause(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	priority := func(e *rig.End) group.Priority { return e.Shard().App().(group.Prioritized).Priority() }
	bob.Out.Hold()
	alice.Request(-100_000, op.SpliceNow)
	w.Run()
	require.Equal(t, group.Urgent, priority(alice))
	require.Equal(t, group.Urgent, priority(bob))

	bob.Out.Release()
	w.Run()
	alice.Agree(1)
	require.Equal(t, group.Hurried, priority(alice))
	w.Mine(3)
	require.Equal(t, group.Normal, priority(bob))
}
