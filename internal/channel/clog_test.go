package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// large is more than the limit on the fees of a close, on the rig's channels.
const large ln.Msat = 400_000_000

// doubt has an end's chain server show none of the outputs that it is asked about.
func doubt(e *rig.End) {
	e.Lookups = func(outputs []chain.Output, done func([]chain.Output)) { done(make([]chain.Output, len(outputs))) }
}

func TestAPeersUnconfirmedCoinBoundsThePaymentsInFlight(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	w.Chain.SetFeeRate(2 * market)
	alice.SetFeeRate(market)
	doubt(bob)
	spliceNow(w, alice, 300_000)
	paysBothWays(alice)
	w.Must(alice.Pay(bob, large).Failure() != nil && bob.Pay(alice, large).Failure() != nil, "Bob risks no large payment")

	bob.Lookups = nil
	w.Mine(1)
	alice.Agree(1)
	alice.Pay(bob, large).Succeeds()
	bob.Crash()
	bob.Blind()
	w.Heal()
	bob.Pay(alice, large).Succeeds()
}

func TestASpliceThatCouldHoldUpACloseWaitsForLargePayments(t *testing.T) {
	t.Parallel()
	for name, clog := range map[string]func(bob *rig.End){
		"unconfirmed coin": doubt,
		"far too cheap":    func(bob *rig.End) { bob.SetFeeRate(400 * market) },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := standardPair(t)
			held := alice.Hold(bob, large)
			w.Run()
			clog(bob)
			alice.Request(300_000, op.SpliceNow)
			w.Advance(time.Minute)
			alice.Agree(0)
			s := alice.Splice()
			w.Must(s.Status == op.SpliceQueued && strings.Contains(s.Reason, "hold up a close"), "it waits", s)
			w.Must(len(rig.Sent[*lnwire.TxSignatures](bob.Out)) == 0, "Bob has signed no input")
			held.Settle()
			w.Mine(1)
			w.Advance(rest)
			alice.Agree(1)
		})
	}
}

func TestASpliceOverLargePaymentsWaitsOnlyForTheLookUp(t *testing.T) {
	everywhere(t, 8, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		held := alice.Hold(bob, large)
		w.Run()
		bob.Blind()
		strike(w, alice)
		alice.Request(300_000, op.SpliceNow)
		w.Advance(rest)
		w.Must(len(rig.Sent[*lnwire.TxSignatures](bob.Out)) == 0, "Bob has signed no input")
		bob.See()
		calm(w)
		alice.Agree(1)
		held.Settle()
		held.Succeeds()
	})
}
