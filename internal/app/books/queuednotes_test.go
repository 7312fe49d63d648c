package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// showEveryNote has the phone show all the notes that it has ever been given, as a dishonest one would.
func (a *arrival) showEveryNote(results []*lnwire.ArrivalResult) {
	for range 8 {
		a.Heal()
		for _, m := range results {
			a.phone.Out.Inject(&lnwire.ArrivalAnswer{ArrivalID: m.ArrivalID, Note: m.Note, Others: m.Others})
		}
		a.Advance(time.Minute)
		a.Mine(1)
	}
}

func TestARestoredHubPaysOnlyTheQueuedPushesThatNoLostSpliceHasDelivered(t *testing.T) {
	t.Run("joined", func(t *testing.T) { restoreAmidQueuedPushes(t, rig.Options{}) })
	t.Run("one by one", func(t *testing.T) { restoreAmidQueuedPushes(t, onePushASplice) })
}

func restoreAmidQueuedPushes(t *testing.T, phone rig.Options) {
	for _, knowsThem := range []bool{false, true} {
		for lostBlocks := range 10 {
			a := newArrival(t, rig.Options{}, phone)
			a.richPayer()
			backup := a.hub.Backup()
			for range 3 {
				a.payByPolicy(a.phone.Node, tooLarge)
			}
			if knowsThem {
				backup = a.hub.Backup()
			}
			for range lostBlocks {
				a.Mine(1)
				a.Advance(time.Second)
			}
			results := rig.Sent[*lnwire.ArrivalResult](a.phone.Far.Out)
			a.restoreHub(backup)
			require.Equal(t, op.InvoicePaid, a.status(), lostBlocks)
			a.showEveryNote(results)
			require.Equal(t, 3*(tooLarge-openingFee), a.delivered(), lostBlocks)
		}
	}
}

func TestARestoredHubPaysAQueuedPushWhicheverFundingTheChannelClosesOn(t *testing.T) {
	for winner := range 3 {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.richPayer()
		backup, present := a.hub.Backup(), a.phone.View().Funding
		a.hub.Mute, a.phone.Mute = true, true
		a.phone.Request(-10_000, op.SpliceNow)
		a.Advance(2 * time.Second)
		a.phone.Call(&op.BumpSplice{Channel: a.phone.Alias, FeeRate: 2 * a.Chain.FeeRate()})
		a.Advance(2 * time.Second)
		candidates := a.phone.View().Candidates
		require.Len(t, candidates, 2)
		a.payByPolicy(a.phone.Node, tooLarge)
		a.phone.Wire.Cut()
		a.phone.Call(&op.Close{Channel: a.phone.Alias, Force: true})
		a.Run()
		for _, tx := range slices.Concat(a.phone.Broadcast, a.hub.Broadcast) {
			closesOnPresent := len(tx.TxIn) == 1 && tx.TxIn[0].PreviousOutPoint == present && tx.LockTime>>24 == 0x20
			if winner == 2 && closesOnPresent || winner < 2 && tx.TxHash() == candidates[winner].Funding.Hash {
				require.NoError(t, a.Chain.Force(tx))
				break
			}
		}
		a.hub.Stop()
		a.Mine(1)
		require.False(t, a.Chain.Output(present).Unspent)
		a.hub.Mute, a.phone.Mute = false, false
		a.restoreHub(backup)
		require.Equal(t, op.InvoicePaid, a.status(), winner)
		require.Equal(t, tooLarge-openingFee, holds(a.phone.Node), winner)
	}
}

// connectWithoutNotes has the phone hold its notes back until the next Heal.
func (a *arrival) connectWithoutNotes() {
	a.phone.Far.Out.Release()
	rig.Replace(a.phone.Out, func(*lnwire.ArrivalAnswer) []lnwire.Message { return nil })
	a.phone.Wire.Connect()
	a.payer.Wire.Connect()
}

func TestANoteOutlastsManyLaterClosesOfItsPeer(t *testing.T) {
	require.Equal(t, op.InvoicePaid, noteAfterManyCloses(t, func(a *arrival, backup rig.Disk) {
		a.hub.RollBack(backup)
		a.hub.Recover()
	}))
}

// noteAfterManyCloses returns the status of an invoice whose note comes after 33 more closes.
func noteAfterManyCloses(t *testing.T, restore func(*arrival, rig.Disk)) op.InvoiceStatus {
	t.Parallel()
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	restore(a, backup)
	a.connectWithoutNotes()
	a.Advance(time.Minute)
	a.Mine(130)
	a.hub.Recover()
	a.Fund([]*rig.Node{a.hub}, 10*rig.Coin)
	open := &op.Open{Key: a.Key(), Channels: slices.Repeat([]op.NewChannel{{Peer: a.phone.ID, Capacity: 100_000}}, 33)}
	call := a.hub.Call(open)
	a.Advance(time.Second)
	rig.Answer[op.Opened](a.World, call)
	a.Mine(3)
	for _, c := range a.phone.Channels() {
		a.phone.Call(&op.Close{Channel: c.Alias})
	}
	a.Advance(time.Minute)
	a.Mine(130)
	require.Equal(t, op.InvoiceArriving, a.status())
	a.pass(8)
	return a.status()
}

// An operator who reads that the peer is owed pays it by hand.
func TestAPushThatItsNoteHasHadRepaidIsNoLongerListedAsOwed(t *testing.T) {
	for _, archived := range []bool{false, true} {
		a := newArrival(t, rig.Options{}, onePushASplice)
		a.richPayer()
		for range 3 {
			a.payByPolicy(a.phone.Node, tooLarge)
		}
		backup, alias := a.hub.Backup(), a.phone.Far.Alias
		for range 5 {
			a.Mine(1)
			a.Advance(time.Second)
		}
		results := rig.Sent[*lnwire.ArrivalResult](a.phone.Far.Out)
		if archived {
			a.phone.Wire.Cut()
			a.phone.Call(&op.Close{Channel: a.phone.Alias, Force: true})
			a.Advance(time.Second)
			a.hub.RollBack(backup)
			a.hub.Recover()
			a.Mine(130)
		} else {
			a.restoreHub(backup)
		}
		a.showEveryNote(results)
		require.Equal(t, 3*(tooLarge-openingFee), a.delivered(), archived)
		listed := rig.Ask[op.Splices](a.hub, &op.ListSplices{Channel: alias}).Splices
		last := listed[len(listed)-1]
		require.Equal(t, op.SpliceFailed, last.Status, archived)
		require.NotContains(t, last.Reason, "is owed")
	}
}
