package channel_test

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestHazard19AnyCandidateCanWin(t *testing.T) {
	t.Parallel()
	for winner := range 3 {
		w, alice, bob := standardPair(t)
		aliceHad, bobHad := worth(alice), worth(bob)
		// The last replacement needs a second coin.
		ids := []chainhash.Hash{spliceNow(w, bob, rig.Coin-3000), bumpNow(w, alice, 2*market), bumpNow(w, bob, 6*market)}
		rig.Equal(w, "the mempool", w.Chain.Mempool(), ids[2:])
		alice.Pay(bob, some).Succeeds()
		alice.Agree(3)
		want := alice.View().Candidates[winner]

		confirm(w, ids[winner])
		alice.Agree(0)
		alice.Owns(half - some + want.LocalDelta.Msat())
		bob.Owns(half + some + (rig.Coin - 3000).Msat())
		record, _ := w.Chain.Lookup(ids[winner])
		s := bob.Splice()
		w.Must(s.Status == op.SpliceLocked && s.TxID == ids[winner] && s.Fee == record.Fee+want.LocalDelta, "the request names the winner", s)
		rig.Equal(w, "worth of both", worth(alice)+worth(bob), aliceHad+bobHad-record.Fee)
		rig.Equal(w, "reserved coins", bob.Wallet().Reserved, 0)
		rig.Ask[op.Withdrawn](bob.Node, &op.Withdraw{Key: "rest", Script: chaintest.Anyone, Amount: 2*rig.Coin - 20_000})
		paysBothWays(alice)
	}
}

func TestHazard58AReplacementSurvivesAMishapAnywhere(t *testing.T) {
	everywhere(t, 16, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		p := alice.Hold(bob, some)
		spliceNow(w, alice, 300_000)
		strike(w, alice)
		orderBump(bob, 2*market)
		w.Advance(rest)
		alice.Safe()
		p.Settle()
		calm(w)
		bumpNow(w, bob, 2*market)
		p.Succeeds()
		alice.Agree(2)
		alice.Wire.Civil()
	})
}

func TestHazard17OurContributionFollowsABumpOrWeRefuse(t *testing.T) {
	w, alice, bob := standardPair(t)
	rig.Ask[op.Splice](bob.Node, &op.RequestSplice{Key: "in", Channel: bob.Alias, Amount: 200_000, Mode: op.SpliceJoin, FeeLimit: 1500})
	spliceNow(w, alice, 300_000)
	bumpNow(w, alice, 2*market)
	rig.Equal(w, "bob's share of the replacement", bob.View().Candidates[1].LocalDelta, 200_000)

	over := orderBump(alice, 4*market)
	w.Advance(rest)
	_ = rig.Answer[op.Error](w, over)
	alice.Agree(2)
}

func TestHazard17AQueuedBumpEndsWithTheLock(t *testing.T) {
	w, alice, _ := standardPair(t)
	alice.Request(-300_000, op.SpliceNow)
	w.Run()
	queued := orderBump(alice, 2*market) // it waits for the gap between pauses
	w.Run()
	w.Mine(3)
	w.Advance(time.Minute)
	_ = rig.Answer[op.Error](w, queued)
	alice.Agree(0)
	rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity-300_000-alice.Splice().Fee)
}

// The first candidate reaches depth at each message of a replacement: for both ends at once, or for
// one end some messages before the other.
func TestHazard18AnEarlierCandidateLocksDuringAReplacement(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"neither", "alice", "bob"} {
		for lag := range 3 {
			t.Run(late, func(t *testing.T) {
				t.Parallel()
				rig.Sweep(t, 16, func(t *testing.T, n int) bool { return lockDuringReplacement(t, n, late, lag) })
			})
		}
	}
}

func lockDuringReplacement(t *testing.T, n int, late string, lag int) bool {
	w, alice, bob := standardPair(t)
	first := spliceNow(w, alice, 300_000)
	alice.Unsync()
	bob.Unsync()
	confirm(w, first)
	struck := w.AtMessage(n, func() {
		for _, e := range []*rig.End{alice, bob} {
			if e.Name != late {
				e.See()
			}
		}
		w.AtMessage(lag, func() { alice.See(); bob.See() })
	})
	bump := orderBump(alice, 2*market)
	w.Run()
	alice.See()
	bob.See()
	w.Run()
	w.Must(bump.Answer != nil, "the bump is answered")
	alice.Wire.Civil()
	alice.Agree(0)
	rig.Equal(w, "funding", alice.View().Funding.Hash, first)
	paysBothWays(alice)
	spliceNow(w, bob, 100_000)
	return *struck
}

func TestHazard20EndlessBumpsAreRefused(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	for rate := market + 300; rate < market+25*300; rate += 300 {
		orderBump(bob, rate)
		w.Advance(rest)
	}
	const open = 16
	rig.Equal(w, "candidates", len(alice.View().Candidates), open)
	paysBothWays(alice)
	alice.Agree(open)
	rig.Equal(w, "attempts that spend the funding", len(w.Chain.Spenders(alice.View().Funding)), open)
	w.Must(!answersRBF(w, bob, 100*market), "one more is refused")
}

// answersRBF makes e propose a replacement that its own node knows nothing of, and reports whether the
// peer accepts.
func answersRBF(w *rig.World, e *rig.End, rate ln.FeeRate) bool {
	e.Wire.Sent = nil
	e.Far.Out.Hold()
	e.Out.Inject(&lnwire.Stfu{On: e.On, Initiator: true}, &lnwire.TxInitRBF{On: e.On, FeeRate: rate, Contribution: new(ln.Sat(-5000))})
	w.Run()
	accepted := len(rig.Sent[*lnwire.TxAckRBF](e.Far.Out)) > 0
	w.Must(accepted || len(rig.Sent[*lnwire.TxAbort](e.Far.Out)) > 0, "the peer answers")
	return accepted
}

func TestABumpIsRefusedWhileAnAbortHasNoEcho(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	w.Must(!answersRBF(w, bob, market), "Alice aborts a replacement that pays no more")
	bump := orderBump(alice, 2*market)
	w.Advance(rest)
	rig.Equal(w, "the code", rig.Answer[op.Error](w, bump).Code, op.Busy)

	alice.Wire.Reconnect()
	w.Run()
	bumpNow(w, alice, 2*market)
	alice.Agree(2)
}

func TestHazard20NoBumpAfterALockOrShutdown(t *testing.T) {
	for name, before := range map[string]func(e *rig.End, id chainhash.Hash){
		"nothing": func(*rig.End, chainhash.Hash) {},
		"lock":    func(e *rig.End, id chainhash.Hash) { e.Out.Inject(&lnwire.SpliceLocked{On: e.On, TxID: id}) },
		"shutdown": func(e *rig.End, _ chainhash.Hash) {
			e.Out.Inject(&lnwire.Shutdown{On: e.On, Script: chaintest.Anyone})
		},
	} {
		w, alice, _ := standardPair(t)
		before(alice, spliceNow(w, alice, 300_000))
		rig.Equal(w, "accepted after "+name, answersRBF(w, alice, 2*market), name == "nothing")
	}
}

func TestHazard51TheLeastFeeRateOfAReplacement(t *testing.T) {
	for _, c := range []struct {
		last, next ln.FeeRate
		accepted   bool
	}{{253, 263, false}, {253, 277, false}, {253, 278, true}, {2400, 2499, false}, {2400, 2500, true}} {
		w, alice, _ := standardPair(t)
		w.Chain.SetFeeRate(c.last)
		spliceNow(w, alice, 300_000)
		if !c.accepted {
			_ = rig.Ask[op.Error](alice.Node, &op.BumpSplice{Channel: alice.Alias, FeeRate: c.next})
		}
		w.Must(answersRBF(w, alice, c.next) == c.accepted, "the peer's rate is judged by the larger step", c)
	}
}

// Bob would sign, or sign again, in the very Step in which the lock removes the replacement.
func TestHazard18NoInputSignatureLeavesWithTheLock(t *testing.T) {
	for _, path := range []string{"retransmission", "the first signing"} {
		w, alice, bob := standardPair(t)
		w.Burst = true
		first := spliceNow(w, alice, 300_000)
		if path == "retransmission" {
			bob.Out.HoldAt(lnwire.TypeTxSignatures)
		} else {
			alice.Out.HoldAt(lnwire.TypeCommitmentSigned)
		}
		orderBump(alice, 2*market)
		w.Advance(rest / 2)
		alice.Wire.Sent = nil
		if path == "retransmission" {
			alice.Wire.Cut()
		}
		confirm(w, first)
		w.Heal()
		rig.Equal(w, "bob's input signatures with "+path, len(rig.Sent[*lnwire.TxSignatures](bob.Out)), 0)
		alice.Agree(0)
		alice.Wire.Civil()
	}
}

// Alice starts the replacement, so Bob signs its inputs first. One end has announced the rival's lock
// when the other's signatures reach it, either with the other's lock or ahead of it.
func TestNoReplacementIsCompletedOnceItsRivalIsFinal(t *testing.T) {
	for _, signs := range []string{"first", "second"} {
		for _, lock := range []string{"in the same batch", "later"} {
			t.Run("we sign "+signs+" and the lock comes "+lock, func(t *testing.T) {
				t.Parallel()
				signaturesAfterOurLock(t, signs == "first", lock == "later")
			})
		}
	}
}

func signaturesAfterOurLock(t *testing.T, weSignFirst, lockIsLate bool) {
	w, alice, bob := standardPair(t)
	w.Burst = true
	us, peer, batch := alice, bob, "commitment_signed tx_signatures"
	if weSignFirst {
		us, peer, batch = bob, alice, "commitment_signed"
	}
	first := spliceNow(w, alice, 300_000)
	peer.Out.HoldAt(lnwire.TypeCommitmentSigned)
	bump := orderBump(alice, 2*market)
	w.Advance(rest / 2)
	replacement := us.View().Candidates[1].Funding.Hash

	// The peer does not hear our lock yet, or it would give the replacement up.
	us.Out.Hold()
	if lockIsLate {
		peer.Unsync()
	} else {
		batch += " splice_locked"
	}
	confirm(w, first)
	rig.Equal(w, "our lock", rig.Last[*lnwire.SpliceLocked](us.Out).TxID, first)
	w.Must(strings.HasSuffix(peer.Out.Names(lnwire.TypeChannelUpdate), batch), "the batch is "+batch)
	peer.Out.Release()
	w.Run()
	us.Out.Release()
	w.Run()
	peer.See()
	w.Run()

	us.Pay(peer, some).Succeeds()
	w.Advance(3 * rest) // past the end of any pause
	for _, m := range rig.Sent[*lnwire.TxSignatures](us.Out) {
		rig.Equal(w, "what we sent input signatures for", m.TxID, first)
	}
	for _, tx := range us.Broadcast {
		w.Must(tx.TxHash() != replacement, "we do not broadcast the replacement")
	}
	_ = rig.Answer[op.Error](w, bump)
	w.Must(us.Wire.Up(), "nobody has hung up")
	us.Wire.Civil()
	us.Agree(0)
	rig.Equal(w, "funding", us.View().Funding.Hash, first)
}

func TestABumpDoesNotCancelThePeersSplice(t *testing.T) {
	for _, amount := range []ln.Sat{200_000, -200_000} {
		w, ours := withForeign(t, likeCLN, true, market, 500_000)
		theirs := spliceNow(w, ours.Far, amount)
		rig.Edit(ours.Far.Out, func(m *lnwire.TxAckRBF) { m.Contribution = nil })
		call := orderBump(ours, 3*market)
		w.Advance(rest)
		refusal := rig.Answer[op.Error](w, call)
		w.Must(refusal.Code == op.Rejected && strings.Contains(refusal.Message, "would cancel"), "the bump is refused, and says why", refusal)
		rig.Equal(w, "inputs that we proposed for it", len(rig.Sent[*lnwire.TxAddInput](ours.Out)), 0)
		confirm(w, theirs)
		ours.Owns(500_000_000)
		paysBothWays(ours)
	}
}

func TestARefusedBumpLeavesTheFeeLimit(t *testing.T) {
	w, alice, bob := standardPair(t)
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: "out", Channel: alice.Alias, Amount: -100_000, Mode: op.SpliceNow, FeeLimit: 1500})
	w.Advance(rest)
	refused := alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 100 * market, FeeLimit: 5000})
	w.Advance(rest)
	rig.Equal(w, "the answer", rig.Answer[op.Error](w, refused).Code, op.Rejected)
	rig.Equal(w, "the limit", alice.Splice().FeeLimit, 1500)
	alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 3 * market, FeeLimit: 5000})
	w.Advance(rest)
	bob.Agree(2)
	rig.Equal(w, "the limit of a bump that was made", alice.Splice().FeeLimit, 5000)
}

func TestASpliceWithATimeLockIsRefused(t *testing.T) {
	w, alice, bob := standardPair(t)
	rig.Edit(bob.Out, func(m *lnwire.TxAddInput) { m.Sequence = 65_535 })
	rig.Ask[op.Splice](bob.Node, &op.RequestSplice{Key: "in", Channel: bob.Alias, Amount: 200_000, Mode: op.SpliceJoin})
	before := alice.Wallet().Spendable
	alice.Request(300_000, op.SpliceNow)
	w.Advance(rest)
	w.Must(len(rig.Sent[*lnwire.CommitmentSigned](alice.Out)) == 0, "nothing is signed for it")
	w.Must(strings.Contains(alice.Splice().Reason, "time lock"), "the request says why", alice.Splice())
	bob.Stop()
	w.Mine(170)
	rig.Equal(w, "the coins, with the peer gone", alice.Wallet().Spendable, before)
}
