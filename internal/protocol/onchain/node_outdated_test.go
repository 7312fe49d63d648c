package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/lab/rig"
)

var restores = map[string]func(*rig.Node, rig.Disk){"copy": (*rig.Node).RestoreCopy, "snapshot": (*rig.Node).Restore}

// retriedAfterACopy returns a payment that has succeeded, and a disk of its payer's on which it had failed.
func (w *town) retriedAfterACopy() (*rig.Payment, rig.Disk) {
	w.payee.Wire.Cut()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Fails(op.PeerOffline)
	disk := w.payer.Backup()
	w.Heal()
	require.Equal(w.t, op.PaymentSucceeded, w.repeat(w.payer, p).Status)
	return p, disk
}

func TestAFailedPaymentThatALostStateMayHaveRepeatedIsUnknown(t *testing.T) {
	t.Parallel()
	proofs := map[string]func(w *town, restore func()){
		"the peer's numbers": func(w *town, restore func()) {
			restore()
			w.Heal()
		},
		"the peer's numbers, after another start": func(w *town, restore func()) {
			restore()
			w.Advance(time.Minute)
			w.payer.Crash()
			w.Heal()
		},
		"the peer's close": func(w *town, restore func()) {
			restore()
			w.forceClose(w.payer.Far)
			w.Mine(1)
		},
		"a cooperative close": func(w *town, restore func()) {
			w.payer.Call(&op.Close{Channel: w.payer.Alias})
			w.Run()
			restore()
			w.Mine(1)
		},
	}
	for proof, play := range proofs {
		for how, restore := range restores {
			t.Run(proof+", on a "+how, func(t *testing.T) {
				t.Parallel()
				w := newPhoneTown(t)
				p, disk := w.retriedAfterACopy()
				play(w, func() { restore(w.payer.Node, disk) })
				require.Equal(t, op.PaymentUnknown, w.status(w.payer, p))
				require.Equal(t, 1, w.repeat(w.payer, p).Attempts, "it is not paid again")
				w.Mine(6)
				w.exported(w.payer)
			})
		}
	}
}

func (w *town) invoice(e *rig.End, n int, life time.Duration) ln.Hash {
	preimage := ln.Preimage{byte(n), byte(n >> 8), 1}
	return rig.Ask[op.Invoice](e.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Amount: 1000, Expires: w.Now().Add(life)}).Hash
}

func TestAnOpenInvoiceThatALostStateMayHaveBeenPaidIsUnknown(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	want := map[ln.Hash]op.InvoiceStatus{w.invoice(w.payee, 0, time.Second): op.InvoiceExpired}
	want[w.invoice(w.payee, 1, time.Minute)] = op.InvoiceUnknown
	for n := range 2*feed.PruneBatch + 1 {
		want[w.invoice(w.payee, 10+n, time.Hour)] = op.InvoiceUnknown
	}
	w.Advance(2 * time.Second)
	disk := w.payee.Backup()
	w.payer.Pay(w.payee, 1000).Succeeds()
	w.Advance(2 * time.Minute)
	w.payee.Restore(disk)
	w.Advance(time.Second)
	want[w.invoice(w.payee, 2, time.Hour)] = op.InvoiceOpen
	w.Heal()
	w.payee.Recover()
	want[w.invoice(w.payee, 3, time.Hour)] = op.InvoiceOpen
	w.Advance(time.Second)
	w.payee.Crash()
	w.Heal()
	w.Mine(1)
	for hash, status := range want {
		require.Equal(t, status, rig.Ask[op.Invoice](w.payee.Node, &op.GetInvoice{Hash: hash}).Status)
	}
}

func TestAnInvoiceThatExpiredInARunBeforeTheProofIsUnknown(t *testing.T) {
	t.Parallel()
	for how, restore := range restores {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			w := newPhoneTown(t)
			status := func(hash ln.Hash) op.InvoiceStatus {
				return rig.Ask[op.Invoice](w.payee.Node, &op.GetInvoice{Hash: hash}).Status
			}
			ancient := w.invoice(w.payee, 0, time.Minute)
			w.Advance(time.Second)
			w.payee.Crash()
			w.Heal()
			w.Advance(2 * time.Minute)
			open, disk := w.invoice(w.payee, 1, time.Hour), w.payee.Backup()
			w.payer.Pay(w.payee, 1000).Succeeds()
			w.Advance(time.Second)
			restore(w.payee.Node, disk)
			w.Advance(time.Second)
			later := w.invoice(w.payee, 2, time.Hour)
			w.Advance(2 * time.Hour)
			require.Equal(t, op.InvoiceExpired, status(open))
			w.payee.Crash()
			w.Heal()
			require.Equal(t, op.InvoiceUnknown, status(open))
			require.Equal(t, op.InvoiceExpired, status(later))
			if how == "copy" { // a snapshot does not say which start was its first
				require.Equal(t, op.InvoiceExpired, status(ancient))
			}
		})
	}
}

func TestARestartAndACloseLeaveAFailedPaymentFailed(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payee.Wire.Cut()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Fails(op.PeerOffline)
	w.payer.RestoreCopy(w.payer.Backup())
	w.Heal()
	w.payer.Call(&op.Close{Channel: w.payer.Alias})
	w.Run()
	w.Mine(6)
	require.Equal(t, op.ChannelClosed, w.payer.View().Status)
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
}

func TestOneChannelsProofOfASnapshotIsASignForTheOthers(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	other := w.Node("other", rig.Options{})
	w.Fund([]*rig.Node{other}, 2*rig.Capacity)
	second := w.Open(other, rig.Capacity, 0, w.payee.Node)[0]
	p, expiry := w.claimUnheard(stake)
	funding, old := w.payee.View().Funding, w.payee.Backup()
	w.Heal()
	p.Succeeds()
	second.Pay(second.Far, 1000).Succeeds()
	w.Mine(int(expiry - 17 - w.height()))
	w.payee.Restore(old)
	second.Wire.Connect()
	for block := range 10 {
		w.Advance(10 * time.Minute)
		w.Mine(1)
		if block == 4 {
			w.payee.Crash()
		}
	}
	require.Empty(t, published(w.payee.Node, funding))
}

func TestAFinalFailureThatALostStateMayHavePaidUnderAnotherKeyIsUnknown(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p := w.payer.Hold(w.payee, 1000)
	w.Run()
	p.Cancel()
	require.False(t, p.Failure().Code.Retryable())
	disk := w.payer.Backup()
	w.payer.Pay(w.payee, 1000).Succeeds()
	w.payer.Restore(disk)
	w.Heal()
	require.Equal(t, op.PaymentUnknown, w.status(w.payer, p))
}

func TestAYoungerChannelProvesTheDiskOld(t *testing.T) {
	t.Parallel()
	for name, ownClose := range map[string]bool{"its peer closes it": false, "the lost state had closed it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPhoneTown(t)
			hash, old := w.invoice(w.payee, 0, 24*time.Hour), w.payee.Backup()
			young := w.Open(w.payee.Node, rig.Capacity/2, 0, w.hub)[0]
			if ownClose {
				w.closeUnheard(young)
			}
			w.payee.Restore(old)
			w.Heal()
			w.Mine(2)
			require.Len(t, recovered(w.payee.Node), 1)
			require.Equal(t, op.InvoiceUnknown, rig.Ask[op.Invoice](w.payee.Node, &op.GetInvoice{Hash: hash}).Status)
		})
	}
}
