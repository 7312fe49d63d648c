package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

// A group reads one block a step, so one that catches up must not wait for turns to fill.
func TestAGroupHurriesWhileItCatchesUpWithTheChain(t *testing.T) {
	const missed = 20
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true})
	requireHurried := func(want bool) {
		for index, g := range hub.Groups {
			require.Equal(t, want, g.App().(group.Hurried).Hurried(), "group %d", index)
		}
	}
	w.Mine(1)
	requireHurried(false)

	hub.Stop()
	w.Mine(missed)
	for _, g := range hub.Groups {
		g.Restart()
		g.Step()
	}
	requireHurried(true)

	w.Run()
	requireHurried(false)
	books := hub.ShardOf([]byte("any")).Ask(&op.GetBooks{}).(*op.ShardBooks)
	require.Equal(t, w.Chain.Tip().Height, books.Height)
}
