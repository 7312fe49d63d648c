package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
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

func setForeground(n *rig.Node, foreground bool) {
	rig.Ask[op.Done](n, &op.SetForeground{Foreground: foreground})
}

// staying returns two ends in the foreground, of which the first has just paid twice.
func staying(t *testing.T) (w *rig.World, alice, bob *rig.End) {
	w, alice, bob = rig.Pair(t, rig.Options{})
	setForeground(alice.Node, true)
	setForeground(bob.Node, true)
	rig.Equal(w, "commitments for the first payment", stream(w, alice, 1), 2)
	w.Advance(7 * time.Second)
	rig.Equal(w, "commitments for the next", stream(w, alice, 1), 2)
	rig.Equal(w, "HTLCs left", bob.View().HTLCs, 2)
	return w, alice, bob
}

func TestAStayEndsInOneRound(t *testing.T) {
	for _, payerLeaves := range []bool{false, true} {
		w, alice, bob := staying(t)
		w.Advance(8 * time.Second)
		before := alice.View()
		rig.Equal(w, "HTLCs left", before.HTLCs, 2)
		if payerLeaves {
			setForeground(alice.Node, false)
			w.Run()
		} else {
			w.Advance(2 * time.Second)
		}
		bob.Agree(0)
		after := alice.View()
		rig.Equal(w, "HTLCs left", after.HTLCs, 0)
		rig.Equal(w, "commitments", after.LocalNumber+after.RemoteNumber-before.LocalNumber-before.RemoteNumber, 2)
	}
}

func TestAStayNeedsBothEnds(t *testing.T) {
	for _, payerStays := range []bool{true, false} {
		w, alice, e := rig.Pair(t, rig.Options{})
		if payerStays {
			e = alice
		}
		setForeground(e.Node, true)
		rig.Equal(w, "commitments", stream(w, alice, 2), 4)
		rig.Equal(w, "HTLCs left", alice.View().HTLCs, 0)
	}
}

func TestAStayEndsAtOnceWhenItNoLongerSuits(t *testing.T) {
	for name, end := range map[string]func(w *rig.World, alice, bob *rig.End){
		"the payer leaves": func(_ *rig.World, alice, _ *rig.End) { setForeground(alice.Node, false) },
		"the payee leaves": func(_ *rig.World, _, bob *rig.End) { setForeground(bob.Node, false) },
		"an expiry nears":  func(w *rig.World, _, _ *rig.End) { w.Mine(180) },
		"the payee restarts": func(w *rig.World, _, bob *rig.End) {
			bob.Crash()
			w.Heal()
		},
		"the money is needed": func(_ *rig.World, alice, bob *rig.End) { bob.Pay(alice, bob.View().Spendable+1).Fails(op.Busy) },
		"a large sum comes":   func(_ *rig.World, alice, bob *rig.End) { alice.Pay(bob, bob.View().Local/3).Succeeds() },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := staying(t)
			end(w, alice, bob)
			w.Run()
			rig.Equal(w, "HTLCs left", []int{alice.View().HTLCs, bob.View().HTLCs}, []int{0, 0})
			rig.Equal(w, "status", alice.View().Status, op.ChannelOpen)
			alice.Agree(0)
		})
	}
}

func TestAStayHoldsUpNoSplice(t *testing.T) {
	for _, payerAsks := range []bool{true, false} {
		w, alice, e := staying(t)
		if payerAsks {
			e = alice
		}
		e.Request(100_000, op.SpliceNow)
		w.Run()
		rig.Equal(w, "candidates with no time passed", len(e.View().Candidates), 1)
		e.Agree(1)
		rig.Equal(w, "commitments for a payment meanwhile, on two fundings", stream(w, alice, 1), 8)
	}
}

// A second payment keeps the first in the payee's commitment for another wait. With a block every 3 s, the two
// waits were longer than a payee with no coin gives its payer while fees rise, and it closed the channel.
func TestAStayDoesNotMakeAnHonestPayerLookLate(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 2, rig.Options{})
	payer, payee := phones[0], phones[1]
	moveMarket(w, 5)
	pass(w, 20) // A node that has just started closes nothing.
	setForeground(payee.Node, true)
	for _, rates := range [][]float64{{5, 5, 5}, {5, 5, 8}} {
		payer.Pay(payee, 110_000_000).Succeeds()
		for _, rate := range rates {
			w.Advance(2900 * time.Millisecond)
			w.Chain.SetFeeRate(ln.SatPerVByte(rate))
			w.Mine(1)
		}
	}
	rig.Equal(w, "why it has closed", payee.View().CloseReason, "")
	w.Advance(15 * time.Second)
	payee.Agree(0)
}
