package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/risk"
)

func TestOpenBugADisconnectionTakesBackAllUnsignedOffersInOneRecord(t *testing.T) {
	t.Parallel()
	w, ends := manyChannels(t, 14)
	ends[0].Far.Out.Hold()
	for _, e := range ends {
		e.Pay(e.Far, 1)
	}
	w.Run()
	fill(ends)
	w.Run()
	most := largestRecordOfACut(w, ends[0])
	openbugs.ExpectOver(t, "unlisted-30", most, 10*483-1, 14*483*4, "a record has the HTLCs of nine channels at most")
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
