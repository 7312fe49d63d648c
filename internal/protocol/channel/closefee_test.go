package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestACloseInASpikeTakesLittleOfTheOpenersBalance(t *testing.T) {
	for capacity, most := range map[ln.Sat]ln.Sat{50_000: 2500, 1_000_000: 50_000} {
		w, alice, bob := small(t, nil, market, capacity, 0)
		w.Chain.SetFeeRate(ln.SatPerVByte(400))
		bob.Call(&op.Close{Channel: bob.Alias})
		w.Run()
		rig.Equal(w, "the fee", rig.Last[*lnwire.ClosingSigned](bob.Out).Fee, most)
		had := alice.Wallet().Spendable
		w.Chain.SetFeeRate(market)
		w.Mine(4)
		rig.Equal(w, "what reaches her wallet", alice.Wallet().Spendable-had, capacity-most)
	}
}

// An earlier release offers its whole balance as the fee.
func TestNoCloseIsSignedThatHasNoOutput(t *testing.T) {
	w, alice, bob := small(t, rig.Standard(), market, 50_000, 0)
	alice.Out.HoldAt(lnwire.TypeClosingSigned)
	bob.Call(&op.Close{Channel: bob.Alias})
	w.Run()
	alice.Out.Take()
	bob.Out.Hold()
	alice.Out.Slip(signedClose(alice, 50_000))
	w.Run()
	rig.Equal(w, "the fee that bob signs for", rig.Last[*lnwire.ClosingSigned](bob.Out).Fee, 25_000)
}

func TestACheapCloseKeepsItsAlarm(t *testing.T) {
	for name, ending := range map[string]func(alice *rig.End){
		"the peer leaves":  func(alice *rig.End) { alice.Wire.Cut() },
		"the node crashes": func(alice *rig.End) { alice.Far.Crash() },
		"the peer fails":   func(alice *rig.End) { alice.Out.Inject(&lnwire.Error{On: alice.On}) },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			alice.SetFeeRate(ln.MinFeeRate)
			w.Chain.SetFeeRate(ln.SatPerVByte(50))
			alice.Call(&op.Close{Channel: alice.Alias})
			w.Run()
			ending(alice)
			w.Advance(time.Minute)
			w.Must(strings.Contains(bob.View().Alarm, "far below"), "the alarm names the fee", bob.View())

			w.Chain.SetFeeRate(ln.SatPerVByte(4))
			w.Mine(100)
			rig.Equal(w, "the alarm in a market that it may reach", bob.View().Alarm, "")
			w.Mine(44)
			w.Must(strings.Contains(bob.View().Alarm, "144 blocks"), "the alarm names the wait", bob.View())
			w.Chain.SetFeeRate(ln.MinFeeRate)
			w.Mine(1)
			rig.Equal(w, "the alarm once it is mined", bob.View().Alarm, "")
		})
	}
}
