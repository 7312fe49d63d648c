package shard_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestALongReasonIsNotPassedOn(t *testing.T) {
	for size, passed := range map[int]int{292: 292, htlc.MaxReason: htlc.MaxReason, 65_000: 292} {
		w, _, phones := rig.Star(t, 1, 2, rig.Options{Shards: 4})
		payer, payee := phones[0], phones[1]
		rig.Edit(payee.Out, func(m *lnwire.UpdateFailHTLC) { m.Reason = make([]byte, size) })
		held := payer.Hold(payee, some)
		w.Run()
		held.Cancel()
		w.Must(held.Failure() != nil, "the payment fails")
		rig.Equal(w, "the reason that the payer gets", len(rig.Last[*lnwire.UpdateFailHTLC](payer.Far.Out).Reason), passed)
		payer.Agree(0)
	}
}

// manyChannels returns a peer's ends of n channels with one node.
func manyChannels(t *testing.T, n int) (w *rig.World, ends []*rig.End) {
	t.Helper()
	w, o := rig.New(t, 1), rig.Options{Features: rig.Standard(), Roomy: true}
	peer, node := w.Node("peer", o), w.Node("node", o)
	w.Fund([]*rig.Node{peer}, ln.Sat(n+1)*rig.Capacity)
	ends = w.Open(peer, rig.Capacity, 0, slices.Repeat([]*rig.Node{node}, n)...)
	w.Burst = true
	return w, ends
}

// fill begins as many payments of 1 msat as each channel takes.
func fill(ends []*rig.End) {
	for _, e := range ends {
		for range 483 {
			e.Pay(e.Far, 1)
		}
	}
}

func TestSignaturesInOneWriteDoNotMakeOneRecord(t *testing.T) {
	t.Parallel()
	w, ends := manyChannels(t, 14)
	lane, shard := ends[0].Out, ends[0].Far.Shard()
	lane.Hold()
	ends[0].Far.Out.Hold()
	fill(ends)
	w.Run()
	var adds, signatures []lnwire.Message
	for _, m := range lane.Take() {
		if m.Type() == lnwire.TypeCommitmentSigned {
			signatures = append(signatures, m)
		} else {
			adds = append(adds, m)
		}
	}
	rig.Equal(w, "HTLCs and signatures", [2]int{len(adds), len(signatures)}, [2]int{14 * 483, 14})
	lane.Slip(adds...)
	w.Run()

	stored, most := len(shard.Keys("c")), 0
	w.BeforeTurn = func() {
		now := len(shard.Keys("c"))
		stored, most = now, max(most, now-stored)
	}
	lane.Slip(signatures...)
	w.Run()
	w.BeforeTurn()
	w.Must(483 <= most && most < 10*483, "a step stores the onions of nine channels at most", most)
	rig.Equal(w, "revocations", len(rig.Sent[*lnwire.RevokeAndAck](ends[0].Far.Out)), 14)
}

// largestRecordOfACut counts rows.
func largestRecordOfACut(w *rig.World, e *rig.End) (most int) {
	shard, rows := e.Shard(), map[int]int{}
	shard.OnWrite = func(string, []byte) {
		rows[shard.Records]++
		most = max(most, rows[shard.Records])
	}
	e.Wire.Cut()
	w.Run()
	return most
}

func TestADisconnectionRewritesNoUnsignedRemoval(t *testing.T) {
	t.Parallel()
	w, ends := manyChannels(t, 14)
	ends[0].Far.Out.HoldAt(lnwire.TypeUpdateFulfillHTLC)
	fill(ends)
	w.Run()
	answers := ends[0].Far.Out
	answers.Slip(slices.DeleteFunc(answers.Take(), func(m lnwire.Message) bool { return m.Type() == lnwire.TypeCommitmentSigned })...)
	w.Run()
	most := largestRecordOfACut(w, ends[0])
	w.Must(most < 483, "the record grows with the channels, and not with their HTLCs", most)
}

func TestADisconnectionTakesBackABoundedNumberOfOffers(t *testing.T) {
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
	w.Must(483 <= most && most < 10*483, "a record has the HTLCs of nine channels at most", most)
}

// stuckChannels returns 14 full ones whose peer has stopped.
func stuckChannels(t *testing.T) (*rig.World, []*rig.End) {
	w, ends := manyChannels(t, 14)
	ends[0].Far.Out.Hold()
	fill(ends)
	w.Run()
	ends[0].Far.Stop()
	return w, ends
}

// countSnapshots keeps the most full channels that one record puts on chain.
func countSnapshots(e *rig.End) (most *int) {
	shard, snapshots, most := e.Shard(), map[int]int{}, new(int)
	shard.OnWrite = func(_ string, value []byte) {
		if len(value) > 483*len(ln.Hash{}) {
			snapshots[shard.Records]++
			*most = max(*most, snapshots[shard.Records])
		}
	}
	return most
}

func TestTheClosesOfOneBlockTakeTurns(t *testing.T) {
	t.Parallel()
	w, ends := stuckChannels(t)
	most := countSnapshots(ends[0])
	for ends[0].View().Status == op.ChannelOpen {
		w.Mine(1)
	}
	w.Advance(time.Second)
	w.Must(0 < *most && *most <= 9, "a record has the HTLCs of nine channels at most", *most)
	for _, e := range ends {
		w.Must(e.View().Status != op.ChannelOpen, "no close waits for another block")
	}

	shard, failures := ends[0].Shard(), map[int]int{}
	shard.OnWrite = func(key string, _ []byte) {
		if strings.HasPrefix(key, keyspace.Payments) {
			failures[shard.Records]++
		}
	}
	for len(failures) == 0 {
		w.Mine(1)
	}
	w.Advance(time.Second)
	all := 0
	for _, count := range failures {
		w.Must(count <= 9*483, "a record fails those of nine at most", count)
		all += count
	}
	w.Must(all == len(ends)*483, "no failure waits for another block", all)
}

func TestAPeerThatHasUsSignAgainAndAgainWaits(t *testing.T) {
	t.Parallel()
	w, ends := manyChannels(t, 1)
	peer := ends[0]
	peer.Far.Out.HoldAt(lnwire.TypeCommitmentSigned)
	fill(ends)
	w.Run()
	repeats := 0
	for range 40 {
		peer.Wire.Reconnect()
		peer.Far.Out.HoldAt(lnwire.TypeCommitmentSigned)
		w.Run()
		repeats += len(rig.Sent[*lnwire.CommitmentSigned](peer.Far.Out))
	}
	rig.Equal(w, "commitments of 483 HTLCs signed again in one instant", repeats, 21)
	w.Heal()
	w.Advance(time.Second)
	peer.Far.Owns(483)
}

func TestPeersCannotFillTheLog(t *testing.T) {
	w := rig.New(t, 1)
	node := w.Node("node", rig.Options{})
	warn := func(name string) (lines int) {
		peer := w.Node(name, rig.Options{})
		node.Log.Reset()
		w.Connect(peer, node).From(peer).Inject(slices.Repeat([]lnwire.Message{&lnwire.Warning{Data: []byte("listen")}}, 100)...)
		w.Run()
		return strings.Count(node.Log.String(), "listen")
	}
	rig.Equal(w, "lines of one peer", warn("first"), 10)
	lines := 0
	for i := range 20 {
		lines += warn(fmt.Sprint("stranger", i))
	}
	rig.Equal(w, "lines of a crowd", lines, 40)
	w.Advance(time.Minute)
	rig.Equal(w, "lines a minute later", warn("later"), 10)
	w.Must(strings.Contains(node.Log.String(), "lines_omitted="), "the log says what it has left out", node.Log.String())
}

func TestAFundingThatIsNotMinedIsInNoBalanceAndRaisesNoAlarm(t *testing.T) {
	w := rig.New(t, 1)
	stranger, node := w.Node("stranger", rig.Options{}), w.Node("node", rig.Options{})
	w.Fund([]*rig.Node{stranger}, rig.Coin)
	stranger.Mute = true
	x := w.Connect(stranger, node)
	w.Run()
	stranger.Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: node.ID, Capacity: rig.Capacity, Push: rig.Half.Msat()}}})
	w.Run()
	on := lnwire.On{ID: node.Channels()[0].ID}
	totals := func() (sum op.Totals) {
		sum.Add(node.ShardOf(stranger.ID[:]).Ask(&op.GetTotals{}).(*op.Totals))
		return sum
	}
	rig.Equal(w, "the totals while it opens", totals(), op.Totals{})

	for range 3 {
		x.From(stranger).Inject(&lnwire.Stfu{On: on})
		w.Advance(2 * time.Second)
	}
	rig.Equal(w, "the alarm", node.Channels()[0].Alarm, "")
	w.Advance(time.Minute)
	x.From(stranger).Inject(&lnwire.Shutdown{On: on, Script: append([]byte{0, 20}, make([]byte, 20)...)})
	w.Run()
	rig.Equal(w, "the status", node.Channels()[0].Status, op.ChannelClosing)
	rig.Equal(w, "the totals while it closes", totals(), op.Totals{})

	w.Must(w.Chain.Force(stranger.Broadcast[0]) == nil, "the funding can be mined")
	x.Cut()
	w.Mine(1)
	rig.Equal(w, "closing, once it is mined", totals().Closing, rig.Half.Msat())
}
