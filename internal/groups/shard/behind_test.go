package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPauseDoesNotWaitBehindOtherPeersMessages(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 5, rig.Options{Shards: 1})
	member, crowd := phones[0], phones[1:]
	member.Request(-100_000, op.SpliceAuto)
	member.Out.HoldAt(lnwire.TypeAttemptQuiet)
	hub.Call(&op.Settle{Key: w.Key()})
	w.Advance(time.Second)

	// Each sends more than a Step takes, and then something that is answered.
	flood := append(slices.Repeat([]lnwire.Message{&lnwire.Overload{}}, 4000), &lnwire.AskHeight{})
	answered := func() (n int) {
		for _, p := range crowd {
			n += len(rig.Sent[*lnwire.Height](p.Far.Out))
		}
		return n
	}
	before := answered()
	for _, p := range crowd {
		p.Out.Slip(flood...)
	}
	member.Out.Slip(member.Out.Take()...)
	member.Out.Release()
	member.Far.Shard().Step()
	member.Far.Shard().Commit()
	rig.Equal(w, "the hub's signatures after one Step", len(rig.Sent[*lnwire.AttemptSigned](member.Far.Out)), 1)
	rig.Equal(w, "others that it has read", answered()-before, 1)

	w.Advance(time.Second)
	rig.Equal(w, "others that it reads in the end", answered()-before, len(crowd))
	member.Agree(1)
}

func TestAHubWhoseStepsComeLateStillEndsAPauseInTime(t *testing.T) {
	const late = 450 * time.Millisecond
	for delay := time.Duration(0); delay < late; delay += late / 9 {
		w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 1})
		member := phones[0]
		member.Request(-100_000, op.SpliceAuto)
		w.Run()
		member.Out.HoldAt(lnwire.TypeAttemptQuiet)
		hub.Call(&op.Settle{Key: w.Key()})
		for began := w.Now(); len(rig.Events[op.Pause](hub)) == 0; w.Run() {
			w.Must(w.Now().Sub(began) < 10*time.Second, "the pause ends")
			// The shard always has more to do at once, and its Steps come late.
			member.Out.Slip(slices.Repeat([]lnwire.Message{&lnwire.Overload{}}, 100)...)
			member.Far.Shard().Step()
			w.Sim.Skip(late - delay/2)
		}
		pause := rig.Events[op.Pause](hub)[0]
		w.Must(pause.End.Sub(pause.Start) <= 2*time.Second, "the pause is within 2 s", pause.End.Sub(pause.Start))
	}
}
