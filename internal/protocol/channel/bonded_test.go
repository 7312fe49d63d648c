package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The reserves of these channels are 10,000 sat.

func holdsBonded(w *rig.World, from *rig.End, amount ln.Sat) (*rig.Payment, bool) {
	p := holdMany(w, from, 1, amount)[0]
	return p, lastAdd(from).Bonded
}

func TestHTLCsAreBondedUpToHalfOfThePayeesReserve(t *testing.T) {
	t.Parallel()
	w, alice, bob := openedWith(t, lnwire.Offered())
	first, bonded := holdsBonded(w, alice, 3000)
	w.Must(bonded, "the first fits")
	rig.Equal(w, "signatures on the payee's commitment", len(rig.Last[*lnwire.CommitmentSigned](alice.Out).HTLCSignatures), 0)
	w.Must(len(rig.Last[*lnwire.CommitmentSigned](bob.Out).HTLCSignatures) > 0, "the timeout keeps its second stage")
	alice.Crash()
	bob.Crash()
	w.Heal()
	_, bonded = holdsBonded(w, alice, 2001)
	w.Must(!bonded, "one that passes the limit has two stages")
	_, bonded = holdsBonded(w, alice, 2000)
	w.Must(bonded, "one that just fits is bonded")
	_, bonded = holdsBonded(w, bob, 5000)
	w.Must(bonded, "the other direction has its own limit")

	bob.Out.HoldAt(lnwire.TypeRevokeAndAck)
	first.Cancel()
	w.Run()
	alice.Hold(bob, 1_000_000)
	w.Run()
	bob.Out.Release()
	w.Run()
	w.Must(lastAdd(alice).Amount == 1_000_000 && !lastAdd(alice).Bonded, "an HTLC counts until its removal is irrevocable")
	_, bonded = holdsBonded(w, alice, 3000)
	w.Must(bonded, "its room is free again")
}

func TestNoHTLCIsBondedTowardAPeerUnderItsReserve(t *testing.T) {
	t.Parallel()
	bolt3test.NeedsFixed(t)
	w, alice, _ := small(t, lnwire.Offered(), ln.SatPerVByte(2), 1_000_000, 9000)
	pending, _ := holdsBonded(w, alice, 50_000)
	_, bonded := holdsBonded(w, alice, 1000)
	w.Must(!bonded, "what it has yet to claim does not count")
	pending.Settle()
	pending.Succeeds()
	_, bonded = holdsBonded(w, alice, 1000)
	w.Must(bonded, "now it has its reserve")
}

func TestAPeerThatPosesAsAnotherImplementationGetsNoLowerReserve(t *testing.T) {
	t.Parallel()
	bolt3test.NeedsFixed(t)
	w, alice, bob := small(t, lnwire.Offered(), ln.SatPerVByte(2), 1_000_000, 800_000)
	holdsBonded(w, alice, 5000)
	reconnectWith(alice, lnwire.Offered().Without(lnwire.Settlements))
	w.Advance(time.Second)
	bob.Request(-750_000, op.SpliceNow)
	w.Advance(time.Second)
	w.Mine(6)
	rig.Equal(w, "the splice", bob.Splice().Status, op.SpliceLocked)
	v := alice.View()
	w.Must(v.Remote-v.Receivable >= 10_000_000, "the peer must still keep its reserve", v)
}

func TestABondedHTLCThatWasNotAgreedGetsAWarning(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		features lnwire.Features
		edit     func(*lnwire.UpdateAddHTLC)
	}{
		"no feature":      {lnwire.Offered().Without(lnwire.FixedKeys), func(m *lnwire.UpdateAddHTLC) { m.Bonded, m.Fees.Success = true, 0 }},
		"no window":       {lnwire.Offered(), func(m *lnwire.UpdateAddHTLC) { m.Windowed = false }},
		"a prepaid claim": {lnwire.Offered(), func(m *lnwire.UpdateAddHTLC) { m.Fees.Success = 500 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, bob := openedWith(t, c.features)
			rig.Edit(alice.Out, c.edit)
			alice.Out.HoldAt(lnwire.TypeCommitmentSigned)
			alice.Pay(bob, 3_000_000)
			warnsAndStaysOpen(w, bob)
		})
	}
}
