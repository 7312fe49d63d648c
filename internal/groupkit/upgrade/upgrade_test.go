package upgrade_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/upgrade"
	"harborlane.example/spliced/internal/lab/rig"
)

type control struct{ upgrade.Control }

func (control) Stop() {}

func (c control) Step(events []any) (wake time.Time) {
	for _, event := range events {
		c.Call(event.(*group.Call))
	}
	return wake
}

func TestAFormatRisesOnlyOnceThatIsCommitted(t *testing.T) {
	var told []format.Number
	w := grouptest.New(1)
	g := w.NewNode().Add(group.Control, migrate.Before(slog.New(slog.DiscardHandler), func(env group.Env) group.App {
		return control{upgrade.Open(env, func() bool { return false }, func(n format.Number) { told = append(told, n) })}
	}))
	next := &upgrade.Finalize{Format: format.Newest + 1}
	g.Call(&upgrade.Finalize{Format: format.Newest})
	w.Advance(time.Second)
	g.Step(&group.Call{Request: next, Reply: func(any) {}})
	g.Crash()
	w.Advance(time.Second)
	require.Empty(t, told)

	g.Call(next)
	w.Advance(time.Second)
	require.Equal(t, []format.Number{next.Format}, told)
	g.Crash()
	w.Advance(time.Second)
	require.Equal(t, []format.Number{next.Format, next.Format}, told, "a new leader takes over")
}

func TestTheRewriteAndMovesTakeTurns(t *testing.T) {
	w := rig.New(t, 1)
	hub, alice, bob := w.Node("hub", rig.Options{Hub: true, Shards: 2}), w.Node("alice", rig.Options{}), w.Node("bob", rig.Options{})
	w.Run()
	next := &upgrade.Finalize{Format: format.Newest + 1}
	open := hub.BeginMove(hub.SlotsOf(alice))
	during := hub.Control().Call(next)
	require.Equal(t, move.Done, hub.AwaitMove(open))
	require.Equal(t, &upgrade.Status{Pending: true, Moving: true}, during.Answer)

	another := hub.Control().Call(&move.Request{ID: open + 1, Slots: hub.SlotsOf(bob)})
	after := hub.Control().Call(next)
	w.Run()
	require.Contains(t, another.Answer.(*op.Error).Message, "while an upgrade")
	require.Equal(t, &upgrade.Status{Pending: true}, after.Answer)
}

func TestAGroupWithNoSlotsIsRewrittenToo(t *testing.T) {
	w := rig.New(t, 1)
	hub, alice := w.Node("hub", rig.Options{Hub: true, Shards: 2}), w.Node("alice", rig.Options{})
	w.Run()
	id := hub.BeginMove(hub.SlotsOf(alice))
	hub.Control().Call(&move.Cancel{ID: id})
	require.Equal(t, move.Cancelled, hub.AwaitMove(id))
	require.Len(t, hub.Groups, 4)
	for _, g := range hub.Groups {
		call := g.Call(&upgrade.Rewrite{})
		w.Advance(time.Second)
		require.Equal(t, &upgrade.Progress{Format: format.Newest}, call.Answer)
	}
}
