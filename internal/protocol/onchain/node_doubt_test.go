package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func (w *town) status(from *rig.End, p *rig.Payment) op.PaymentStatus {
	hash := p.Preimage.Hash()
	call := from.ShardOf(hash[:]).Call(&op.GetPayment{Hash: hash})
	w.Run()
	return rig.Answer[op.Payment](w.World, call).Status
}

// unsigned are the places where a hub may have a forward that it has not signed. Each returns what lets it go on.
var unsigned = map[string]func(w *town) (release func()){
	"behind another": func(w *town) func() {
		w.payee.Far.Out.Hold()
		w.payee.Far.Pay(w.payee, 1000)
		return w.payee.Far.Out.Release
	},
	"parked": func(w *town) func() {
		w.payee.Wire.Cut()
		return w.payee.Wire.Connect
	},
	"in the mail": func(w *town) func() {
		require.NotSame(w.t, w.payer.Far.Shard(), w.payee.Far.Shard())
		w.hub.Mail.Drop = func(_, _ group.Index, _ any) bool { return true }
		return func() { w.hub.Mail.Drop = nil }
	},
}

// copiedMidway copies a hub that has a held payment in such a place.
func copiedMidway(t *testing.T, hub rig.Options, place string) (w *town, p *rig.Payment, old rig.Disk, release func()) {
	hub.HoldFor = 20 * time.Second
	w = newTownWith(t, hub, rig.Options{})
	release = unsigned[place](w)
	w.Run()
	p = w.payer.Hold(w.payee, stake.Msat())
	w.Run()
	return w, p, w.hub.Backup(), release
}

func TestARestoredHubRefundsNoForwardThatItMayHaveSigned(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		alone   bool
		down    time.Duration
		restore func(*rig.Node, rig.Disk)
	}{
		"a copy":      {true, 0, (*rig.Node).RestoreCopy},
		"a snapshot":  {true, 2 * time.Minute, (*rig.Node).Restore},
		"an override": {false, 0, (*rig.Node).Override},
	} {
		for place := range unsigned {
			t.Run(name+", "+place, func(t *testing.T) {
				t.Parallel()
				w, p, old, release := copiedMidway(t, rig.Options{Alone: c.alone}, place)
				release()
				w.Advance(3*time.Second + c.down)
				require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)
				c.restore(w.hub, old)
				w.payer.Wire.Connect()
				w.Advance(time.Minute)
				w.hub.Crash()
				w.Heal()
				w.Mine(5)
				require.Equal(t, op.PaymentPending, w.status(w.payer, p))
				p.Settle()
				w.balance(gains{payer: -stake, payee: stake})
				p.Succeeds()
			})
		}
	}
}

func TestADoubtedForwardEndsOnACurrentDisk(t *testing.T) {
	t.Parallel()
	for place := range unsigned {
		restarted := func(t *testing.T) (*town, *rig.Payment) {
			w, p, disk, _ := copiedMidway(t, rig.Options{Alone: true}, place)
			w.hub.RestoreCopy(disk)
			w.hub.Mail.Drop = nil
			w.payer.Wire.Connect()
			w.Advance(2 * hearing)
			return w, p
		}
		t.Run(place+", as soon as its payee is back", func(t *testing.T) {
			w, p := restarted(t)
			w.Heal()
			p.Fails(op.PeerOffline)
			w.payee.Agree(0)
		})
		t.Run(place+", and in time if it is not", func(t *testing.T) {
			w, p := restarted(t)
			w.Mine(int(rig.Last[*lnwire.UpdateAddHTLC](w.payer.Out).Expiry) - 50 - int(w.height()))
			require.NotNil(t, p.Failure())
			w.payer.Agree(0)
		})
	}
}

func TestARestoredHubOffersNoForwardThatItMayHaveRefunded(t *testing.T) {
	t.Parallel()
	for place := range unsigned {
		t.Run(place, func(t *testing.T) {
			w, p, old, _ := copiedMidway(t, rig.Options{Alone: true}, place)
			w.payee.Wire.Cut()
			w.hub.Mail.Drop = nil
			w.Advance(time.Minute)
			p.Fails(op.PeerOffline)
			w.hub.RestoreCopy(old)
			w.payee.Far.Out.Release()
			w.payee.Wire.Connect()
			w.Advance(5 * time.Second)
			require.Equal(t, op.InvoiceOpen, invoiceOf(w.payee, p).Status)
		})
	}
}

func TestAParkedForwardEndsAfterAQuickRestartWhenItsPayeeIsBack(t *testing.T) {
	t.Parallel()
	w, p, _, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.hub.Crash()
	w.payer.Wire.Connect()
	before := len(rig.Events[op.Wake](w.hub))
	w.Advance(20 * time.Second)
	require.Greater(t, len(rig.Events[op.Wake](w.hub)), before)
	w.payee.Wire.Connect()
	p.Fails(op.PeerOffline)
	w.payer.Agree(0)
	w.payee.Agree(0)
}

func TestAParkedForwardEndsAfterAQuickRestartThoughItsPayeeStaysAway(t *testing.T) {
	t.Parallel()
	w, p, _, _ := copiedMidway(t, rig.Options{Alone: true}, "parked")
	w.hub.Crash()
	w.payer.Wire.Connect()
	w.Advance(2 * hearing)
	expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](w.payer.Out).Expiry) - w.delta()
	w.Mine(int(expiry+11-w.height()) + w.window())
	require.Nil(t, p.Answer, "its payee could yet claim it")
	w.Mine(1)
	require.NotNil(t, p.Failure())
	w.payer.Agree(0)
}

func TestARestoredPayerCallsNoPaymentFailedThatItMayHaveMade(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		made bool
		want op.PaymentStatus
	}{"it was made": {true, op.PaymentUnknown}, "it was not": {false, op.PaymentFailed}} {
		t.Run(name, func(t *testing.T) {
			w := newPhoneTown(t)
			w.payer.Out.Hold()
			w.payer.Pay(w.payee, 1000)
			w.Run()
			p := w.payer.Pay(w.payee, stake.Msat())
			w.Run()
			old := w.payer.Backup()
			if c.made {
				w.payer.Out.Release()
				p.Succeeds()
			}
			w.payer.Restore(old)
			w.Advance(time.Minute)
			require.Equal(t, op.PaymentPending, w.status(w.payer, p))
			w.Heal()
			w.Mine(320 + 2*w.window())
			require.Equal(t, c.want, w.status(w.payer, p))
		})
	}
}

func TestAnOldDiskTakesNoPaymentOverItsUnminedCooperativeClose(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	hub, phone := w.hub.Backup(), w.payee.Backup()
	w.payee.Call(&op.Close{Channel: w.payee.Alias})
	w.Run()
	require.NotEmpty(t, w.Chain.Mempool())
	w.hub.Restore(hub) // it cheats
	w.payee.Restore(phone)
	w.Heal()
	require.NotNil(t, w.payee.Far.Pay(w.payee, stake.Msat()).Failure())
	w.Mine(10)
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
}

func TestARestartedPhoneRevokesNothingBeforeItHasSeenTheMempool(t *testing.T) {
	t.Parallel()
	for name, closed := range map[string]bool{"its commitment is there": true, "nothing is": false} {
		t.Run(name, func(t *testing.T) {
			w := newPhoneTown(t)
			old := w.payee.Backup()
			if closed {
				w.closeUnheard(w.payee)
			}
			w.payee.Unsync()
			w.payee.Restore(old)
			w.Heal()
			p := w.payee.Pay(w.payee.Far, stake.Msat())
			w.Run()
			require.Empty(t, rig.Sent[*lnwire.RevokeAndAck](w.payee.Out))
			w.payee.See()
			if closed {
				w.balance(gains{})
				require.NotNil(t, p.Failure())
			} else {
				p.Succeeds()
				w.payee.Agree(0)
			}
		})
	}
}

func TestAParkedForwardDoesNotHurryACloseThatBeganBeforeTheRestart(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	closing := w.Open(w.hub, rig.Capacity/4, 0, w.payee.Node)[0]
	w.payee.Wire.Cut()
	w.Chain.Hold(closing.View().Funding)
	w.forceClose(closing)
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(time.Second)
	require.Equal(t, op.PaymentPending, w.status(w.payer, p))

	w.hub.Crash()
	w.Chain.SetFeeRate(ln.SatPerVByte(20))
	w.Mine(230)
	for _, tx := range w.hub.Broadcast {
		record, _ := w.Chain.Lookup(tx.TxHash())
		require.Less(t, record.Fee, ln.Sat(20_000), "the close has no deadline")
	}
}

func TestAParkedForwardDoesNotHurryTheCloseOfItsPayeesOnlyChannel(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true, HoldFor: time.Minute}, rig.Options{})
	w.payee.Wire.Cut()
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(time.Second)
	w.Chain.Hold(w.payee.View().Funding)
	w.forceClose(w.payee.Far)
	require.Equal(t, op.PaymentPending, w.status(w.payer, p))
	w.hub.Crash()
	w.payer.Wire.Connect()
	w.Chain.SetFeeRate(ln.SatPerVByte(20))
	w.Mine(230)
	for _, tx := range w.hub.Broadcast {
		record, _ := w.Chain.Lookup(tx.TxHash())
		require.Less(t, record.Fee, ln.Sat(20_000), "the close has no deadline")
	}
}
