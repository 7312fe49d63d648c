package channel_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestPaymentsThatFailFreezeNoneOfTheirPayeesBalance(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, market)
	ours := w.Open(hub, 1_000_000, 300_000_000, phone)[0]
	w.Advance(2 * time.Second)
	had := ours.Far.View().Spendable
	held := holdMany(w, ours, 100, 5400)
	w.Must(len(held) > 50, "many are in one commitment", len(held))
	for _, p := range held {
		p.Cancel()
	}
	w.Advance(2 * time.Second)
	rig.Equal(w, "what the payee can spend", ours.Far.View().Spendable, had)
	ours.Far.Pay(ours, had).Succeeds()
}

func TestABondOutlastsTheAbortOfItsCandidate(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, 500)
	theirs := w.Open(phone, 10_000_000, 0, hub)[0]
	w.Chain.SetFeeRate(ln.MinFeeRate)
	spliceNow(w, theirs, 100_000)
	whole := theirs.Far.View().Receivable
	w.Chain.SetFeeRate(500)
	phone.SetFeeRate(ln.SatPerVByte(250))
	w.Mine(1)
	w.Advance(2 * time.Second)
	held := holdMany(w, theirs, 30, 400)

	// The hub signs a dear commitment on the replacement, which is then aborted.
	theirs.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if _, signs := m.(*lnwire.CommitmentSigned); signs {
			return []lnwire.Message{&lnwire.TxAbort{On: theirs.On}}
		}
		return []lnwire.Message{m}
	}
	theirs.Far.Out.HoldAt((&lnwire.CommitmentSigned{}).Type())
	bump := &op.BumpSplice{Channel: theirs.Alias, FeeRate: ln.SatPerVByte(3)}
	phone.Call(bump)
	w.Run()
	theirs.Far.Out.Take()
	hub.Crash()
	theirs.Wire.Reconnect()
	w.Run()
	rig.Equal(w, "candidates", len(theirs.Far.View().Candidates), 1)
	w.Chain.Hold(theirs.View().Funding)
	for _, p := range held {
		p.Cancel()
	}
	phone.SetFeeRate(0)
	w.Mine(1)
	w.Advance(2 * time.Second)
	w.Chain.Release(theirs.View().Funding)

	phone.Call(bump)
	w.Run()
	confirm(w, theirs.Far.View().Candidates[1].Funding.Hash)
	w.Must(len(theirs.Far.View().Candidates) == 0 && theirs.Far.View().Receivable < whole-300_000_000, "the bond is on the repeat", theirs.Far.View())
}

func TestALargeChannelLetsACheapSpliceHoldUpNoMore(t *testing.T) {
	t.Parallel()
	w, alice, bob := smallAndRoomy(t, rig.Standard(), ln.MinFeeRate, 3_000_000, 0)
	spliceNow(w, alice, 100_000)
	bob.SetFeeRate(ln.SatPerVByte(500))
	alice.Pay(bob, 400_000_000).Fails(op.Busy)
	w.Mine(1)
	alice.Pay(bob, 400_000_000).Succeeds()
}

func TestASmallRiseInFeesDoesNotGiveUpManyPayments(t *testing.T) {
	t.Parallel()
	for payments, closes := range map[int]bool{30: false, 60: true} {
		w, hub, phone := reserved(t, ln.SatPerVByte(5))
		theirs := w.Open(phone, 5_000_000, 0, hub)[0]
		held := holdMany(w, theirs, payments, 2910)
		rig.Equal(w, "payments", len(held), payments)
		left := rig.Last[*lnwire.UpdateAddHTLC](theirs.Out).Expiry - uint32(w.Chain.Tip().Height)
		phone.Stop()
		theirs.Wire.Cut()
		for _, p := range held {
			p.Settle()
		}
		w.Chain.SetFeeRate(ln.SatPerVByte(6))
		for range left - 1 {
			w.Advance(time.Minute)
			w.Mine(1)
		}
		rig.Equal(w, "whether the hub has closed", theirs.Far.View().Status != op.ChannelOpen, closes)
	}
}

func TestAStrangersForwardsTieUpLittleOfWhatAHubCanSend(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, market)
	stranger := w.Node("stranger", rig.Options{})
	ours, strangers := w.Open(hub, 1_000_000, 0, phone)[0], w.Open(hub, 5_000_000, 4_000_000_000, stranger)[0].Far
	w.Advance(2 * time.Second)
	had := ours.View().Spendable
	var all []*rig.Payment
	for range 200 {
		all = append(all, strangers.Hold(ours.Far, 2_900_000))
	}
	w.Run()
	w.Must(ours.View().HTLCs > 40, "many are in one commitment", ours.View())
	for _, p := range all {
		p.Cancel()
	}
	w.Advance(2 * time.Second)
	w.Must(ours.View().HTLCs == 0 && ours.View().Spendable >= had-20_000_000, "at most a fiftieth is tied up", had, ours.View())
}

// Core Lightning keeps 1% of the funding that is locked.
func TestAPendingSpliceInRaisesNoReserveOfAnotherImplementation(t *testing.T) {
	t.Parallel()
	w, alice, _ := small(t, likeCLN, market, 4_000_000, 300_000)
	spliceNow(w, alice, -3_000_000)
	w.Mine(3)
	w.Advance(rest)
	had := alice.View().Receivable
	spliceNow(w, alice, 2_000_000)
	rig.Equal(w, "what the peer may send", alice.View().Receivable, had)
}

func TestABondOutlastsTheAbortOfASettlementsAttempt(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, 500)
	theirs := w.Open(phone, 10_000_000, 0, hub)[0]
	whole := theirs.Far.View().Receivable
	theirs.Request(100_000, op.SpliceAuto)
	w.Run()
	phone.SetFeeRate(ln.SatPerVByte(250))
	w.Mine(1)
	w.Advance(2 * time.Second)
	held := holdMany(w, theirs, 50, 400)

	// The phone has the hub's signature on a dear commitment, and aborts.
	theirs.Out.HoldAt(lnwire.TypeAttemptSigned)
	theirs.Far.Out.HoldAt(lnwire.TypeAttemptSigned)
	hub.Call(&op.Settle{Key: w.Key()})
	for tries := 0; len(rig.Sent[*lnwire.AttemptSigned](theirs.Far.Out)) == 0 && tries < 100; tries++ {
		w.Advance(100 * time.Millisecond)
	}
	for _, l := range []*rig.Lane{theirs.Out, theirs.Far.Out} {
		l.Take()
		l.Release()
		l.Inject(&lnwire.AttemptAbort{On: theirs.On, Attempt: 1, Code: lnwire.AbortTimeout})
	}
	for _, p := range held {
		p.Cancel()
	}
	phone.SetFeeRate(0)
	w.Advance(5 * time.Second)
	last := rig.Last[*lnwire.AttemptSigned](theirs.Far.Out)
	w.Must(last.Attempt == 2 && len(last.HTLCSignatures) == 0, "the repeat has a cheap commitment", last)
	confirm(w, theirs.Far.View().Candidates[0].Funding.Hash)
	w.Must(len(theirs.Far.View().Candidates) == 0 && theirs.Far.View().Receivable < whole-500_000_000, "the bond is on it", theirs.Far.View())
}

func TestABondFollowsThePriceOfPenalties(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	for _, p := range holdMany(w, cheat, 160, 17_000) {
		p.Cancel()
	}
	w.Advance(2 * time.Second)
	all := cheat.Far.View().Receivable
	moveMarket(w, 50)
	some := cheat.Far.View().Receivable
	w.Must(cheat.View().Local-some >= (160*7500-100_000)*1000, "it keeps what punishing those would cost", cheat.Far.View())
	for amount := ln.Msat(150_000_000); cheat.Far.View().Receivable >= amount; {
		cheat.Pay(cheat.Far, amount).Succeeds()
		w.Advance(2 * time.Second)
	}
	cheat.Pay(cheat.Far, 150_000_000).Fails(op.Busy)
	moveMarket(w, 1)
	w.Must(cheat.Far.View().Receivable >= all-some, "it is free again when fees fall", cheat.Far.View())
}

func TestAStrangersForwardsTieUpLittleOfAPhoneThatPaysTheFee(t *testing.T) {
	t.Parallel()
	w, hub, phone := reserved(t, ln.SatPerVByte(30))
	stranger := w.Node("stranger", rig.Options{})
	theirs, strangers := w.Open(phone, 4_000_000, 3_000_000_000, hub)[0], w.Open(hub, 20_000_000, 10_000_000_000, stranger)[0].Far
	w.Advance(2 * time.Second)
	had := theirs.View().Spendable
	var all []*rig.Payment
	for range 150 {
		all = append(all, strangers.Hold(theirs, 17_400_000))
	}
	w.Run()
	w.Must(theirs.View().HTLCs > 20, "many are in one commitment", theirs.View())
	for _, p := range all {
		p.Cancel()
	}
	w.Advance(2 * time.Second)
	w.Must(theirs.View().HTLCs == 0 && theirs.View().Spendable >= had-40_000_000, "at most a fiftieth is tied up, with its reserve", had, theirs.View())
}

// bondedCheat has a peer hold payments whose bond is at least the amount returned, and far more than its reserve.
func bondedCheat(t *testing.T, cheatOpens bool) (w *rig.World, cheat *rig.End, bond ln.Sat) {
	t.Helper()
	w, cheat = cheapPair(t, lnwire.Offered(), cheatOpens)
	held := holdMany(w, cheat, 400, 10_000)
	w.Must(len(held) > 250, "many are held", len(held))
	return w, cheat, ln.Sat(len(held))*1500 - 100_000
}

func TestASpliceOutOfEverythingLeavesTheBond(t *testing.T) {
	t.Parallel()
	for _, cheatOpens := range []bool{false, true} {
		w, peer, bond := bondedCheat(t, cheatOpens)
		rig.Ask[op.Splice](peer.Node, &op.RequestSplice{Key: w.Key(), Channel: peer.Alias, All: true, Mode: op.SpliceNow})
		w.Advance(rest)
		w.Mine(3)
		left := peer.View().Local.Sat()
		w.Must(peer.Splice().Status == op.SpliceLocked && left >= bond && left < 2*bond, "the bond is left", peer.Splice(), left, bond)
	}
}

func TestAPeerCannotSpliceItsBondOut(t *testing.T) {
	t.Parallel()
	for _, mode := range []op.SpliceMode{op.SpliceNow, op.SpliceAuto} {
		w, cheat, bond := bondedCheat(t, false)
		most := cheat.View().Local.Sat() - bond + 10_000
		rig.Edit(cheat.Out, func(m *lnwire.SpliceInit) { m.Contribution = -most })
		rig.Edit(cheat.Out, func(m *lnwire.RollAnswer) {
			more := most + m.Delta
			m.Delta -= more
			m.Outputs = []wire.TxOut{{Value: m.Outputs[0].Value + int64(more), PkScript: m.Outputs[0].PkScript}}
		})
		cheat.Request(-100_000, mode)
		w.Run()
		if mode == op.SpliceAuto {
			cheat.Far.Call(&op.Settle{Key: w.Key()})
		}
		w.Advance(10 * time.Second)
		rig.Equal(w, "what the hub has agreed to", len(rig.Sent[*lnwire.SpliceAck](cheat.Far.Out))+len(rig.Sent[*lnwire.AttemptSigned](cheat.Far.Out)), 0)
	}
}

func TestAnOpenerCannotBurnItsBondAsAFee(t *testing.T) {
	t.Parallel()
	for _, honest := range []bool{false, true} {
		w, opener, _ := bondedCheat(t, true)
		rig.Ask[op.Splice](opener.Node, &op.RequestSplice{Key: w.Key(), Channel: opener.Alias, All: true, Mode: op.SpliceNow})
		w.Advance(rest)
		w.Mine(3)
		w.Must(opener.Splice().Status == op.SpliceLocked, "only its bond is left", opener.Splice())
		dear := ln.SatPerVByte(20)
		if !honest {
			opener.Out.Inject(&lnwire.UpdateFee{On: opener.On, FeeRate: dear})
		} else {
			opener.SetFeeRate(dear)
			w.Mine(1)
		}
		w.Advance(2 * time.Second)
		refused := len(rig.Sent[*lnwire.Warning](opener.Far.Out))+len(rig.Sent[*lnwire.Error](opener.Far.Out)) > 0
		rig.Equal(w, "whether the hub objects", refused, !honest)
		w.Must(opener.Far.View().CommitFeeRate < dear/2, "the rate stays within the bond", opener.Far.View().CommitFeeRate)
	}
}
