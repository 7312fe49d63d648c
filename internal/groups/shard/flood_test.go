package shard_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// neverFunded has a new stranger open n channels whose funding it keeps to itself.
func neverFunded(w *rig.World, hub *rig.Node, n int) (*rig.Node, *rig.Wire) {
	stranger := w.Node("stranger", rig.Options{})
	w.Fund([]*rig.Node{stranger}, ln.Sat(n+1)*rig.Capacity)
	stranger.Mute = true
	x := w.Connect(stranger, hub)
	w.Run()
	stranger.Call(&op.Open{Key: "k", Channels: slices.Repeat([]op.NewChannel{{Peer: hub.ID, Capacity: rig.Capacity, Push: rig.Half.Msat()}}, n)})
	w.Advance(2 * time.Second)
	rig.Equal(w, "the stranger's channels", len(stranger.Channels()), n)
	return stranger, x
}

func TestAnUpdateForNoIDChangesNoChannel(t *testing.T) {
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{Shards: 1})
	stranger, x := neverFunded(w, hub, 3)
	shard := hub.ShardOf(stranger.ID[:])
	stored := func() (rows []byte) {
		for _, key := range shard.Keys("c") {
			rows = append(rows, shard.Committed(key)...)
		}
		return rows
	}
	before := stored()
	x.From(stranger).Slip(&lnwire.ChannelUpdate{Policy: ln.Policy{BaseFee: 7}},
		&lnwire.ChannelUpdate{Policy: ln.Policy{BaseFee: 7}, ChannelFlags: lnwire.UpdateFromSecondNode})
	w.Run()
	w.Must(bytes.Equal(before, stored()), "nothing is written")
}

// Whatever a stranger repeats, the hub soon stops reading it, serves its customers meanwhile, and loses none of it.
func TestEveryMessageThatCostsAStrangerNothingIsPaced(t *testing.T) {
	for name, flood := range map[string]struct {
		lnwire.Message
		count int
	}{
		"an error for all channels": {&lnwire.Error{Data: []byte("no")}, 2000},
		"a long request":            {&lnwire.LSPS{JSON: bytes.Repeat([]byte{' '}, 1000)}, 600},
		"an update":                 {&lnwire.ChannelUpdate{ShortID: 1}, 45_000},
		"a warning":                 {&lnwire.Warning{}, 45_000},
		"a backup":                  {&lnwire.PeerStorage{Blob: make([]byte, 60_000)}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1})
			stranger, x := neverFunded(w, hub, 32)
			x.From(hub).Hold()
			answers := func() int { return len(rig.Sent[*lnwire.Height](x.From(hub))) }
			before := answers()
			x.From(stranger).Slip(append(slices.Repeat([]lnwire.Message{flood.Message}, flood.count), &lnwire.AskHeight{})...)
			w.Run()
			rig.Equal(w, "answers to what follows the flood", answers(), before)
			phones[0].Pay(phones[1], some).Succeeds()
			w.Advance(3 * time.Second)
			rig.Equal(w, "answers later", answers(), before+1)
		})
	}
}

func TestACrowdOfStrangersSharesOnePace(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1})
	var lanes []*rig.Lane
	send := func(messages ...lnwire.Message) *rig.Lane {
		stranger := w.Node(fmt.Sprint("stranger", len(lanes)), rig.Options{})
		x := w.Connect(stranger, hub)
		w.Run()
		x.From(hub).Hold()
		x.From(stranger).Slip(messages...)
		lanes = append(lanes, x.From(hub))
		return x.From(hub)
	}
	for range 30 { // Each stays within its own credit.
		send(slices.Repeat([]lnwire.Message{&lnwire.LSPS{JSON: bytes.Repeat([]byte{' '}, 1000)}}, 400)...)
	}
	newcomer := send(&lnwire.AskHeight{}, &lnwire.AskHeight{}, &lnwire.AskHeight{})
	w.Advance(time.Second)
	answered := 0
	for _, lane := range lanes {
		answered += len(rig.Sent[*lnwire.LSPS](lane))
	}
	w.Must(0 < answered && answered < 3100, "about a quarter of the requests have been read", answered)
	rig.Equal(w, "answers to a newcomer, who takes its turns", len(rig.Sent[*lnwire.Height](newcomer)), 3)
	phones[0].Pay(phones[1], some).Succeeds()
}

func TestAStrangersCreditIsNotSpentInOneStep(t *testing.T) {
	t.Parallel()
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{Shards: 1})
	stranger := w.Node("stranger", rig.Options{})
	x := w.Connect(stranger, hub)
	w.Run()
	x.From(hub).Hold()
	x.From(stranger).Slip(slices.Repeat([]lnwire.Message{&lnwire.LSPS{JSON: bytes.Repeat([]byte{' '}, 1000)}}, 400)...)
	for len(rig.Sent[*lnwire.LSPS](x.From(hub))) == 0 {
		w.Must(w.Sim.Turn(), "the hub answers")
	}
	w.Must(len(rig.Sent[*lnwire.LSPS](x.From(hub))) < 40, "a few at a time")
	w.Run()
	rig.Equal(w, "answers", len(rig.Sent[*lnwire.LSPS](x.From(hub))), 400)
}

func TestConnectingAgainAndAgainWithUnfundedChannelsIsPaced(t *testing.T) {
	t.Parallel()
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{Shards: 1})
	stranger, x := neverFunded(w, hub, 32)
	greeted := func() bool {
		x.Reconnect()
		x.From(stranger).Hold()
		x.From(hub).Hold()
		w.Run()
		return len(rig.Sent[*lnwire.ChannelReestablish](x.From(hub))) > 0
	}
	for n := 0; greeted(); n++ {
		w.Must(n < 200, "the hub turns it away")
	}
	w.Advance(time.Second)
	w.Must(greeted(), "it is let in once it has rested")
}

// blanks returns a message of each type that can be all zeros.
func blanks() (all []lnwire.Message) {
	for _, from := range []int{0, 37900, 41000} {
		for kind := from; kind < from+300; kind++ {
			for size := range 1500 {
				m, err := lnwire.Decode(append([]byte{byte(kind >> 8), byte(kind)}, make([]byte, size)...))
				switch m.(type) {
				case nil, *lnwire.Unknown, *lnwire.Ping, *lnwire.Pong, *lnwire.ChannelAnnouncement, *lnwire.NodeAnnouncement: // No shard sees these.
				default:
					all = append(all, m)
				}
				if err == nil || strings.Contains(err.Error(), "even and unknown") {
					break
				}
			}
		}
	}
	return all
}

func TestNoTypeOfMessageIsFreeForAStranger(t *testing.T) {
	t.Parallel()
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{Shards: 1})
	shard, all := hub.ShardOf(hub.ID[:]), blanks()
	w.Must(len(all) > 60, "most types are tried", len(all))
	mostOfItsCredit := slices.Repeat([]lnwire.Message{&lnwire.LSPS{JSON: make([]byte, 4000)}}, 122)
	for _, m := range all {
		stranger := w.Node(m.Type().String(), rig.Options{})
		x := w.Connect(stranger, hub)
		w.Advance(10 * time.Second)
		x.From(hub).Hold()
		answers, rows := len(rig.Sent[*lnwire.Height](x.From(hub))), len(shard.Keys(""))
		x.From(stranger).Slip(slices.Concat(mostOfItsCredit, slices.Repeat([]lnwire.Message{m}, 1000), []lnwire.Message{&lnwire.AskHeight{}})...)
		w.Run()
		if m.Type() == lnwire.TypeAskHeight {
			answers += 999
		}
		w.Must(len(rig.Sent[*lnwire.Height](x.From(hub))) <= answers, "it is cut off or made to wait", m.Type())
		w.Must(len(shard.Keys("")) <= rows, "it has no row stored", m.Type())
		x.Cut()
	}
}

func TestTheDebtOfStrangersHoldsUpNoCustomer(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1})
	var lanes []*rig.Lane
	for i := range 12 {
		stranger := w.Node(fmt.Sprint("stranger", i), rig.Options{})
		x := w.Connect(stranger, hub)
		w.Run()
		x.From(hub).Hold()
		lanes = append(lanes, x.From(stranger))
	}
	for _, lane := range lanes {
		lane.Slip(slices.Repeat([]lnwire.Message{&lnwire.LSPS{JSON: make([]byte, 4000)}}, 200)...)
	}
	w.Run()
	phones[0].Wire.Reconnect()
	w.Run()
	phones[0].Out.Slip(&lnwire.AskHeight{})
	phones[0].Pay(phones[1], some).Succeeds()
}

func TestAStrangerPaysForTheStandingOrdersThatItHasStored(t *testing.T) {
	t.Parallel()
	w, hub, _ := rig.Star(t, 1, 1, rig.Options{Shards: 1})
	stranger := w.Node("stranger", rig.Options{})
	x := w.Connect(stranger, hub)
	w.Run()
	x.From(hub).Hold()
	token := string(bytes.Repeat([]byte{'x'}, 256))
	x.From(stranger).Slip(slices.Repeat([]lnwire.Message{&lnwire.StandingOrder{Token: token}, &lnwire.StandingOrder{Token: token, Requests: true}}, 12_000)...)
	w.Run()
	written := len(rig.Sent[*lnwire.StandingAnswer](x.From(hub))) * len(token)
	w.Must(written > 0 && written < 4_000_000, "a second's credit stores under 4 MB", written)
}
