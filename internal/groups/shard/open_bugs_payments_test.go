package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

func TestOpenBugARestoreFreezesAllItsChannelsInOneRecord(t *testing.T) {
	t.Parallel()
	w, ends := stuckChannels(t)
	most := countSnapshots(ends[0])
	ends[0].RollBack(ends[0].Backup())
	w.Run()
	openbugs.ExpectOver(t, "unlisted-30", *most, 9, 15, "a record has nine rows at most that are as long as a full channel's")
}

func TestOpenBugTwoStrangersStopEveryPeerThatHasNoClaimWindow(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 2, Strangers: risk.Strangers{Limit: 1_000_000}})
	old := func(name string) *rig.Node { return w.Node(name, rig.Options{Features: rig.Plain()}) }
	ends := w.Open(hub, rig.Capacity, rig.Half.Msat(), old("a"), old("b"), old("customer"))
	phones[0].Pay(ends[2].Far, 5_000_000).Succeeds()
	ends[0].Far.Hold(ends[1].Far, 499_000_000)
	w.Advance(3 * time.Second)
	p := phones[0].Pay(ends[2].Far, 5_000_000)
	w.Advance(time.Minute)
	openbugs.Expect(t, "unlisted-26", p.Failure() == nil, "strangers cannot stop a customer's payment", p.Failure())
}
