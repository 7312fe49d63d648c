package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/risk"
)

func TestOpenBugABlockClosesAllItsChannelsInOneRecord(t *testing.T) {
	t.Parallel()
	w, ends := manyChannels(t, 14)
	ends[0].Far.Out.Hold()
	fill(ends)
	w.Run()
	ends[0].Far.Stop()
	shard, snapshots, most := ends[0].Shard(), map[int]int{}, 0
	shard.OnWrite = func(_ string, value []byte) {
		if len(value) > 483*len(ln.Hash{}) {
			snapshots[shard.Records]++
			most = max(most, snapshots[shard.Records])
		}
	}
	for ends[0].View().Status == op.ChannelOpen {
		w.Mine(1)
	}
	openbugs.ExpectOver(t, "unlisted-30", most, 9, 14, "a record has the HTLCs of nine channels at most")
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
