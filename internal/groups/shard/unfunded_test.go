package shard_test

import (
	"fmt"
	"slices"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestStrangersCannotKeepOthersFromOpening(t *testing.T) {
	w, customer, end := rig.Pair(t, rig.Options{})
	w.Burst = true
	bob := end.Node
	end.Out.Hold()
	customer.Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: bob.ID, Capacity: rig.Capacity}}})
	w.Run()
	open, sent := *rig.Last[*lnwire.OpenChannel](customer.Out), 0
	// propose returns how many of n proposals bob accepts. The proposer hears nothing.
	propose := func(from *rig.Node, n int, push ln.Msat) int {
		x := w.Connect(from, bob)
		x.From(bob).Hold()
		before := len(rig.Sent[*lnwire.AcceptChannel](x.From(bob)))
		for range n {
			sent++
			open.ID, open.Push = ln.ChannelID{1, byte(sent), byte(sent >> 8)}, push
			x.From(from).Inject(&open)
		}
		w.Run()
		return len(rig.Sent[*lnwire.AcceptChannel](x.From(bob))) - before
	}
	stranger := func() *rig.Node { return w.Node(fmt.Sprint("stranger", sent), rig.Options{}) }

	for range 4 {
		rig.Equal(w, "with a push", propose(stranger(), 512, some), 512)
	}
	rig.Equal(w, "one more with a push", propose(stranger(), 1, some), 0)
	accepted := 0
	for range 5 {
		accepted += propose(stranger(), 512, 0)
	}
	rig.Equal(w, "without a push", accepted, 2048-1)

	rig.Equal(w, "from a peer with a channel", propose(customer.Node, 20, some), 8-1)
	friend := w.Node("friend", rig.Options{})
	rig.Ask[op.Done](bob, &op.Connect{Peer: friend.ID, Addrs: []string{"friend"}})
	rig.Equal(w, "from a peer that it dials", propose(friend, 20, some), 20)

	w.Mine(143)
	rig.Equal(w, "within a day", propose(stranger(), 1, 0), 0)
	w.Mine(1)
	rig.Equal(w, "after a day", propose(stranger(), 20, 0), 20)
	rig.Equal(w, "with a push, since those are all kept", propose(stranger(), 1, some), 0)
}

func TestWhatStrangersLeaveUnfundedIsBoundedForTheWholeNode(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 64})
	w.Burst = true
	phones[0].Far.Out.Hold()
	w.Fund([]*rig.Node{phones[0].Node}, 2*rig.Capacity)
	phones[0].Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: hub.ID, Capacity: rig.Capacity, Push: some}}})
	w.Run()
	open, strangers := *rig.Last[*lnwire.OpenChannel](phones[0].Out), 0
	// propose returns how many of 512 proposals are accepted, from a new stranger in a shard that has no other channel.
	var shard *grouptest.Group
	used := []*grouptest.Group{phones[0].Far.Shard()}
	propose := func() int {
		name := ""
		for name == "" {
			strangers++
			id := rig.IDOf(fmt.Sprint("stranger", strangers))
			if at := hub.ShardOf(id[:]); at == shard || shard == nil && !slices.Contains(used, at) {
				name, shard, used = fmt.Sprint("stranger", strangers), at, append(used, at)
			}
		}
		from := w.Node(name, rig.Options{})
		x := w.Connect(from, hub)
		x.From(hub).Hold()
		for n := range 512 {
			open.ID = ln.ChannelID{1, byte(n), byte(n >> 8)}
			x.From(from).Inject(&open)
		}
		w.Run()
		return len(rig.Sent[*lnwire.AcceptChannel](x.From(hub)))
	}
	rig.Equal(w, "one peer's, with a push", propose(), 512)
	open.Push = 0
	rig.Equal(w, "the rest of a shard's share", propose()+propose(), 512)
	open.Push, open.Repays = some, slices.Repeat([]lnwire.Repayment{{Amount: 1}}, 483)
	shard = nil
	rig.Equal(w, "with repayments", propose(), 4096/483)
}
