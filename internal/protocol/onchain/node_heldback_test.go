package onchain_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func (w *town) paysPayee(amount ln.Sat) *rig.Payment {
	p := w.payee.Far.Pay(w.payee, amount.Msat())
	p.Succeeds()
	w.Advance(3 * time.Second)
	return p
}

// holdBack has the hub keep a close of the payee's channel to itself, and go back with the payee to before it.
func (w *town) holdBack(restore func(*rig.Node, rig.Disk), sign func()) *wire.MsgTx {
	funding, hub, phone := w.payee.View().Funding, w.hub.Backup(), w.payee.Backup()
	w.hub.Mute, w.payee.Mute = true, true
	sign()
	signed := published(w.hub, funding)
	require.NotEmpty(w.t, signed)
	w.hub.Restore(hub)
	restore(w.payee.Node, phone)
	w.payee.Mute = false
	w.Heal()
	return signed[0]
}

// holdBackClose is holdBack for a cooperative close. before, if set, happens in the state that is lost.
func (w *town) holdBackClose(restore func(*rig.Node, rig.Disk), before func()) *wire.MsgTx {
	return w.holdBack(restore, func() {
		if before != nil {
			before()
		}
		w.closeByAgreement()
	})
}

func (w *town) closeByAgreement() {
	w.payee.Call(&op.Close{Channel: w.payee.Alias})
	w.Run()
}

func (w *town) publish(tx *wire.MsgTx) {
	w.force(tx)
	w.Mine(9)
}

func TestInvoicesThatAHeldBackCloseLacksAreReversed(t *testing.T) {
	t.Parallel()
	cases := map[string]func(w *town, restore func(*rig.Node, rig.Disk)) (held *wire.MsgTx, then func()){
		"a cooperative close": func(w *town, restore func(*rig.Node, rig.Disk)) (*wire.MsgTx, func()) {
			return w.holdBackClose(restore, nil), func() {}
		},
		"one after a payment of the lost state's": func(w *town, restore func(*rig.Node, rig.Disk)) (*wire.MsgTx, func()) {
			return w.holdBackClose(restore, func() { w.payee.Pay(w.payee.Far, 5_000_000).Succeeds() }), func() {}
		},
		"one that beats a second": func(w *town, restore func(*rig.Node, rig.Disk)) (*wire.MsgTx, func()) {
			return w.holdBackClose(restore, nil), w.closeByAgreement
		},
		"a newer commitment": func(w *town, restore func(*rig.Node, rig.Disk)) (*wire.MsgTx, func()) {
			return w.holdBack(restore, func() {
				for range 5 {
					w.payee.Pay(w.payee.Far, 1000).Succeeds()
					w.Advance(3 * time.Second)
				}
				w.forceClose(w.payee.Far)
			}), func() {}
		},
	}
	for name, cheat := range cases {
		for how, restore := range restores {
			t.Run(name+", on a "+how, func(t *testing.T) {
				t.Parallel()
				w := newPhoneTown(t)
				w.payee.Crash()
				w.Heal()
				backed := w.paysPayee(stake / 4)
				held, then := cheat(w, restore)
				lost := []*rig.Payment{w.paysPayee(stake / 2), w.paysPayee(10)}
				then()
				w.force(held)
				require.Contains(t, w.payee.View().Alarm, "that were ours to claim")
				w.payee.Crash()
				w.Mine(9)
				w.payee.Crash()
				w.Mine(1)
				require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, backed).Status)
				for _, p := range lost {
					invoice := invoiceOf(w.payee, p)
					require.Equal(t, op.InvoiceReversed, invoice.Status)
					require.Equal(t, invoice.Received, invoice.Reversed)
				}
				require.Equal(t, -(stake/2 + 10).Msat(), w.exported(w.payee)[ledger.Loss])
			})
		}
	}
}

func TestACopyKnowsWhatAHeldBackCloseLacksAfterARestart(t *testing.T) {
	t.Parallel()
	for name, spent := range map[string]bool{"the close pays the copy's balance": false, "it pays another": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPhoneTown(t)
			backed := w.paysPayee(stake / 4)
			held := w.holdBackClose((*rig.Node).RestoreCopy, func() {
				if spent {
					w.payee.Pay(w.payee.Far, 5_000_000).Succeeds()
				}
			})
			earlier := w.paysPayee(stake / 2)
			w.payee.Crash()
			w.Heal()
			latest := w.paysPayee(stake / 8)
			w.publish(held)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, backed).Status)
			require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, earlier).Status)
			require.Equal(t, op.InvoiceReversed, invoiceOf(w.payee, latest).Status)
			w.exported(w.payee)
		})
	}
}

func TestASnapshotDoubtsWhatCameSinceTheStartWhoseBalanceAHeldBackClosePays(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	restart := func() {
		w.payee.Crash()
		w.Heal()
	}
	backed := w.paysPayee(stake / 4)
	restart()
	w.payee.Pay(w.payee.Far, 5_000_000).Succeeds()
	w.Advance(3 * time.Second)
	held := w.holdBackClose((*rig.Node).Restore, nil)
	var lost []*rig.Payment
	for range 3 {
		lost = append(lost, w.paysPayee(stake/8))
		restart()
	}
	w.publish(held)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, backed).Status)
	for _, p := range lost {
		require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, p).Status)
	}
}

func TestAnHonestCloseLeavesAMovedPhonesInvoicesPaid(t *testing.T) {
	t.Parallel()
	cases := map[string]func(w *town){
		"it is on record": (*town).closeByAgreement,
		"a snapshot lacks it": func(w *town) {
			disk := w.payee.Backup()
			w.closeByAgreement()
			w.payee.Restore(disk)
		},
		"a copy lacks it and a payment": func(w *town) {
			disk := w.payee.Backup()
			w.payee.Pay(w.payee.Far, 5_000_000).Succeeds()
			w.closeByAgreement()
			w.payee.RestoreCopy(disk)
		},
		"a snapshot lacks the peer's commitment": func(w *town) {
			disk := w.payee.Backup()
			w.payee.Pay(w.payee.Far, 5_000_000).Succeeds()
			w.payee.Restore(disk)
			w.Heal()
		},
	}
	for name, end := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newPhoneTown(t)
			w.payee.RestoreCopy(w.payee.Backup())
			w.Heal()
			p := w.paysPayee(stake)
			end(w)
			w.Mine(10)
			require.Equal(t, op.ChannelClosed, w.payee.View().Status)
			require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
			require.Zero(t, w.exported(w.payee)[ledger.Loss])
		})
	}
}

func TestAnInvoiceWhoseMoneyALostStateHasSpentIsNotReversed(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payee.RestoreCopy(w.payee.Backup())
	w.Heal()
	p := w.paysPayee(stake)
	disk := w.payee.Backup()
	w.payee.Pay(w.payee.Far, stake.Msat()).Succeeds()
	w.closeByAgreement()
	w.payee.Restore(disk)
	w.Mine(10)
	require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, p).Status)
	require.Zero(t, w.exported(w.payee)[ledger.Loss])
}

func TestWhatCameBeforeASuspensionIsNotReversed(t *testing.T) {
	t.Parallel()
	for name, paidAgain := range map[string]bool{"it wakes to the close": false, "it is paid again first": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWatchfulTown(t)
			held := w.holdBackClose((*rig.Node).Restore, nil)
			before := w.paysPayee(stake / 2) // for all it knows, a snapshot of its memory was taken after this
			suspend(w.payee)
			w.Advance(time.Hour)
			w.payee.Wake()
			var after *rig.Payment
			if paidAgain {
				w.reconnect(w.payee)
				after = w.paysPayee(stake / 4)
			}
			w.publish(held)
			require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, before).Status)
			if paidAgain {
				require.Equal(t, op.InvoiceReversed, invoiceOf(w.payee, after).Status)
			}
		})
	}
}

func TestWhatCameAfterANapOnTheSameConnectionIsReversed(t *testing.T) {
	t.Parallel()
	w := newWatchfulTown(t)
	held := w.holdBackClose((*rig.Node).Restore, nil)
	before := w.paysPayee(stake / 2)
	suspend(w.payee)
	w.Advance(4 * time.Second)
	w.payee.Wake()
	w.payee.Wire.Resume()
	w.Advance(4 * time.Second)
	after := w.paysPayee(stake / 4)
	w.publish(held)
	require.Equal(t, op.InvoiceUnknown, invoiceOf(w.payee, before).Status)
	require.Equal(t, op.InvoiceReversed, invoiceOf(w.payee, after).Status)
	require.Equal(t, -(stake / 4).Msat(), w.exported(w.payee)[ledger.Loss])
}

func TestAHeldBackCloseThatAReorgUndoesReversesNothing(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	held := w.holdBackClose((*rig.Node).RestoreCopy, nil)
	p := w.paysPayee(stake)
	funding := w.payee.View().Funding
	w.forceClose(w.payee.Far)
	signed := published(w.hub, funding)
	w.force(held)
	require.NoError(t, w.Chain.Reorg(w.Now(), 1, signed[len(signed)-1]))
	w.Mine(10)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	require.Zero(t, w.exported(w.payee)[ledger.Loss])
}
