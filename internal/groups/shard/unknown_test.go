package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAHaltedNodeClosesNoYoungerChannelBeforeItsRecovery(t *testing.T) {
	t.Parallel()
	for _, o := range []rig.Options{{}, {Features: rig.Standard()}} {
		w, hub, _ := rig.Star(t, 1, 1, rig.Options{})
		old := hub.Backup()
		younger := w.Open(hub, rig.Capacity, rig.Half.Msat(), w.Node("younger", o))[0].Far
		hub.RollBack(old)
		w.Heal()
		w.Advance(time.Minute)
		rig.Equal(w, "its status while the hub is halted", younger.View().Status, op.ChannelOpen)
		hub.Recover()
		w.Advance(time.Minute)
		rig.Equal(w, "its status afterwards", younger.View().Status, op.ChannelForceClosing)
	}
}
