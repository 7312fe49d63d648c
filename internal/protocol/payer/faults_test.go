package payer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// agree checks that payer and payee say the same, and that the hub has its fee if they say paid.
func (w *network) agree(b *bill) (paid bool) {
	w.t.Helper()
	gain, p := w.earned(), b.at(w.phone.Node)
	if b.status() == op.InvoicePaid {
		w.succeeded(p, price.Fee(b.Amount))
		require.GreaterOrEqual(w.t, gain, rig.Policy.Fee(b.Amount))
		return true
	}
	require.Equal(w.t, op.PaymentFailed, p.Status)
	require.Zero(w.t, gain)
	return false
}

// Electrum failed a payer after a restart while parts were open, and eclair stopped passing preimages on.
func TestARelayGoesOnThroughAFailoverAtEveryRecord(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*network){
		"the payer's shard":      func(w *network) { w.hub.Failover(w.phone.Far.Shard()) },
		"a routing peer's shard": func(w *network) { w.hub.Failover(w.out[0].Shard()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 30, func(t *testing.T, n int) bool {
				w := newNetwork(t, setup{})
				w.Burst = true
				b, begun := w.invoice(w.payee, large), false
				b.begin(w.phone.Node)
				struck := w.AtTurn(n, func() {
					begun = len(w.phone.Far.Shard().Keys(keyspace.Relays)) > 0
					fault(w)
				})
				w.Run()
				w.BeforeTurn = nil
				require.True(t, w.agree(b) || !begun, "a relay that was stored is carried through")
				return *struck
			})
		})
	}
}

func TestALoneHubEndsItsRelaysAfterACrashAtEveryRecord(t *testing.T) {
	t.Parallel()
	rig.Sweep(t, 30, func(t *testing.T, n int) bool {
		w := newNetwork(t, setup{hub: rig.Options{Alone: true}})
		w.Burst = true
		b := w.invoice(w.payee, large)
		b.begin(w.phone.Node)
		struck := w.AtTurn(n, w.hub.Crash)
		w.Run()
		w.BeforeTurn = nil
		w.agree(b)
		return *struck
	})
}

func TestAPaymentGoesOnWhenTheAppIsClosed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{phone: rig.Options{Alone: true}})
	w.out[0].Wire.Cut()
	w.out[1].Wire.Cut()
	b := w.invoice(w.payee, large)
	b.paidBy(w.phone.Node)
	w.phone.Stop()
	w.phone.Wire.Cut()
	w.out[0].Wire.Connect()
	w.out[1].Wire.Connect()
	w.Advance(time.Minute)
	require.Equal(t, op.InvoicePaid, b.status())
	require.True(t, w.agree(b))
}

// The payer's shard goes back to each of its records in turn, while the routing peers hold the parts that it sent later.
func TestAnOverriddenShardWaitsForPartsThatItHasForgotten(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"paid before", "paid after", "cancelled before", "cancelled after"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 3, func(t *testing.T, n int) bool {
				w := newNetwork(t, setup{})
				b := w.holdInvoice(large)
				w.phone.Out.HoldAt(lnwire.TypeRevokeAndAck)
				b.paidBy(w.phone.Node)
				disk := w.hub.Backup()
				w.AtTurn(n, func() { disk = w.hub.Backup() })
				w.phone.Out.Release()
				w.Advance(2 * time.Second)
				require.Equal(t, op.InvoiceHeld, b.status())
				parts := len(w.offered())

				w.phone.Wire.Cut()
				end := func(when string) {
					switch ending {
					case "paid " + when:
						b.accept()
					case "cancelled " + when:
						b.cancel()
					}
					w.Advance(10 * time.Second)
				}
				end("before")
				w.hub.OverrideOne(w.phone.Far.Shard(), disk)
				w.settle()
				end("after")
				require.Equal(t, ending[:4] == "paid", w.agree(b))
				require.Len(t, w.offered(), parts, "no part starts after an override")
				return n < 8
			})
		})
	}
}

// The whole hub goes back to before it sent any part. Only the chain can then show that they were paid.
func TestARestoredHubCollectsForPartsThatOnlyALostStateSent(t *testing.T) {
	t.Parallel()
	for _, alone := range []bool{false, true} {
		w := newNetwork(t, setup{hub: rig.Options{Alone: alone}})
		b := w.holdInvoice(large)
		w.phone.Out.HoldAt(lnwire.TypeRevokeAndAck)
		b.paidBy(w.phone.Node)
		disk := w.hub.Backup()
		w.phone.Out.Release()
		w.Advance(2 * time.Second)
		w.hub.Override(disk)
		w.settle()
		w.pass(10)
		require.Equal(t, op.PaymentPending, b.at(w.phone.Node).Status)
		b.accept()
		w.pass(10)
		require.Equal(t, op.InvoicePaid, b.status())
		w.succeeded(b.at(w.phone.Node), price.Fee(large))
	}
}

func TestAnOverrideThatLosesAnOfferDoesNotStrandItsRelay(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	disk := w.hub.Backup()
	w.out[0].Out.Hold()
	b := w.invoice(w.payee, large)
	b.paidBy(w.phone.Node)
	w.Advance(3 * time.Second)
	w.hub.OverrideOne(w.out[0].Shard(), disk)
	require.False(t, w.agree(b))
}

// lnd once failed a settled HTLC back after a close and a restart.
func TestOnePartSettlesOnChainWhileAnotherFails(t *testing.T) {
	t.Parallel()
	for _, windowed := range []bool{false, true} {
		for _, relayed := range []bool{false, true} {
			t.Run(fmt.Sprint("windowed ", windowed, " relayed ", relayed), func(t *testing.T) {
				t.Parallel()
				w := newNetwork(t, setup{windowed: windowed})
				b, from := w.holdInvoice(large), w.hub
				if relayed {
					from = w.phone.Node
				}
				b.paidBy(from)
				w.out[0].Wire.Cut()
				w.out[1].Wire.Cut()
				b.accept()
				w.Advance(time.Second)
				w.last[1].Stop() // It never claims its part.
				w.out[0].Far.Call(&op.Close{Channel: w.out[0].Far.Alias, Force: true})
				w.pass(4)
				require.Equal(t, op.PaymentSucceeded, b.at(from).Status)

				w.hub.Crash()
				w.phone.Wire.Connect()
				w.pass(520)
				require.Empty(t, rig.Sent[*lnwire.UpdateFailHTLC](w.phone.Far.Out))
				var paid ln.Msat
				for _, add := range rig.Sent[*lnwire.UpdateAddHTLC](w.out[0].Out) {
					paid += add.Amount
				}
				if sums := w.books(w.hub); relayed {
					require.Equal(t, large+price.Fee(large)-paid, sums[ledger.Forwarding]+sums[ledger.Gain])
					require.LessOrEqual(t, sums[ledger.Forwarding], price.Fee(large))
				} else {
					require.Equal(t, -paid, sums[ledger.Payment]+sums[ledger.Gain])
				}
			})
		}
	}
}

func TestNoPartStartsOnceThePayersChannelHasClosed(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.out[0].Wire.Cut()
	w.out[1].Wire.Cut()
	w.invoice(w.payee, small).paidBy(w.phone.Node)
	w.phone.Call(&op.Close{Channel: w.phone.Alias, Force: true})
	w.Run()
	w.Mine(1)
	w.settle()
	require.Empty(t, w.offered())
}

func TestPreimagesOfPartsAreKeptUntilTheirPaymentExpires(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	w.succeeded(w.invoice(w.payee, large).paidBy(w.phone.Node), price.Fee(large))
	w.settle()
	w.Mine(660)
	require.NotEmpty(t, w.out[0].Shard().Keys(keyspace.PaidParts))
	w.Mine(5)
	require.Empty(t, w.out[0].Shard().Keys(keyspace.PaidParts))
}
