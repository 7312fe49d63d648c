package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// youngForward is held on a channel that is younger than a backup of the hub.
type youngForward struct {
	*town
	*rig.Payment
	carrier *rig.End
	old     rig.Disk
}

// eachYoungForward varies which channel the forward names, and whether its offer is still in the mail.
func eachYoungForward(t *testing.T, test func(*testing.T, youngForward)) {
	for _, strict := range []bool{true, false} {
		for _, age := range []time.Duration{time.Second, time.Minute} {
			t.Run(fmt.Sprint("names its channel: ", strict, ", age ", age), func(t *testing.T) {
				t.Parallel()
				w := newTown(t)
				for w.payee.Far.View().Spendable >= stake.Msat() {
					w.payee.Far.Pay(w.payee, stake.Msat()).Succeeds()
				}
				w.Advance(time.Minute)
				f, named := youngForward{town: w, old: w.hub.Backup()}, w.payee
				f.carrier = w.Open(w.hub, rig.Capacity/4, 0, w.payee.Node)[0].Far
				if strict {
					named = f.carrier
				}
				f.Payment = w.payer.Hold(named, stake.Msat())
				w.Advance(age)
				require.EqualValues(t, 1, f.carrier.View().HTLCs)
				test(t, f)
			})
		}
	}
}

func (f youngForward) override() { f.hub.OverrideOne(f.carrier.Far.Shard(), f.old) }

func (f youngForward) ends(want op.PaymentStatus) {
	f.mineUntil(700, func() bool { return f.status(f.payer, f.Payment) != op.PaymentPending })
	require.Equal(f.t, want, f.status(f.payer, f.Payment))
	require.Equal(f.t, op.ChannelOpen, f.payer.View().Status)
}

func TestAHubCollectsAForwardThatWentByAChannelWhichAnOverrideHasLost(t *testing.T) {
	t.Parallel()
	eachYoungForward(t, func(_ *testing.T, f youngForward) {
		f.override()
		f.Heal()
		f.Advance(time.Minute)
		f.hub.Crash()
		f.Heal()
		f.Settle()
		f.ends(op.PaymentSucceeded)
		f.Mine(6)
		f.exported(f.payer.Far)
	})
}

func TestAHubCollectsAForwardThatWasClaimedFromALostChannelWhosePayeeStaysAway(t *testing.T) {
	t.Parallel()
	eachYoungForward(t, func(_ *testing.T, f youngForward) {
		f.hub.Stop()
		f.Settle()
		f.forceClose(f.carrier)
		f.Mine(3)
		f.override()
		f.payer.Wire.Connect()
		f.ends(op.PaymentSucceeded)
		f.Mine(400) // The payee's known channel is in doubt until then.
		f.exported(f.payer.Far)
	})
}

func TestAnUnpaidForwardOfALostChannelFailsWithoutAClose(t *testing.T) {
	t.Parallel()
	eachYoungForward(t, func(_ *testing.T, f youngForward) {
		f.override()
		f.Heal()
		f.ends(op.PaymentFailed)
	})
}

// An acknowledgement waits for a second, so a leader that outlives the override still has the offer, and sends it again.
func TestAnOfferThatIsStillInTheMailIsNotTakenForNewAfterAnOverride(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	shard := w.payee.Far.Shard()
	old := shard.Disk()
	p := w.payer.Hold(w.payee, stake.Msat())
	w.Advance(50 * time.Millisecond)
	require.Equal(t, op.InvoiceHeld, invoiceOf(w.payee, p).Status)

	w.payee.Wire.Cut()
	shard.Stop()
	shard.SetDisk(old)
	shard.Overrides++
	shard.Restart()
	w.Advance(time.Minute)
	w.Heal()
	p.Settle()
	w.mineUntil(250, func() bool { return w.status(w.payer, p) != op.PaymentPending })
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

// openWhileAway opens another channel to the payee, whose first stays offline until that is ready.
func (w *town) openWhileAway() *rig.End {
	var withheld lnwire.Message
	ready := false
	rig.Replace(w.payee.Out, func(m *lnwire.ChannelReestablish) []lnwire.Message {
		if ready {
			return []lnwire.Message{m}
		}
		withheld = m
		return nil
	})
	rig.Replace(w.payee.Out, func(m *lnwire.ChannelReady) []lnwire.Message {
		if ready {
			return []lnwire.Message{m}
		}
		ready = true
		return []lnwire.Message{m, withheld}
	})
	w.payee.Wire.Connect()
	return w.Open(w.hub, rig.Capacity/4, 0, w.payee.Node)[0].Far
}

// parkedInTheBackup returns a forward that was waiting for its payee when the backup was taken.
func parkedInTheBackup(t *testing.T, alone bool) youngForward {
	w := newTownWith(t, rig.Options{HoldFor: time.Minute, Alone: alone}, rig.Options{})
	for w.payee.Far.View().Spendable >= stake.Msat() {
		w.payee.Far.Pay(w.payee, stake.Msat()).Succeeds()
	}
	w.Advance(time.Minute)
	w.payee.Wire.Cut()
	f := youngForward{town: w, Payment: w.payer.Hold(w.payee, stake.Msat())}
	w.Advance(3 * time.Second)
	f.old = w.hub.Backup()
	f.carrier = w.openWhileAway()
	w.Advance(2 * time.Second)
	require.EqualValues(t, 1, f.carrier.View().HTLCs)
	return f
}

func TestAForwardThatABackupHasAsParkedMayHaveGoneByAYoungerChannel(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		alone, closesAll bool
		restore          func(youngForward)
	}{
		"one shard is overridden":   {restore: youngForward.override},
		"every shard is overridden": {restore: func(f youngForward) { f.hub.Override(f.old) }},
		"a lone hub is copied":      {alone: true, restore: func(f youngForward) { f.hub.RestoreCopy(f.old) }},
		"a lone hub is stale":       {alone: true, closesAll: true, restore: func(f youngForward) { f.hub.RollBack(f.old) }},
	} {
		for _, want := range []op.PaymentStatus{op.PaymentSucceeded, op.PaymentFailed} {
			t.Run(fmt.Sprint(name, ", ", want), func(t *testing.T) {
				t.Parallel()
				f := parkedInTheBackup(t, c.alone)
				c.restore(f)
				f.Heal()
				f.Advance(2 * time.Minute)
				if want == op.PaymentSucceeded {
					f.Settle()
					f.Advance(time.Second)
					require.Equal(t, op.InvoicePaid, invoiceOf(f.carrier, f.Payment).Status)
				}
				if c.closesAll {
					f.mineUntil(700, func() bool { return f.status(f.payer, f.Payment) != op.PaymentPending })
					require.Equal(t, want, f.status(f.payer, f.Payment))
				} else {
					f.ends(want)
				}
				f.Mine(6)
				f.exported(f.payer.Far)
			})
		}
	}
}

// Nothing tells this start from a restart, so the word of the payee's known channel is taken.
func TestOpenBugASnapshotOfALoneHubRefundsAForwardThatWentByAYoungerChannel(t *testing.T) {
	t.Parallel()
	f := parkedInTheBackup(t, true)
	f.hub.Restore(f.old)
	f.Heal()
	f.Advance(2 * time.Minute)
	f.Settle()
	f.mineUntil(700, func() bool { return f.status(f.payer, f.Payment) != op.PaymentPending })
	require.Equal(t, op.InvoicePaid, invoiceOf(f.carrier, f.Payment).Status)
	status := f.status(f.payer, f.Payment)
	openbugs.Expect(t, "known-4", status == op.PaymentSucceeded, "the hub collects from the payer", status)
}

// The payer's shard has long had its answer, so it does not repeat the forward.
func TestACollectedForwardIsExportedThoughASecondOverrideHasLostItsEntry(t *testing.T) {
	t.Parallel()
	eachYoungForward(t, func(t *testing.T, f youngForward) {
		f.override()
		f.Heal()
		f.Advance(time.Minute)
		f.Settle()
		f.ends(op.PaymentSucceeded)
		f.Mine(6)
		f.exported(f.payer.Far)
		f.override()
		f.Heal()
		f.Advance(time.Minute)
		f.Mine(400)
		_, halves := f.exportedWithHalves(f.payer.Far)
		require.Equal(t, stake.Msat()+rig.Policy.Fee(stake.Msat()), halves)
	})
}
