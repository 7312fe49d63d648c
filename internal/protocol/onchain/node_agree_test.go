package onchain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// agree fails the test unless both ends of a payment through the hub say that it was paid, or both that it was not.
func (w *town) agree(p *rig.Payment, paid bool) {
	w.t.Helper()
	call := w.payer.Shard().Call(&op.GetPayment{Hash: p.Preimage.Hash()})
	w.Run()
	payment := rig.Answer[op.Payment](w.World, call)
	invoice := invoiceOf(w.payee, p)
	if paid {
		require.Equal(w.t, []any{op.PaymentSucceeded, op.InvoicePaid, ln.Msat(0)}, []any{payment.Status, invoice.Status, invoice.Reversed})
	} else {
		require.Equal(w.t, []any{op.PaymentFailed, op.InvoiceReversed, invoice.Received}, []any{payment.Status, invoice.Status, invoice.Reversed})
	}
}

// unheard has the payee claim a held payment, and cuts its link before the hub hears.
func (w *town) unheard(p *rig.Payment) {
	w.payee.Out.Hold()
	p.Settle()
	w.Run()
	w.payee.Wire.Cut()
}

// halfHeard has the hub hear the payee's preimage, but not the signature that follows.
func (w *town) halfHeard(p *rig.Payment) {
	w.payee.Out.Hold()
	p.Settle()
	w.Run()
	w.payee.Out.Pass(1)
	w.Run()
	w.payee.Wire.Cut()
}

func (w *town) reconnect(e *rig.End) {
	e.Out.Release()
	e.Wire.Reconnect()
	w.Run()
}

func TestAPreimageLearntAfterTheCloseLeavesTheOutputToThePayee(t *testing.T) {
	t.Parallel()
	ways := map[string]func(w *town){
		"from the mempool": func(w *town) {
			w.payee.Mute = false
			w.Mine(1)
			w.Advance(peekTime)
		},
		"from the payee": func(w *town) { w.reconnect(w.payee) },
	}
	for name, learn := range ways {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachCloser(t, func(w *town, closer *rig.End) {
				p, expiry := w.hold(stake)
				w.unheard(p)
				w.forceClose(closer)
				w.payee.Mute = true
				w.Mine(1)
				output := w.outputOf(w.closedBy(closer), stake)
				w.Chain.Hold(output)
				learn(w)
				p.Succeeds()

				// The payee stays away for longer than the hub remembers the channel.
				w.payee.Stop()
				w.hub.Crash()
				w.Mine(int(expiry-w.height()) + 2100)
				for _, tx := range w.hub.Broadcast {
					require.NotEqual(w.t, output, tx.TxIn[0].PreviousOutPoint, "the hub was paid for it, and took it back too")
				}
				w.Chain.Release(output)
				w.payee.Mute = false
				w.payee.Restart()
				w.balance(gains{payer: -stake, payee: stake})
				w.agree(p, true)
			})
		})
	}
}

func TestAPreimageThatComesAfterOurTimeoutIsNotCollected(t *testing.T) {
	t.Parallel()
	for _, confirmations := range []int{0, 1} {
		t.Run(fmt.Sprint(confirmations, " confirmations"), func(t *testing.T) {
			t.Parallel()
			eachCloser(t, func(w *town, closer *rig.End) {
				p, expiry := w.hold(stake)
				w.unheard(p)
				w.forceClose(closer)
				w.payee.Mute = true
				w.Mine(int(expiry-w.height()) + confirmations)
				require.Len(w.t, w.Chain.Spenders(w.outputOf(w.closedBy(closer), stake)), 1, "the timeout is out")
				w.hub.Crash()
				w.reconnect(w.payer)
				w.reconnect(w.payee)
				w.payee.Out.Inject(&lnwire.UpdateFulfillHTLC{On: w.payee.On, Preimage: p.Preimage})
				w.Mine(1)
				w.payee.Mute = false
				w.balance(gains{})
				w.agree(p, false)
			})
		})
	}
}

func TestAPayerThatLearnsThePreimageAfterTheCloseTakesNothingBack(t *testing.T) {
	t.Parallel()
	for name, byHub := range map[string]bool{"the hub closes": true, "the payer closes": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			p, expiry := w.hold(stake)
			w.payer.Wire.Cut()
			p.Settle()
			w.Run()
			if byHub {
				w.forceClose(w.payer.Far)
			} else {
				w.forceClose(w.payer)
			}
			w.hub.Mute = true
			w.Mine(1)
			w.reconnect(w.payer)
			p.Succeeds()
			w.hub.Stop()
			w.Mine(int(expiry-w.height()) + 200)
			w.hub.Mute = false
			w.hub.Restart()
			w.balance(gains{payer: -stake, payee: stake})
		})
	}
}

// 300 sat has no output, and 500 has one that is worth nobody's fee.
func TestBothEndsAgreeOnASmallPaymentAfterAClose(t *testing.T) {
	t.Parallel()
	for _, amount := range []ln.Sat{300, 500, 550, 600} {
		for _, heard := range []bool{false, true} {
			for name, returnsAfter := range map[string]int{"at once": 0, "much later": 500} {
				t.Run(fmt.Sprintf("%d sat, heard %t, back %s", amount, heard, name), func(t *testing.T) {
					t.Parallel()
					eachCloser(t, func(w *town, closer *rig.End) {
						p, _ := w.hold(amount)
						if heard {
							w.halfHeard(p)
						} else {
							w.unheard(p)
						}
						w.forceClose(closer)
						w.Mine(returnsAfter)
						if !heard && returnsAfter > 0 {
							w.agree(p, false)
						}
						w.hub.Crash()
						w.payee.Crash()
						w.reconnect(w.payer)
						w.reconnect(w.payee)
						w.Mine(delay + 10)
						// A payee that has yet to hear of the close sends its claim again.
						paid := heard || returnsAfter == 0 && (amount >= 500 || closer != w.payee)
						w.agree(p, paid)
						// Paid or not, the payee never gets the money.
						w.Mine(200)
						sums := w.exported(w.payee)
						require.Equal(w.t, -amount.Msat(), sums[ledger.Loss])
						require.Zero(w.t, sums[ledger.Gain])
					})
				})
			}
		}
	}
}

func TestAClaimThatIsPublishedAndNeverMinedReversesNoInvoice(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	const amount = 6000
	p, expiry := w.hold(amount)
	w.unheard(p)
	w.payee.Mute = true
	w.forceClose(w.payee.Far)
	w.Mine(1)
	w.Chain.Hold(w.outputOf(w.closedBy(w.payee.Far), amount))
	w.payee.Mute = false
	w.Mine(1)
	w.Advance(peekTime)
	p.Succeeds()

	w.Chain.SetFeeRate(100_000)
	w.Mine(int(expiry-w.height()) + 200)
	require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, p).Status, "the payee cannot tell whether the hub saw its claim")
	w.reconnect(w.payee)
	w.Mine(1)
	w.agree(p, true)
}

func TestASmallKeysendThatACloseLostIsReversed(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.payee.Out.HoldAt(lnwire.TypeUpdateFulfillHTLC)
	p := w.payer.Pay(w.payee, 300_000)
	w.Run()
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	w.payee.Wire.Cut()
	w.mineUntil(300+2*w.window(), func() bool { return p.Answer != nil })
	w.agree(p, false)
}

func TestASmallPaymentIsReversedHoweverLongItsPayeeWasOff(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	// With no balance to sweep, nothing else keeps the close on record while the payee catches up.
	w.payee = w.Open(w.hub, rig.Capacity/10, 0, w.payee.Node)[0].Far
	p, _ := w.hold(300)
	w.unheard(p)
	w.payee.Stop()
	w.forceClose(w.payee.Far)
	w.Mine(2100)
	w.payee.Restart()
	w.Run()
	w.agree(p, false)
}

func TestAPayeeDoesNotClaimASmallPaymentAsItForgetsIt(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.payee = w.Open(w.hub, rig.Capacity/10, 0, w.payee.Node)[0].Far
	p, _ := w.hold(500)
	w.unheard(p)
	w.payee.Stop()
	w.forceClose(w.payee.Far)
	w.Mine(2100)
	w.payee.Broadcast = nil
	w.payee.Restart()
	w.Run()
	w.Mine(6)
	require.Equal(t, op.InvoiceReversed, invoiceOf(w.payee, p).Status)
	require.Empty(t, w.payee.Broadcast, "a reversed payment is not claimed")
}

func TestAPayerLearnsWhatBecameOfASmallPayment(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p, _ := w.hold(100)
	w.payer.Wire.Cut()
	p.Settle()
	w.forceClose(w.payer.Far)
	w.Mine(500 + 2*w.window())
	p.Fails(op.OutcomeUnknown)
	w.reconnect(w.payer)
	w.agree(p, true)
}

func TestAHeldPaymentThatACloseHasLostCannotBeSettled(t *testing.T) {
	t.Parallel()
	for _, amount := range []ln.Sat{300, 500} {
		t.Run(fmt.Sprint(amount, " sat"), func(t *testing.T) {
			t.Parallel()
			eachCloser(t, func(w *town, closer *rig.End) {
				small, _ := w.hold(amount)
				large, _ := w.hold(stake)
				w.payee.Wire.Cut()
				w.forceClose(closer)
				w.Mine(5)
				call := w.payee.Call(&op.SettleInvoice{Preimage: small.Preimage})
				large.Settle()
				w.Run()
				require.Equal(w.t, op.Conflict, rig.Answer[op.Error](w.World, call).Code)
				require.Equal(w.t, op.InvoiceCancelled, invoiceOf(w.payee, small).Status)
				w.Mine(delay + 10)
				require.NotNil(w.t, small.Failure())
				w.agree(large, true)
			})
		})
	}
}

// peekTime is long enough for a node to look into the mempool.
const peekTime = 16 * time.Second

func (w *town) outputOf(tx *wire.MsgTx, amount ln.Sat) wire.OutPoint {
	w.t.Helper()
	index := slices.IndexFunc(tx.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value) == amount })
	require.GreaterOrEqual(w.t, index, 0)
	return wire.OutPoint{Hash: tx.TxHash(), Index: uint32(index)}
}
