package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestCoreLightningsSpliceMayNotLeaveUsUnderOurReserveAsTheOpener(t *testing.T) {
	t.Parallel()
	var key curve.Point
	w, ours, _ := openWith(t, 1_000_000, 970_000_000, func(_, theirs *rig.Lane) {
		rig.Edit(theirs, func(m *lnwire.AcceptChannel) { key = m.FundingKey })
	})
	rig.Edit(ours.Far.Out, func(m *lnwire.SpliceInit) { m.FundingKey = key })
	ours.Far.Request(4_000_000, op.SpliceNow)
	w.Advance(rest)
	w.Must(strings.Contains(string(rig.Last[*lnwire.TxAbort](ours.Out).Data), "pay it that first"), "the refusal has the way round")
	ours.Agree(0)
	ours.Far.Pay(ours, 3*some).Succeeds()
	w.Mine(1)
	w.Advance(time.Minute)
	rig.Last[*lnwire.SpliceAck](ours.Out)
}

func TestAnOpenerUnderItsReserveCutsNoFeeWithCoreLightning(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, 12_500, 980_000)
	w.Chain.SetFeeRate(5200)
	w.Mine(1)
	ours.Far.Pay(ours, 1000).Succeeds()
	rig.Equal(w, "fee updates", len(rig.Sent[*lnwire.UpdateFee](ours.Out)), 0)
	ours.Far.Pay(ours, 10*some).Succeeds()
	ours.Far.Pay(ours, some).Succeeds()
	rig.Equal(w, "the rate once it has more", ours.View().CommitFeeRate, 9000)
}

func TestNothingIsSignedForCoreLightningsCoinsLateInAPause(t *testing.T) {
	t.Parallel()
	for trip := 100 * time.Millisecond; trip < 400*time.Millisecond; trip += 20 * time.Millisecond {
		w, ours := withForeign(t, likeCLN, true, market, 500_000)
		// It sends one addition in each round trip.
		ours.Far.Out.HoldAt(lnwire.TypeSpliceInit)
		ours.Far.Request(300_000, op.SpliceNow)
		w.Run()
		for range 8 {
			w.Advance(trip)
			if ours.View().Paused {
				ours.Far.Out.Hold()
				ours.Far.Out.Pass(1)
			}
		}
		w.Must(ours.Wire.Up(), "we have not hung up", trip)
		signed := len(rig.Sent[*lnwire.CommitmentSigned](ours.Out)) > 0
		w.Must(signed == (len(rig.Sent[*lnwire.TxSignatures](ours.Out)) > 0) && (signed || trip > 150*time.Millisecond), "we sign all or nothing", trip)
	}
}

func TestCoreLightningMaySpendDownToAnEarlierReserve(t *testing.T) {
	t.Parallel()
	for _, blocks := range []int{0, 3} {
		w, ours := withForeign(t, likeCLN, true, market, 600_000)
		spliceNow(w, ours.Far, -500_000)
		w.Mine(3)
		reserve := ours.View().Capacity / 100
		spliceNow(w, ours, 1_000_000)
		w.Mine(blocks)
		ours.Far.Out.Inject(&lnwire.UpdateAddHTLC{On: ours.On, Amount: ours.View().Remote - reserve.Msat(), Expiry: 1000, Onion: make([]byte, 1366)})
		w.Run()
		ours.Wire.Civil()
		w.Must(ours.View().Online, "the HTLC is taken", blocks)
	}
}

// disownAsCLN has the peer answer our next_funding as Core Lightning does for a splice whose coins it has not signed:
// it aborts, and hears nothing more until the echo. It returns the count of those aborts.
func disownAsCLN(ours *rig.End) (aborts *int) {
	aborts, deaf := new(int), false
	ours.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		switch m := m.(type) {
		case *lnwire.ChannelReestablish:
			if deaf = m.NextFunding != nil; deaf {
				*aborts++
				m.NextFunding = nil
				ours.Far.Out.Inject(&lnwire.TxAbort{On: m.On, Data: []byte("next_funding_txid not recognized.")})
			}
			return []lnwire.Message{m}
		case *lnwire.TxAbort:
			deaf = false
			return nil
		}
		if deaf {
			return nil
		}
		return []lnwire.Message{m}
	}
	return aborts
}

// disownedSplice returns our end after the peer has signed all of its splice-in, and the message of that kind was lost.
// The peer then stands for one that keeps the candidate, and never speaks of it.
func disownedSplice(t *testing.T, lost lnwire.Type) (w *rig.World, ours *rig.End) {
	t.Helper()
	w, ours = withForeign(t, likeCLN, true, market, 500_000)
	ours.Far.Out.HoldAt(lost)
	ours.Far.Mute = true
	ours.Far.Request(300_000, op.SpliceNow)
	w.Run()
	return w, ours
}

func TestASpliceThatCoreLightningDisownsIsNotNamedAgain(t *testing.T) {
	t.Parallel()
	w, ours := disownedSplice(t, lnwire.TypeTxSignatures)
	ours.Wire.Reconnect()
	aborts := disownAsCLN(ours)
	w.Run()
	paysBothWays(ours)

	ours.Out.HoldAt(lnwire.TypeCommitmentSigned)
	p := ours.Pay(ours.Far, some)
	w.Run()
	ours.Wire.Reconnect()
	disownAsCLN(ours)
	p.Succeeds()
	ours.Crash()
	ours.Wire.Reconnect()
	again := disownAsCLN(ours)
	w.Advance(time.Second)
	rig.Equal(w, "aborts at first, and after a restart", [2]int{*aborts, *again}, [2]int{1, 0})
	ours.Out.Release()
	confirm(w, bumpNow(w, ours, 8*market))
	ours.Agree(0)
}

func TestCommitmentsIncludeASpliceThatCoreLightningDisownsAndKeeps(t *testing.T) {
	t.Parallel()
	w, ours := disownedSplice(t, lnwire.TypeCommitmentSigned)
	candidate := ours.View().Candidates[0].Funding.Hash
	ours.Wire.Reconnect()
	disownAsCLN(ours)
	ours.Far.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if m, ok := m.(*lnwire.ChannelReestablish); ok {
			m.NextFunding = nil
		}
		return []lnwire.Message{m}
	}
	w.Run()
	ours.Pay(ours.Far, some)
	w.Run()
	rig.Equal(w, "what the last signature is for", *rig.Last[*lnwire.CommitmentSigned](ours.Out).FundingTxID, candidate)
	rig.Equal(w, "signatures for its inputs", len(rig.Sent[*lnwire.TxSignatures](ours.Out)), 0)
}

func TestASpliceThatCoreLightningDisownsIsKeptWithoutOurRequest(t *testing.T) {
	t.Parallel()
	for amount, listed := range map[ln.Sat]int{-100_000: 1, 100_000: 0} { // one with our coins is a spare
		w, ours := withForeign(t, likeCLN, true, market, 500_000)
		ours.Request(amount, op.SpliceJoin)
		ours.Far.Out.HoldAt(lnwire.TypeCommitmentSigned)
		ours.Far.Mute = true
		ours.Far.Request(300_000, op.SpliceNow)
		w.Run()
		candidate := ours.View().Candidates[0]
		w.Must(candidate.LocalDelta != 0, "we have joined")
		ours.Wire.Reconnect()
		disownAsCLN(ours)
		rig.Edit(ours.Far.Out, func(m *lnwire.ChannelReestablish) { m.NextFunding = nil })
		w.Run()
		rig.Equal(w, "candidates", len(ours.View().Candidates), listed)
		rig.Equal(w, "status", rig.Ask[op.Splice](ours.Node, &op.CancelSplice{Channel: ours.Alias}).Status, op.SpliceCancelled)
		ours.Pay(ours.Far, some)
		w.Run()
		rig.Equal(w, "what the last signature is for", *rig.Last[*lnwire.CommitmentSigned](ours.Out).FundingTxID, candidate.Funding.Hash)
		rig.Equal(w, "signatures for its inputs", len(rig.Sent[*lnwire.TxSignatures](ours.Out)), 0)
	}
}

// An earlier release has left such channels with payments under way.
func TestAnAbortThatMayHaveSwallowedAnUpdateEndsTheConnection(t *testing.T) {
	t.Parallel()
	w, ours := disownedSplice(t, lnwire.TypeTxSignatures)
	ours.Wire.Reconnect()
	rig.Replace(ours.Far.Out, func(*lnwire.TxSignatures) []lnwire.Message { return nil })
	rig.Replace(ours.Far.Out, func(m *lnwire.RevokeAndAck) []lnwire.Message { return []lnwire.Message{&lnwire.TxAbort{On: m.On}} })
	w.Run()
	p := ours.Far.Pay(ours, some)
	w.Run()
	w.Must(!ours.Wire.Up(), "we have hung up")
	w.Heal()
	p.Succeeds()
}

func TestAPaymentFromTheReserveOfCoreLightningsSpliceOutOnlyFails(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	us, peer := w.Node("us", rig.Options{Features: lowFees}), w.Node("peer", rig.Options{Features: likeCLN})
	w.Fund([]*rig.Node{us}, rig.Coin)
	// Our own node stands for it, by having been told of a reserve that is next to none.
	rig.Edit(w.Connect(us, peer).From(us), func(m *lnwire.OpenChannel) { m.Reserve = 1000 })
	ours := w.Open(us, 1_000_000, 400_000_000, peer)[0]
	spliceNow(w, ours.Far, -300_000)
	p := ours.Far.Pay(ours, 95_000_000)
	w.Must(p.Failure() != nil && len(rig.Sent[*lnwire.UpdateAddHTLC](ours.Far.Out)) > 0, "it was sent, and has failed")
	ours.Wire.Civil()
	ours.Far.Pay(ours, 90_000_000).Succeeds()
}

func TestASpliceOutOfEverythingLeavesCoreLightningAbleToPayUs(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, market, 400_000)
	rig.Ask[op.Splice](ours.Node, &op.RequestSplice{Key: "k", Channel: ours.Alias, All: true, Mode: op.SpliceNow})
	w.Advance(rest)
	w.Mine(3)
	ours.Agree(0)
	for range 5 {
		ours.Far.Hold(ours, some)
	}
	w.Run()
	rig.Equal(w, "HTLCs", ours.View().HTLCs, 5)
	openerKeeps(w, ours, 10_000)
}

func TestOurOpenSpliceOutKeepsThePresentReserveWithCoreLightning(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, false, market, 500_000)
	spliceNow(w, ours, 3_000_000)
	w.Mine(3)
	spliceNow(w, ours, -3_000_000)
	kept := func() ln.Sat {
		v := ours.View()
		left := v.Local - v.Spendable
		if len(v.Candidates) > 0 {
			left -= (v.Capacity - v.Candidates[0].Capacity).Msat()
		}
		return left.Sat()
	}
	rig.Equal(w, "what we keep while it is open", kept(), 40_000)
	w.Mine(3)
	rig.Equal(w, "what we keep after its lock", kept(), 10_000)
}
