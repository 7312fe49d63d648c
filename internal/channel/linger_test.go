package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// stream pays once a second, and returns how many commitments the last payment took.
func stream(w *rig.World, e *rig.End, seconds int) (commitments int) {
	count := func() int {
		return len(rig.Sent[*lnwire.CommitmentSigned](e.Out)) + len(rig.Sent[*lnwire.CommitmentSigned](e.Far.Out))
	}
	for range seconds {
		before := count()
		w.Advance(time.Second)
		e.Pay(e.Far, some).Succeeds()
		commitments = count() - before
	}
	return commitments
}

func TestOnlyASteadyChannelLingers(t *testing.T) {
	w, alice, bob := standardPair(t)
	rig.Equal(w, "commitments for a payment early on", stream(w, alice, 3), 4)
	alice.Agree(0)
	rig.Equal(w, "commitments for a payment in a stream", stream(w, alice, 6), 3)
	rig.Equal(w, "HTLCs left", bob.View().HTLCs, 1)
	bob.Pay(alice, bob.View().Spendable+1).Fails(op.Busy)
	w.Advance(1500 * time.Millisecond)
	alice.Agree(0)
}

func TestBothEndsLingerIfBothCan(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	rig.Equal(w, "commitments for a payment early on", stream(w, alice, 3), 4)
	alice.Agree(0)
	rig.Equal(w, "commitments for a payment in a stream", stream(w, alice, 6), 2)
	bob.Pay(alice, bob.View().Spendable+1).Fails(op.Busy)
	// No later than if one end lingered, so a phone that is put away leaves an HTLC no more often.
	w.Advance(1500 * time.Millisecond)
	alice.Agree(0)
	rig.Equal(w, "HTLCs left", bob.View().HTLCs, 0)
}

func TestAPeerThatLingersIsHurriedForASplice(t *testing.T) {
	for _, payerAsks := range []bool{true, false} {
		w, alice, e := rig.Pair(t, rig.Options{})
		stream(w, alice, 9)
		alice.Hold(e, some)
		w.Run()
		rig.Equal(w, "HTLCs while the payer lingers", alice.View().HTLCs, 2)
		if payerAsks {
			e = alice
		}
		e.Request(100_000, op.SpliceNow)
		w.Run()
		rig.Equal(w, "candidates with no time passed", len(e.View().Candidates), 1)
		e.Agree(1)
	}
}

func TestLingeringHoldsUpNoSplice(t *testing.T) {
	for _, payerAsks := range []bool{true, false} {
		w, alice, e := standardPair(t)
		if stream(w, alice, 9); payerAsks {
			e = alice
		}
		e.Request(100_000, op.SpliceNow)
		w.Run()
		e.Agree(1)
	}
}
