package onchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestATimeoutThatShowsThePreimageIsATimeoutAtBothEnds(t *testing.T) {
	t.Parallel()
	timeOutShowingThePreimage(newTown(t))
}

func TestATimeoutThatShowsThePreimageCountsTowardTheLimitOnStrangers(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, rig.Options{Features: rig.Plain()})
	timeOutShowingThePreimage(w)
	require.Equal(t, stake.Msat(), w.payee.Far.Shard().Ask(&op.GetCensus{}).(*op.Census).StrangerStake)
}

// timeOutShowingThePreimage has a phone take back a payment that the hub has settled, with a witness that looks like a claim's.
func timeOutShowingThePreimage(w *town) {
	t := w.t
	hub := w.payee.Far
	p := w.payee.Hold(hub, stake.Msat())
	w.Run()
	w.payee.Wire.Cut()
	p.Settle()
	w.hub.Mute = true
	w.forceClose(w.payee)
	w.Mine(1)
	w.payee.Mute = true
	output := w.outputOf(w.closedBy(hub), stake)
	w.mineUntil(delay, func() bool { return lastSpend(w.payee.Node, output) != nil })
	timeout := lastSpend(w.payee.Node, output).Copy()
	witness := timeout.TxIn[0].Witness
	timeout.TxIn[0].Witness = wire.TxWitness{witness[1], p.Preimage[:], witness[4]}
	w.force(timeout)
	require.Len(t, w.tx(timeout.TxHash()).TxIn[0].Witness, 3)
	w.hub.Mute, w.payee.Mute = false, false
	w.balance(gains{})
	p.Fails(op.Rejected)
	require.Equal(t, op.InvoiceReversed, invoiceOf(hub, p).Status)
	require.Equal(t, -stake.Msat(), w.exported(hub)[ledger.Loss])
}

// requireNoRepayment ends a test in which the hub has refunded the payer, and taken the forward back.
func (w *town) requireNoRepayment() {
	w.Heal()
	w.Advance(2 * time.Minute)
	w.Mine(delay + 10)
	require.Less(w.t, w.worth(w.payee.Node), w.opening[w.payee.Node])
	require.False(w.t, slices.ContainsFunc(w.payee.Channels(), func(c op.Channel) bool { return c.Status == op.ChannelOpen }))
	require.Zero(w.t, w.exported(w.payer.Far)[ledger.Loss])
}

func TestAClaimThatIsShownAfterThePayersRefundEarnsNoRepayment(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]bool{"shown then": false, "shown before an outage of the hub": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownOf(t, rig.Options{Features: rig.Plain()})
			r := w.beforeExpiry(w.payer, w.payee.Far)
			w.hub.Mute = true
			w.Mine(1)
			r.timeout = lastSpend(w.hub, r.output)
			if early {
				r.publishClaim()
				w.Advance(peekTime)
				w.hub.Stop()
				w.Mine(int(w.delta()) + 10)
				w.hub.Restart()
			} else {
				w.Mine(int(w.delta()))
				r.publishClaim()
			}
			w.Advance(peekTime)
			require.Equal(t, op.PaymentFailed, w.status(w.payer, r.payment))
			r.finish(true)
			w.requireNoRepayment()
		})
	}
}

func TestAPayeesWordAfterThePayersRefundDoesNotStopOurTimeout(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, rig.Options{Features: rig.Plain()})
	p, expiry := w.hold(stake)
	w.unheard(p)
	w.payee.Mute = true
	funding := w.payee.View().Funding
	w.Chain.Hold(funding)
	w.Mine(int(expiry + w.delta() - w.height()))
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
	w.reconnect(w.payee)
	w.force(lastSpend(w.hub, funding))
	output := w.outputOf(w.closedBy(w.payee.Far), stake)
	w.Mine(2 * chain.FinalDepth)
	require.NotNil(t, lastSpend(w.hub, output))
	w.payee.Mute = false
	w.requireNoRepayment()
}
