package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// moved returns what a payment of amount has moved. One that has not must be safe to repeat.
func moved(w *rig.World, p *rig.Payment, amount ln.Msat) ln.Msat {
	w.T.Helper()
	if err := p.Failure(); err != nil {
		w.Must(err.Code.Retryable(), "the failure is retryable", err)
		return 0
	}
	return amount
}

func TestHazard33CrossingUpdatesSurviveAMishapAnywhere(t *testing.T) {
	everywhere(t, 20, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		settled, refused := alice.Hold(bob, some), bob.Hold(alice, 2*some)
		w.Run()
		w.Chain.SetFeeRate(2000)
		strike(w, alice)
		settled.Settle()
		refused.Cancel()
		there, back := alice.Pay(bob, 4*some), bob.Pay(alice, 123_456)
		calm(w)

		settled.Succeeds()
		refused.Fails(op.Rejected)
		alice.Owns(half - some - moved(w, there, 4*some) + moved(w, back, 123_456))
		alice.Agree(0)
		alice.Wire.Civil()
		rig.Equal(w, "HTLCs", alice.View().HTLCs, 0)
	})
}

func TestHazard33RevocationAndSignatureAreResentInTheirOrder(t *testing.T) {
	w, alice, bob := standardPair(t)
	bob.Out.Hold()
	alice.Hold(bob, some)
	w.Run()
	alice.Wire.Reconnect()
	bob.Out.HoldAt(lnwire.TypeRevokeAndAck)
	w.Run()
	bob.Out.Said("channel_reestablish revoke_and_ack commitment_signed")

	w, alice, bob = standardPair(t)
	bob.Out.Hold()
	bob.Hold(alice, some)
	w.Run()
	alice.Hold(bob, some)
	w.Run()
	alice.Wire.Reconnect()
	bob.Out.HoldAt(lnwire.TypeUpdateAddHTLC)
	w.Run()
	bob.Out.Said("channel_reestablish update_add_htlc commitment_signed revoke_and_ack")
	w.Heal()
	alice.Agree(0)
}

func TestHazard33NothingWaitsForAWriteThatHasFinished(t *testing.T) {
	w, alice, bob := standardPair(t)
	p := alice.Pay(bob, some)
	bob.Shard().Stalled = true
	w.Run()
	alice.Wire.Reconnect()
	w.Run()
	bob.Out.Said()
	bob.Shard().Stalled = false
	p.Succeeds()
	bob.Out.Said("channel_reestablish revoke_and_ack commitment_signed update_fulfill_htlc commitment_signed revoke_and_ack")
}

// oldDisk returns a function that takes e's shard back to the records that it has now.
func oldDisk(w *rig.World, e *rig.End) (restore func()) {
	g, records := e.Shard(), map[string][]byte{}
	for _, key := range g.Keys("") {
		records[key] = g.Committed(key)
	}
	return func() {
		e.Wire.Cut()
		w.Run()
		for _, key := range g.Keys("") {
			g.Env().Delete([]byte(key))
		}
		for key, value := range records {
			g.Env().Put([]byte(key), value)
		}
		g.Step()
		g.Commit()
		g.Crash()
	}
}

func TestHazard29ANodeThatIsBehindNeverPublishes(t *testing.T) {
	for _, missesTheProof := range []bool{false, true} {
		w, alice, bob := standardPair(t)
		restore := oldDisk(w, bob)
		alice.Pay(bob, some).Succeeds()
		restore()
		if missesTheProof {
			alice.Out.Hold()
			alice.Wire.Connect()
			w.Run()
		}
		alice.Wire.Reconnect()
		w.Run()
		bob.Call(&op.Close{Channel: bob.Alias, Force: true})
		bob.Crash()
		w.Heal()
		w.Must(len(bob.Broadcast) == 0, "bob has published nothing", missesTheProof)
		rig.Equal(w, "spends of the funding", len(w.Chain.Spenders(alice.View().Funding)), 1)
	}
}

func TestHazard29AClaimWithoutProofClosesTheChannel(t *testing.T) {
	for _, lie := range []func(*lnwire.ChannelReestablish){
		func(m *lnwire.ChannelReestablish) { m.NextRevocation += 5 },
		func(m *lnwire.ChannelReestablish) { m.NextCommitment += 5 },
		func(m *lnwire.ChannelReestablish) { m.NextCommitment = 0 },
	} {
		w, alice, bob := standardPair(t)
		alice.Pay(bob, some).Succeeds()
		ours := bob.Commitments()[0].Tx.TxHash()
		alice.Wire.Reconnect()
		rig.Edit(alice.Out, lie)
		bob.Out.Hold()
		w.Run()
		rig.Last[*lnwire.Error](bob.Out)
		_, published := w.Chain.Lookup(ours)
		w.Must(published, "bob has published his commitment")
	}
}
