package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

// A hub of one machine doubts its disk whenever its process starts. A move starts a shard too, but can have lost nothing.
func TestAMoveOnALoneHubIsNoRestart(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*rig.Node, *rig.End){
		"a split": func(hub *rig.Node, e *rig.End) { hub.Move(hub.SlotsOf(e.Node)) },
		"a merge": func(hub *rig.Node, _ *rig.End) { hub.Merge(group.Shard(0), group.Shard(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor, Alone: true})
			b.Wire.Cut()
			p := a.Pay(b, some)
			w.Advance(time.Second)
			move(hub, b)
			p.Succeeds()
		})
	}
}

func TestAMoveOnALoneHubEndsNoDoubt(t *testing.T) {
	t.Parallel()
	w, hub, a, b := apartOn(t, rig.Options{Shards: 2, Alone: true})
	old := hub.Backup()
	a.Pay(b, some).Succeeds()
	a.Stop()
	b.Stop()
	hub.Restore(old)
	hub.Move(hub.SlotsOf(b.Node))
	call := hub.Call(&op.Close{Channel: b.Far.Alias, Force: true})
	w.Mine(3)
	rig.Answer[op.Channel](w, call)
	rig.Equal(w, "the spends of the funding", len(w.Chain.Spenders(b.Far.View().Funding)), 0)
}
