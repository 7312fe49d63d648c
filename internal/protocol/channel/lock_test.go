package channel_test

import (
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestALockNeedsBothEnds(t *testing.T) {
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	bob.Unsync()
	w.Mine(6)
	alice.Agree(1)
	alice.Owns(half)
	alice.Pay(bob, half).Fails(op.Busy)
	bob.See()
	w.Run()
	alice.Pay(bob, half).Succeeds()
}

func TestHazard25ABatchInAnyOrder(t *testing.T) {
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	alice.Out.Hold()
	p := alice.Pay(bob, some)
	w.Run()
	m := alice.Out.Take()
	alice.Out.Inject(m[0], m[1], m[3], m[2])
	w.Heal()
	p.Succeeds()
}

func TestHazard25NoRevocationWithoutEveryFunding(t *testing.T) {
	// m is update_add_htlc, start_batch, and the signatures for the old funding and the new.
	for name, keep := range map[string][]int{"old alone": {0, 2}, "new alone": {0, 3}, "old twice": {0, 1, 2, 2}, "cut short": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			spliceNow(w, alice, 300_000)
			alice.Out.Hold()
			p := alice.Pay(bob, some)
			w.Run()
			m := alice.Out.Take()
			for _, i := range keep {
				alice.Out.Inject(m[i])
			}
			w.Heal()
			rig.Equal(w, "revocations", len(rig.Sent[*lnwire.RevokeAndAck](bob.Out)), 0)
			alice.Wire.Reconnect()
			p.Succeeds()
			alice.Agree(1)
		})
	}
}

func TestHazard25LocksCrossPaymentsAndMishaps(t *testing.T) {
	everywhere(t, 20, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		spliceNow(w, alice, 300_000)
		w.Mine(2)
		strike(w, alice)
		there, back := alice.Pay(bob, some), bob.Pay(alice, 2*some)
		w.Mine(1)
		calm(w)
		alice.Owns(half + 300_000_000 - moved(w, there, some) + moved(w, back, 2*some))
		alice.Agree(0)
		alice.Wire.Civil()
	})
}

func TestHazard26DepthBetweenTheTwoReestablishes(t *testing.T) {
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	alice.Unsync()
	alice.Out.Hold()
	p := alice.Pay(bob, some)
	w.Mine(3)
	alice.Wire.Reconnect()
	bob.Out.Hold()
	w.Run()
	alice.See()
	w.Run()
	alice.Out.Said("channel_reestablish")
	bob.Out.Pass(1)
	alice.Out.Said("splice_locked update_add_htlc commitment_signed")
	w.Heal()
	p.Succeeds()
	alice.Agree(0)
	alice.Wire.Civil()
}

func TestHazard27ARetransmittedBatchIsRebuilt(t *testing.T) {
	w, alice, bob := standardPair(t)
	id := spliceNow(w, alice, 300_000)
	alice.Out.Hold()
	p := alice.Hold(bob, some)
	w.Run()
	alice.Wire.Cut()
	w.Mine(3)
	alice.Wire.Reconnect()
	w.Run()
	rig.Equal(w, "funding signed for", *rig.Last[*lnwire.CommitmentSigned](alice.Out).FundingTxID, id)
	alice.Out.Said("channel_reestablish update_add_htlc commitment_signed revoke_and_ack")
	p.Settle()
	p.Succeeds()
}

func TestHazard28ThePeerLacksOurSignaturesAtTheLock(t *testing.T) {
	for _, bobSees := range []bool{false, true} {
		w, alice, bob := standardPair(t)
		alice.Out.HoldAt(lnwire.TypeTxSignatures)
		id := spliceNow(w, alice, 300_000)
		alice.Wire.Cut()
		if !bobSees {
			bob.Unsync()
		}
		w.Mine(3)
		alice.Wire.Reconnect()
		w.Run()
		if !bobSees {
			alice.Out.Said("channel_reestablish tx_signatures")
			paysBothWays(alice)
			bob.See()
			w.Run()
		}
		rig.Equal(w, "bob's commitments", bob.Active(), []chainhash.Hash{id})
		alice.Agree(0)
		alice.Wire.Civil()
	}
}

func TestHazard28LateDuplicatesAreHarmless(t *testing.T) {
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	w.Mine(3)
	signatures, lock := rig.Last[*lnwire.TxSignatures](alice.Out), rig.Last[*lnwire.SpliceLocked](alice.Out)
	spliceNow(w, alice, 100_000)
	before := bob.View()
	alice.Out.Inject(signatures, lock, &lnwire.ChannelReady{On: alice.On})
	w.Run()
	rig.Equal(w, "bob's channel", bob.View(), before)
	alice.Wire.Civil()
	paysBothWays(alice)
}

func TestHazard28SignaturesAreRepeatedEvenAfterTheLock(t *testing.T) {
	w, alice, bob := standardPair(t)
	id := spliceNow(w, alice, 300_000)
	first := rig.Last[*lnwire.TxSignatures](alice.Out)
	w.Mine(3)
	alice.Crash()
	alice.Wire.Reconnect()
	rig.Edit(bob.Out, func(m *lnwire.ChannelReestablish) { m.NextFunding = &lnwire.FundingRef{TxID: id} })
	w.Run()
	rig.Equal(w, "the signatures", rig.Last[*lnwire.TxSignatures](alice.Out), first)
	alice.Agree(0)
}
