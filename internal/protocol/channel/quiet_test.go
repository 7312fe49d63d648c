package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPaymentDuringAPauseIsRefusedAsRetryable(t *testing.T) {
	w, alice, bob := standardPair(t)
	bob.Out.HoldAt(lnwire.TypeSpliceAck)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	p := alice.Pay(bob, some)
	p.Fails(op.Paused)
	bob.Pay(alice, some).Fails(op.Paused)
	w.Heal()
	p.Call = alice.Call(p.Request)
	p.Succeeds()
	alice.Owns(half - some)
}

func TestNoPauseOutlastsTwoSecondsWhereverThePeerStalls(t *testing.T) {
	t.Parallel()
	rig.Sweep(t, 16, func(t *testing.T, n int) bool {
		w, alice, bob := standardPair(t)
		var next *rig.Packet
		struck := w.AtMessage(n, func() { alice.Wire.From(next.From).Hold() })
		count := w.BeforeMessage
		w.BeforeMessage = func(p *rig.Packet) { next = p; count(p) }
		alice.Request(300_000, op.SpliceNow)
		w.Advance(2 * time.Second)
		w.Must(!alice.View().Paused && !bob.View().Paused, "both have resumed")
		calm(w)
		alice.Agree(1)
		return *struck
	})
}

func TestHazard07StfuWaitsForTheSigningRound(t *testing.T) {
	w, alice, bob := standardPair(t)
	p := alice.Hold(bob, some)
	w.Run()
	alice.Wire.Sent = nil
	alice.Out.Hold()
	bob.Out.Hold()
	p.Settle()
	alice.Request(300_000, op.SpliceNow)
	alice.Out.Pass(1)
	bob.Out.Said("update_fulfill_htlc commitment_signed")

	// A fee spike would make Alice send update_fee, had she not sent stfu.
	w.Chain.SetFeeRate(2500)
	alice.Out.Release()
	bob.Out.HoldAt(lnwire.TypeSpliceAck)
	w.Mine(1)
	alice.Out.Said("stfu revoke_and_ack commitment_signed splice_init")
	bob.Out.Said("revoke_and_ack stfu splice_ack")
	w.Heal()
	alice.Agree(1)
}

func TestHazard08BothAskForQuietAtOnce(t *testing.T) {
	w, alice, bob := standardPair(t)
	bob.Request(100_000, op.SpliceNow)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	w.Must(rig.Last[*lnwire.Stfu](alice.Out).Initiator && rig.Last[*lnwire.Stfu](bob.Out).Initiator, "both asked")
	rig.Last[*lnwire.SpliceInit](alice.Out)
	w.Mine(3)
	w.Must(alice.Splice().Status == op.SpliceLocked && bob.Splice().Status == op.SpliceLocked, "the loser's request is not lost")
	alice.Wire.Civil()
}

func TestHazard08AClosingNodeAnswersStfuAndStartsNoSplice(t *testing.T) {
	w, alice, bob := standardPair(t)
	held := alice.Hold(bob, some)
	w.Run()
	alice.Wire.Sent = nil
	alice.Request(300_000, op.SpliceNow)
	rig.Ask[op.Channel](bob.Node, &op.Close{Channel: bob.Alias})
	_ = rig.Ask[op.Error](bob.Node, &op.RequestSplice{Key: "late", Channel: bob.Alias, Amount: 50_000})
	w.Run()
	rig.Last[*lnwire.Stfu](bob.Out)
	rig.Equal(w, "alice's request", alice.Splice().Status, op.SpliceFailed)
	held.Settle()
	held.Succeeds()
	closesWith(w, alice, rig.Half-some.Sat(), rig.Half+some.Sat())
}

func TestHazard09EveryEndOfAPauseSendsWhatItHeld(t *testing.T) {
	for name, end := range map[string]func(w *rig.World, alice *rig.End){
		"signed": func(*rig.World, *rig.End) {},
		"cancelled": func(_ *rig.World, alice *rig.End) {
			rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias})
		},
		"refused": func(_ *rig.World, alice *rig.End) {
			rig.Edit(alice.Out, func(m *lnwire.SpliceInit) { m.FeeRate = 1 })
			alice.Out.Pass(1)
		},
		"timed out":    func(w *rig.World, _ *rig.End) { w.Advance(2 * time.Second) },
		"disconnected": func(_ *rig.World, alice *rig.End) { alice.Wire.Cut() },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			there, back := alice.Hold(bob, some), bob.Hold(alice, some)
			w.Run()
			alice.Out.HoldAt(lnwire.TypeSpliceInit)
			alice.Request(300_000, op.SpliceNow)
			w.Run()
			there.Settle()
			back.Cancel()
			w.Run()
			w.Must(there.Answer == nil && back.Answer == nil, "the pause holds both")
			end(w, alice)
			w.Heal()
			there.Succeeds()
			back.Fails(op.Rejected)
			alice.Agree(len(w.Chain.Mempool()))
			alice.Wire.Civil()
		})
	}
}

// A tx_abort can find nothing to abort. Its sender starts no splice until it hears the echo.
func TestHazard09EveryStrayAbortIsEchoedWithoutALoop(t *testing.T) {
	w, alice, bob := standardPair(t)
	for range 2 {
		alice.Out.Inject(&lnwire.TxAbort{On: alice.On, Data: []byte("late")})
		w.Run()
		bob.Out.Said("tx_abort")
		spliceNow(w, alice, 100_000)
		w.Mine(3)
		alice.Wire.Sent = nil
	}
}

func TestHazard10AFulfilDuringAPauseStillGivesItsPreimage(t *testing.T) {
	w, alice, bob := standardPair(t)
	p := alice.Hold(bob, some)
	w.Run()
	bob.Out.HoldAt(lnwire.TypeSpliceAck)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	bob.Out.Take()
	bob.Out.Inject(&lnwire.UpdateFulfillHTLC{On: bob.On, Preimage: p.Preimage})
	warned(w, alice)
	p.Succeeds()
}

func TestHazard10APreimageThatComesDuringAPauseIsStored(t *testing.T) {
	w, alice, bob := standardPair(t)
	p := alice.Hold(bob, some)
	w.Run()
	alice.Out.HoldAt(lnwire.TypeCommitmentSigned)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	p.Settle()
	w.Run()
	bob.Crash()
	w.Heal()
	p.Succeeds()
	alice.Agree(1)
}

func TestHazard44ASpliceTooCheapToRelayIsRefused(t *testing.T) {
	w, alice, bob := standardPair(t)
	rig.Edit(alice.Out, func(m *lnwire.SpliceInit) { m.FeeRate = 200 })
	alice.Request(300_000, op.SpliceNow)
	w.Advance(time.Minute)
	bob.Out.Said("stfu tx_abort")
	s := alice.Splice()
	w.Must(s.Status == op.SpliceFailed && strings.Contains(s.Reason, "fee rate"), "the request fails with the peer's reason", s)
}

// Core Lightning hangs up on an stfu from a node that owes it a commitment_signed.
func TestStfuWaitsUntilWeHaveSignedForThePeersUpdates(t *testing.T) {
	w, alice, bob := standardPair(t)
	alice.Out.Hold()
	bob.Out.Hold()
	alice.Hold(bob, some)
	w.Run()
	alice.Out.Pass(2)
	bob.Out.Pass(1)
	// Alice signs a second HTLC before she answers Bob's signature, so he cannot yet sign for it.
	alice.Hold(bob, some)
	w.Run()
	alice.Out.Pass(2)
	bob.Request(300_000, op.SpliceNow)
	w.Run()
	bob.Out.Said("revoke_and_ack commitment_signed revoke_and_ack")
	bob.Out.Pass(1)
	alice.Out.Pass(1)
	bob.Out.Said("commitment_signed stfu")
}
