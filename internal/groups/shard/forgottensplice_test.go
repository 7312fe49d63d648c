package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestASpliceOfAChannelThatTheBackupLacksIsUnknownAfterRecover(t *testing.T) {
	w := rig.New(t, 1)
	alice, bob := w.Node("alice", rig.Options{}), w.Node("bob", rig.Options{})
	w.Fund([]*rig.Node{alice}, 3*rig.Capacity)
	backup := alice.Backup()
	end := w.Open(alice, rig.Capacity, 0, bob)[0]
	request := &op.RequestSplice{Key: "out", Channel: end.Alias, Amount: -200_000, Script: chaintest.Anyone}
	rig.Ask[op.Splice](alice, request)
	w.Run()
	w.Mine(3)
	rig.Equal(w, "the first answer", end.Splice().Status, op.SpliceLocked)

	alice.RollBack(backup)
	alice.Recover()
	rig.Equal(w, "a repeat", rig.Ask[op.Error](alice, request).Code, op.OutcomeUnknown)
	w.Must(alice.Groups[1].Ask(&op.GetRecovery{}).(*op.Recovery).Forgetful, "a node that is given the channel's id can tell too")
	w.Advance(31 * 24 * time.Hour)
	rig.Equal(w, "a month later", rig.Ask[op.Error](alice, request).Code, op.NotFound)
}
