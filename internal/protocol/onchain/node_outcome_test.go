package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// repeat makes a payment's request again, which must be answered at once.
func (w *town) repeat(from *rig.End, p *rig.Payment) *op.Payment {
	w.t.Helper()
	call := from.Call(p.Request)
	w.Run()
	return rig.Answer[op.Payment](w.World, call)
}

func invoiceOf(to *rig.End, p *rig.Payment) *op.Invoice {
	return rig.Ask[op.Invoice](to.Node, &op.GetInvoice{Hash: p.Preimage.Hash()})
}

// bookkeeper is a node as a books.Source.
type bookkeeper struct {
	world *rig.World
	node  *rig.Node
}

func (n bookkeeper) Ask(to group.Index, request op.Request) (any, error) {
	call := n.node.Groups[to].Call(request)
	n.world.Run()
	return call.Answer, nil
}

func (n bookkeeper) AskShards(request op.Request) (answers []any, err error) {
	answers = make([]any, len(n.node.Groups)-1)
	for i := 0; i < len(answers) && err == nil; i++ {
		answers[i], err = n.Ask(group.Shard(i), request)
	}
	return answers, err
}

// exported adds up a node's export by kind. It must reconcile.
func (w *town) exported(e *rig.End) map[ledger.Kind]ln.Msat {
	w.t.Helper()
	sums, halves := w.exportedWithHalves(e)
	require.Zero(w.t, halves, "every payment has both its halves")
	return sums
}

// exportedWithHalves also adds up the payments of which an override has left only one half.
func (w *town) exportedWithHalves(e *rig.End) (sums map[ledger.Kind]ln.Msat, halves ln.Msat) {
	w.t.Helper()
	sums = map[ledger.Kind]ln.Msat{}
	summary, err := books.Export(bookkeeper{w.World, e.Node}, func(entry *ledger.Entry) error {
		sums[entry.Kind] += entry.Amount - entry.PossibleLoss
		if entry.Kind == ledger.Unknown && entry.Reference == "" {
			halves += entry.Amount
		}
		return nil
	})
	require.NoError(w.t, err)
	require.True(w.t, summary.Reconciled(), "%+v", summary)
	return sums, halves
}

func TestAPaymentNotWorthTakingBackIsUnknownUntilTheChainDecides(t *testing.T) {
	t.Parallel()
	for _, want := range []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed, op.PaymentUnknown} {
		t.Run(string(want), func(t *testing.T) {
			w := newTown(t)
			hub := w.payee.Far
			p := hub.Hold(w.payee, 5_000_000)
			w.Run()
			w.payee.Wire.Cut()
			p.Settle()
			w.forceClose(hub)
			w.payee.Mute, w.hub.Mute = true, true
			w.Chain.SetFeeRate(20_000)
			w.mineUntil(300+2*w.window(), func() bool { return p.Answer != nil })
			p.Fails(op.OutcomeUnknown)
			w.hub.Crash()
			require.Equal(t, op.PaymentUnknown, w.repeat(hub, p).Status)

			other := *p.Request.(*op.Pay)
			other.Key = w.Key()
			call := hub.Call(&other)
			w.Run()
			require.Equal(t, op.Conflict, rig.Answer[op.Error](w.World, call).Code, "another key could pay twice")

			if want != op.PaymentUnknown {
				w.Chain.SetFeeRate(ln.MinFeeRate)
				w.payee.Mute, w.hub.Mute = want != op.PaymentSucceeded, want != op.PaymentFailed
				w.Mine(10 + w.window())
			} else {
				w.hub.Mute = false
				w.mineUntil(2000, func() bool { return hub.View().Status == op.ChannelClosed })
			}
			require.Equal(t, want, w.repeat(hub, p).Status)
		})
	}
}

func TestAPaymentWhoseOutputIsGivenUpInACheapMarketIsUnknown(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	hub := w.payee.Far
	p := hub.Hold(w.payee, 576_000) // half of it pays for a claim, but is under the dust limit
	w.Run()
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.hub.Stop()
	w.forceClose(w.payee)
	w.Mine(1400)
	w.hub.Restart()
	w.Mine(5)
	require.Equal(t, op.PaymentUnknown, w.status(hub, p))
}

func TestAClosedChannelStaysClosedWhenFeesFall(t *testing.T) {
	t.Parallel()
	for name, phone := range map[string]rig.Options{"one stage": {}, "two stages": {Features: lnwire.Offered().Without(lnwire.FixedKeys)}} {
		t.Run(name, func(t *testing.T) {
			w := newMixedTown(t, rig.Options{}, phone, phone)
			hub := w.payee.Far
			p := hub.Hold(w.payee, 2_500_000)
			w.Run()
			w.payee.Stop()
			w.forceClose(hub)
			w.Mine(1)
			w.Chain.SetFeeRate(20_000)
			w.mineUntil(2000, func() bool { return hub.View().Status == op.ChannelClosed })
			require.Equal(t, op.PaymentUnknown, w.status(hub, p))
			before := w.worth(w.hub)
			w.Chain.SetFeeRate(ln.MinFeeRate)
			w.mineUntil(2000, func() bool {
				require.Equal(t, op.ChannelClosed, hub.View().Status)
				return w.worth(w.hub) > before
			})
			w.hub.Crash()
			for range 5 {
				w.Mine(1)
				require.Equal(t, op.ChannelClosed, hub.View().Status)
				w.exported(hub)
			}
			require.Equal(t, op.PaymentFailed, w.status(hub, p))
		})
	}
}

func TestAPaymentThatACloseGaveToTheMinersIsUnknown(t *testing.T) {
	t.Parallel()
	for name, byHub := range map[string]bool{"the hub closes": true, "the payer closes": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			p, _ := w.hold(100)
			w.payer.Wire.Cut()
			p.Settle()
			w.Run()
			closer := w.payer
			if byHub {
				closer = closer.Far
			}
			w.forceClose(closer)
			w.Mine(5)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			p.Fails(op.OutcomeUnknown)
			require.Equal(t, op.PaymentUnknown, w.repeat(w.payer, p).Status)
		})
	}
}

func TestAForwardIsNotGivenUpForASpikeInFees(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, expiry := w.hold(20_000)
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	w.payee.Mute, w.hub.Mute = true, true
	w.Chain.SetFeeRate(20_000)
	w.Mine(int(expiry + 40 - w.height()))
	require.Nil(t, p.Answer)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.payee.Mute = false
	w.Mine(5)
	p.Succeeds()
}

func TestAnInvoiceWhoseMoneyWentBackIsReversed(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, expiry := w.hold(stake)
	w.payee.Wire.Cut()
	p.Settle()
	w.Run()
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	w.payee.Stop()
	w.Mine(int(expiry+20-w.height()) + w.window())
	require.NotNil(t, p.Failure())
	w.payee.Restart()
	w.Mine(1)
	w.payee.Crash()
	w.balance(gains{})

	invoice := invoiceOf(w.payee, p)
	require.Equal(t, op.InvoiceReversed, invoice.Status)
	require.Equal(t, stake.Msat(), invoice.Reversed)
	cancel := w.payee.Call(&op.CancelInvoice{Hash: invoice.Hash})
	w.Run()
	require.Equal(t, op.Conflict, rig.Answer[op.Error](w.World, cancel).Code, "its preimage is out")
	sums := w.exported(w.payee)
	require.Equal(t, stake.Msat(), sums[ledger.Receipt])
	require.Equal(t, -stake.Msat(), sums[ledger.Loss])
}

func TestALostForwardReversesNoInvoiceOfTheSameHash(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, expiry := w.hold(stake)
	rig.Ask[op.Invoice](w.hub, &op.AddInvoice{Hash: p.Preimage.Hash(), Preimage: &p.Preimage, Secret: [32]byte{1}})
	w.payer.Wire.Cut()
	p.Settle()
	w.Run()
	w.hub.Mute = true
	w.Mine(int(expiry+w.delta()+20-w.height()) + w.window())
	require.NotNil(t, p.Failure())
	require.Equal(t, op.InvoiceOpen, invoiceOf(w.payer.Far, p).Status)
}

func TestAPayeeThatSleepsAfterShowingItsPreimageKeepsThePayment(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, expiry := w.hold(stake)
	w.payee.Out.Hold()
	p.Settle()
	w.Run()
	w.payee.Out.Pass(1)
	p.Succeeds()
	w.payee.Stop()
	w.payee.Wire.Cut()
	w.Mine(int(expiry + 300 - w.height()))
	require.Equal(t, op.ChannelOpen, w.payee.Far.View().Status)
	w.payee.Restart()
	w.Heal()
	w.Mine(3)
	w.payee.Agree(0)
	w.payee.Owns((rig.Half + stake).Msat())
}

func TestAPayeeWithNoCoinKeepsAPaymentThatTheHubWasPaidFor(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	for _, coin := range w.payee.Wallet().Coins {
		w.force(w.spendInto(w.payee.Node, coin.OutPoint, 1, coin.Amount-300))
	}
	w.Mine(3)
	require.Less(t, w.payee.Wallet().Spendable, ln.Sat(1000))
	p, _ := w.hold(stake)
	w.payee.Out.Hold()
	p.Settle()
	w.Run()
	w.payee.Out.Pass(1)
	p.Succeeds()
	w.payee.Wire.Cut()
	w.forceClose(w.payee)
	w.Mine(1)
	w.Chain.SetFeeRate(5 * ln.MinFeeRate) // too much for its anchor
	w.mineUntil(3*delay, func() bool { return w.payee.View().Status == op.ChannelClosed })
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	require.Greater(t, w.worth(w.payee.Node), rig.Half+stake-feeSlack)
}
