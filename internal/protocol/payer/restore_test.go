package payer_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/network/route"
)

// awaitEnd mines until the payment has ended, or is long past its expiry.
func (b *bill) awaitEnd(from *rig.Node) *op.Payment {
	for blocks := 0; blocks < 2400 && b.at(from).Status == op.PaymentPending; blocks += 20 {
		b.w.Mine(20)
		b.w.Advance(20 * time.Second)
	}
	return b.at(from)
}

// The payer's shard goes back to before the incoming HTLC, so only the routing peers' shards know of the payment.
func TestAnOverriddenShardCollectsForARelayThatItNeverSaw(t *testing.T) {
	t.Parallel()
	for _, blocks := range []int{0, 10} {
		t.Run(fmt.Sprint("paid after ", blocks, " blocks"), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{})
			disk, b := w.hub.Backup(), w.holdInvoice(large)
			b.paidBy(w.phone.Node)
			w.hub.OverrideOne(w.phone.Far.Shard(), disk)
			w.settle()
			w.pass(blocks)
			b.accept()
			w.Advance(time.Second)
			w.hub.Crash()
			w.settle()
			w.pass(10)
			require.Equal(t, op.InvoicePaid, b.status())
			w.succeeded(b.at(w.phone.Node), price.Fee(large))
		})
	}
}

func TestAnOverriddenShardCollectsForARelayWhoseChannelItHasLost(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	disk, old := w.hub.Backup(), w.phone
	w.Open(w.hub, 4*rig.Capacity, 4*rig.Half.Msat(), old.Node)
	rig.Ask[op.Channel](old.Node, &op.Close{Channel: old.Alias})
	w.pass(6)
	b := w.holdInvoice(large)
	b.paidBy(old.Node)
	w.hub.OverrideOne(old.Far.Shard(), disk)
	w.settle()
	w.pass(4)
	b.accept()
	w.settle()
	w.pass(10)
	require.Equal(t, op.InvoicePaid, b.status())
	w.succeeded(b.at(old.Node), price.Fee(large))
}

// settledUnheard has a relay's parts settled while the phone is away. It returns backups from before and after the phone's HTLC.
func (w *network) settledUnheard() (b *bill, before, after rig.Disk) {
	before, b = w.hub.Backup(), w.holdInvoice(large)
	b.paidBy(w.phone.Node)
	after = w.hub.Backup()
	w.phone.Wire.Cut()
	b.accept()
	w.Advance(time.Minute)
	require.Equal(w.t, op.InvoicePaid, b.status())
	return b, before, after
}

func TestAnOverriddenShardCollectsForPartsThatItsLostStateSettled(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	for range 2*feed.PruneBatch/20 + 1 { // The preimages of these are repeated first.
		for range 20 {
			w.invoice(w.payee, 1000).begin(w.phone.Node)
		}
		w.Advance(2 * time.Second)
	}
	require.Greater(t, len(rig.Sent[*lnwire.UpdateFulfillHTLC](w.phone.Far.Out)), 2*feed.PruneBatch)
	b, disk, _ := w.settledUnheard()
	w.hub.OverrideOne(w.phone.Far.Shard(), disk)
	w.settle()
	w.pass(10)
	w.succeeded(b.at(w.phone.Node), price.Fee(large))
	w.books(w.hub)
}

func TestASplicedRoutingPeerRepeatsThePreimagesThatARestoredHubHasLost(t *testing.T) {
	t.Parallel()
	for name, backupHasHTLC := range map[string]bool{"in the backup": true, "younger": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
			b, disk, after := w.settledUnheard()
			if backupHasHTLC {
				disk = after
			}
			w.hub.RollBack(disk)
			w.hub.Recover()
			w.settle()
			w.pass(10)
			require.Equal(t, op.PaymentSucceeded, b.awaitEnd(w.phone.Node).Status)
		})
	}
}

func TestARoutingPeersReceiptCollectsNothingFromASecondPayer(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
	second := w.Node("second", rig.Options{})
	w.Fund([]*rig.Node{second}, rig.Coin, rig.Coin)
	w.Open(w.hub, rig.Capacity, rig.Half.Msat(), second)
	old, b := w.hub.Backup(), w.invoice(w.payee, 100_000_000)
	b.isPaidBy(w.phone.Node)
	for _, last := range w.last {
		last.Far.Out.Hold()
	}
	require.Equal(t, op.PaymentPending, b.paidBy(second).Status)
	w.hub.RollBack(old)
	w.hub.Recover()
	w.settle()
	w.pass(10)
	require.Equal(t, op.PaymentFailed, b.awaitEnd(second).Status)
}

func TestAFailedAttemptInTheBackupIsNotTakenForTheOneThatPaid(t *testing.T) {
	t.Parallel()
	for name, own := range map[string]bool{"a relay": false, "the hub's own": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{hub: rig.Options{Alone: true}, windowed: true})
			first, leave := w.hub, func() {}
			if !own {
				first = w.Node("first", rig.Options{})
				w.Fund([]*rig.Node{first}, rig.Coin, rig.Coin)
				leave = w.Open(w.hub, rig.Capacity, rig.Half.Msat(), first)[0].Wire.Cut
			}
			b := w.holdInvoice(100_000_000)
			for _, last := range w.last {
				last.Wire.Cut()
			}
			for _, e := range w.out {
				e.Far.Out.Hold()
			}
			require.Equal(t, op.PaymentPending, b.paidBy(first).Status)
			old := w.hub.Backup()
			leave()
			for _, e := range w.out {
				e.Far.Out.Release()
			}
			w.Advance(3 * time.Minute)
			for _, last := range w.last {
				last.Wire.Connect()
			}
			w.Advance(10 * time.Minute)
			require.Equal(t, op.PaymentPending, b.paidBy(w.phone.Node).Status)
			w.phone.Wire.Cut()
			b.accept()
			w.Advance(time.Minute)
			require.Equal(t, op.InvoicePaid, b.status())

			w.hub.RollBack(old)
			w.hub.Recover()
			w.settle()
			w.pass(10)
			require.Equal(t, op.PaymentSucceeded, b.awaitEnd(w.phone.Node).Status)
			require.NotEqual(t, op.PaymentSucceeded, b.at(first).Status)
		})
	}
}

func TestOpenBugRelay1ARestoredHubCollectsForPartsThatALostStateSettled(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}})
	b, _, disk := w.settledUnheard()
	w.hub.RollBack(disk)
	w.hub.Recover()
	w.settle()
	p := b.awaitEnd(w.phone.Node)
	require.NotEqual(t, op.PaymentPending, p.Status)
	openbugs.Expect(t, "relay-1", p.Status == op.PaymentSucceeded, "the hub collects from the payer", p.Failure)
}

func TestThePartsOfALostRelayAreBookedOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	disk, b := w.hub.Backup(), w.holdInvoice(large)
	b.paidBy(w.phone.Node)
	w.hub.OverrideOne(w.phone.Far.Shard(), disk)
	w.settle()
	b.accept()
	w.pass(10)
	w.succeeded(b.at(w.phone.Node), price.Fee(large))
	sums := w.books(w.hub)

	w.hub.OverrideOne(w.phone.Far.Shard(), w.hub.Backup()) // The other shards repeat the preimages.
	w.settle()
	require.Equal(t, sums[ledger.Loss], w.books(w.hub)[ledger.Loss])
}

// The override loses only the phone's last revocation, so the channel goes on, and the relay is made again after its parts were paid.
func TestARelayThatIsMadeAgainIsBookedOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.holdInvoice(large)
	w.phone.Out.HoldAt(lnwire.TypeRevokeAndAck)
	b.begin(w.phone.Node)
	w.Advance(100 * time.Millisecond)
	disk := w.hub.Backup()
	w.phone.Out.Release()
	w.Advance(2 * time.Second)
	w.phone.Wire.Cut()
	b.accept()
	w.Advance(time.Minute)
	require.Equal(t, op.InvoicePaid, b.status())

	w.hub.OverrideOne(w.phone.Far.Shard(), disk)
	w.Advance(time.Minute)
	w.books(w.hub)
	w.settle()
	w.succeeded(b.at(w.phone.Node), price.Fee(large))
	sums := w.books(w.hub)
	require.Zero(t, sums[ledger.Loss]+sums[ledger.Gain])
	require.Equal(t, w.held()-w.began, sums[ledger.Forwarding])
}

// On real machines every group that lost its quorum is overridden, even if it has lost nothing.
func TestAForwardIsRepeatedWhenManyShardsAreOverriddenAtOnce(t *testing.T) {
	t.Parallel()
	for router := range 2 {
		w := newNetwork(t, setup{})
		out, old := w.out[router], w.hub.Backup()
		b := w.bill(out.Far.Node, small, true)
		b.Hints = [][]ln.Hop{{out.Far.Hint()}}
		b.paidBy(w.phone.Node)
		w.Advance(time.Minute)
		disk, lost := w.hub.Backup(), slices.Index(w.hub.Groups, out.Shard())
		disk[lost] = old[lost]
		w.hub.Override(disk)
		w.settle()
		b.accept()
		w.pass(10)
		w.succeeded(b.at(w.phone.Node), rig.Policy.Fee(small))
	}
}

func TestASecondOverrideLeavesAnUnknownPaymentUnknown(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.holdInvoice(small)
	w.out[0].Wire.Cut()
	w.out[1].Wire.Cut()
	require.Equal(t, op.PaymentPending, b.paidBy(w.hub).Status)
	disk := w.hub.Backup()
	w.settle()
	b.accept()
	w.settle()
	require.Equal(t, op.InvoicePaid, b.status())

	w.hub.Override(disk)
	w.settle()
	require.Equal(t, op.PaymentUnknown, b.awaitEnd(w.hub).Status)

	w.Mine(2100) // The hub forgets the closed channel.
	w.settle()
	w.hub.Override(w.hub.Backup())
	w.settle()
	require.Equal(t, op.PaymentUnknown, b.at(w.hub).Status)
}

// One part is too small to be decided on chain. The other was waiting for a ping when the hub crashed, and is refused last.
func TestALateRefusalDoesNotHideAPartWhoseOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Alone: true}})
	w.routes.edit = func(q *route.Query, _ []route.Path) []route.Path {
		second := []ln.Hop{{Node: w.last[1].ID, Channel: w.last[1].Alias, Policy: rig.Policy}}
		return []route.Path{w.via(100_000, rig.Policy), {Amount: q.Amount - 100_000, Hops: second}}
	}
	w.out[1].Wire.Suspend()
	w.Advance(5 * time.Second)
	b := w.invoice(w.payee, small)
	b.begin(w.hub)
	w.Advance(500 * time.Millisecond)
	require.Len(t, w.offered(), 1)

	w.hub.Crash()
	w.out[0].Far.Call(&op.Close{Channel: w.out[0].Far.Alias, Force: true})
	w.Run()
	w.pass(10)
	w.settle()
	require.Equal(t, op.PaymentUnknown, b.at(w.hub).Status)
}
