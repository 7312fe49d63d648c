package shard_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestMidSplicePeersArePreferredUntilTheLock(t *testing.T) {
	w, hub, a, b := apart(t)
	prefers := func(hubs, as map[ln.NodeID]bool) {
		t.Helper()
		rig.Equal(w, "the hub's", hub.Preferred, hubs)
		rig.Equal(w, "the member's", a.Preferred, as)
		rig.Equal(w, "a bystander's", len(b.Preferred), 0)
	}
	none, member, itsHub := map[ln.NodeID]bool{}, map[ln.NodeID]bool{a.ID: true}, map[ln.NodeID]bool{hub.ID: true}
	a.Request(100_000, op.SpliceNow)
	w.Run()
	prefers(member, itsHub)
	hub.Stop()
	prefers(none, itsHub)
	hub.Restart()
	prefers(member, itsHub)
	w.Heal()
	w.Mine(3)
	prefers(none, none)
}

func TestAStormCostsOneFlush(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 40, rig.Options{})
	for _, phone := range phones[:20] {
		phone.Request(100_000, op.SpliceNow)
	}
	w.Run()
	for _, phone := range phones {
		phone.Wire.Cut()
	}
	w.Run()
	shard := phones[0].Far.Shard()
	before := shard.Records
	for _, phone := range phones {
		phone.Wire.Connect()
	}
	w.Run()
	rig.Equal(w, "records", shard.Records-before, 1)
	phones[0].Agree(1)
	phones[39].Agree(0)
}
