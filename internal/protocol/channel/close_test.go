package channel_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// closesWith mines the closing transaction, and checks that it pays each end, less the opener's fee.
func closesWith(w *rig.World, alice *rig.End, toAlice, toBob ln.Sat) {
	w.T.Helper()
	bob := alice.Far
	aliceHad, bobHad := alice.Wallet().Spendable, bob.Wallet().Spendable
	w.Mine(4)
	a, b := alice.View(), bob.View()
	w.Must(a.Status == op.ChannelClosed && b.Status == op.ChannelClosed && a.ClosingTx == b.ClosingTx, "both see the same close", a, b)
	record, _ := w.Chain.Lookup(a.ClosingTx)
	w.Must(record.Fee < 3000, "the fee is modest", record.Fee)
	rig.Equal(w, "paid to bob", bob.Wallet().Spendable-bobHad, toBob)
	rig.Equal(w, "paid to alice", alice.Wallet().Spendable-aliceHad, toAlice-record.Fee)
}

func TestCooperativeCloseFromEitherEnd(t *testing.T) {
	for _, byOpener := range []bool{true, false} {
		w, alice, bob := standardPair(t)
		alice.Pay(bob, 1_500_700).Succeeds()
		closer := bob
		if alice.Wire.Sent = nil; byOpener {
			closer = alice
		}
		closer.Call(&op.Close{Channel: closer.Alias})
		w.Run()
		alice.Out.Said("shutdown closing_signed")
		bob.Out.Said("shutdown closing_signed")
		closesWith(w, alice, rig.Half-1500, rig.Half+1500)
	}
}

func TestCloseLeavesOutDust(t *testing.T) {
	w, alice, _ := openWith(t, rig.Capacity, 200_000, nil)
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	closesWith(w, alice, rig.Capacity, 0)
}

func TestCloseWaitsForHTLCsAndTakesNoMore(t *testing.T) {
	w, alice, bob := standardPair(t)
	held := alice.Hold(bob, some)
	w.Run()
	// This one crosses the shutdown.
	alice.Out.Hold()
	crossing := alice.Pay(bob, some)
	bob.Out.Hold()
	w.Run()
	bob.Call(&op.Close{Channel: bob.Alias})
	w.Run()
	w.Heal()
	w.Must(crossing.Failure() != nil, "the payment that crossed has come back")
	w.Must(alice.Pay(bob, some).Failure() != nil && bob.Pay(alice, some).Failure() != nil, "new payments fail")
	rig.Equal(w, "closing_signed so far", len(rig.Sent[*lnwire.ClosingSigned](alice.Out)), 0)
	held.Settle()
	held.Succeeds()
	closesWith(w, alice, rig.Half-some.Sat(), rig.Half+some.Sat())
}

func TestCloseSurvivesAMishapAnywhere(t *testing.T) {
	everywhere(t, 4, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		held := bob.Hold(alice, some)
		w.Run()
		strike(w, alice)
		bob.Call(&op.Close{Channel: bob.Alias})
		held.Settle()
		calm(w)
		alice.Wire.Civil()
		closesWith(w, alice, rig.Half+some.Sat(), rig.Half-some.Sat())
	})
}

func TestCloseWaitsForASpliceToLock(t *testing.T) {
	w, alice, bob := standardPair(t)
	spliceNow(w, bob, 100_000)
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Mine(2)
	rig.Equal(w, "shutdowns before the lock", len(rig.Sent[*lnwire.Shutdown](alice.Out)), 0)
	w.Mine(1)
	closesWith(w, alice, rig.Half, rig.Half+100_000)
}

func TestThePeerKeepsPayingUntilItHearsOfTheClose(t *testing.T) {
	w, alice, bob := standardPair(t)
	spliceNow(w, bob, 100_000)
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	bob.Pay(alice, some).Succeeds()
	w.Mine(3)
	closesWith(w, alice, rig.Half+some.Sat(), rig.Half+100_000-some.Sat())
}

func TestABadCloseIsNotSigned(t *testing.T) {
	for name, tamper := range map[string]func(*rig.Lane){
		"script":    func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.Shutdown) { m.Script = []byte{0x51} }) },
		"no script": func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.Shutdown) { m.Script = nil }) },
		"fee":       func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.ClosingSigned) { m.Fee++ }) },
		"high S":    func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.ClosingSigned) { m.Signature = highS(m.Signature) }) },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			tamper(alice.Out)
			alice.Call(&op.Close{Channel: alice.Alias})
			w.Run()
			rig.Last[*lnwire.Warning](bob.Out)
			w.Must(len(rig.Sent[*lnwire.ClosingSigned](bob.Out))+len(w.Chain.Mempool()) == 0, "bob has signed nothing")
		})
	}
}

func TestTheClosingFeeIsNegotiated(t *testing.T) {
	for rate, tooLow := range map[ln.FeeRate]bool{10 * market: false, 100 * market: true} {
		w, alice, bob := standardPair(t)
		alice.Out.HoldAt(lnwire.TypeClosingSigned)
		alice.Call(&op.Close{Channel: alice.Alias})
		w.Run()
		first := rig.Last[*lnwire.ClosingSigned](alice.Out)
		// Bob reads the offer in a dearer market than Alice made it in.
		w.Chain.SetFeeRate(rate)
		bob.Out.Hold()
		alice.Out.Pass(1)
		w.Chain.SetFeeRate(market)
		bob.Out.Pass(1)
		w.Chain.SetFeeRate(rate)
		w.Heal()
		last := rig.Last[*lnwire.ClosingSigned](alice.Out)
		w.Must(last.Fee > first.Fee && last.Fee <= first.FeeRange.Max, "they meet inside her range", first, last)
		w.Must(!tooLow || last.Fee == first.FeeRange.Max, "he gets all that she offers", first, last)
		rig.Equal(w, "whether he doubts that it will be mined", bob.View().Alarm != "", tooLow)
		alice.Wire.Civil()
		w.Chain.SetFeeRate(market)
		closesWith(w, alice, rig.Half, rig.Half)
	}
}

func TestTheLeastClosingFeeRelays(t *testing.T) {
	w, alice, _ := standardPair(t)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	// Two P2WPKH outputs and two signatures of 72 bytes weigh 674.
	rig.Equal(w, "the least fee", rig.Last[*lnwire.ClosingSigned](alice.Out).FeeRange.Min, 169)
}

func TestAPeerThatSignsACloseAgainAndAgainPutsOffNoBump(t *testing.T) {
	t.Parallel()
	for _, step := range []ln.Sat{-1, 1, 300} {
		w, alice, bob := standardPair(t)
		alice.Mute = true
		alice.Call(&op.Close{Channel: alice.Alias})
		w.Run()
		fee := rig.Last[*lnwire.ClosingSigned](alice.Out).Fee
		outputs := []*wire.TxOut{payout(alice, 0), payout(bob, rig.Half)}
		w.Chain.SetFeeRate(4 * market)
		for range 2 {
			w.Mine(70)
			fee += step
			outputs[0].Value = int64(rig.Half - fee)
			offer := signedClose(alice, fee, outputs...)
			offer.FeeRange = &lnwire.FeeRange{Min: fee, Max: fee}
			alice.Wire.Reconnect()
			alice.Out.HoldAt(lnwire.TypeClosingSigned)
			bob.Out.HoldAt(lnwire.TypeClosingSigned)
			w.Run()
			alice.Out.Slip(offer)
			w.Run()
			rig.Equal(w, "the fee that Bob has signed", rig.Last[*lnwire.ClosingSigned](bob.Out).Fee, fee)
		}
		w.Mine(20)
		w.Must(bob.View().Status == op.ChannelClosed, "his child has got it mined", step, bob.View())
	}
}
