package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// onePushASplice is a phone of 0.6.0 in that.
var onePushASplice = rig.Options{Features: lnwire.Offered().Without(lnwire.JoinedPushes)}

// burst has the first of some payments spliced in, while the others wait.
func burst(t *testing.T, phone rig.Options, count int) (a *arrival, pays []*op.Pay) {
	a = newArrival(t, rig.Options{}, phone)
	a.Fund([]*rig.Node{a.hub}, 20_000_000)
	a.payer = a.Open(a.hub, 6_000_000, 5_500_000_000, a.Node("rich", rig.Options{}))[0].Far
	for range count {
		pays = append(pays, a.payByPolicy(a.phone.Node, tooLarge))
	}
	return a, pays
}

func (a *arrival) requireAllPaid(pays []*op.Pay) {
	a.T.Helper()
	for _, a.pay = range pays {
		require.Equal(a.T, op.InvoicePaid, a.status())
	}
	a.export(a.hub)
	a.export(a.phone.Node)
}

func TestAllThePaymentsThatWaitArriveByTheNextSplice(t *testing.T) {
	a, pays := burst(t, rig.Options{}, 17)
	want := firstAmount - openingFee + 17*(tooLarge-openingFee)
	for block := range 7 {
		require.Equal(t, want, inChannels(a.phone.Node), "block %d", block)
		a.hub.Crash()
		a.phone.Crash()
		a.pass(1)
	}
	a.requireAllPaid(pays)
	require.Equal(t, want, a.phone.View().Local)
	require.Len(t, rig.Events[op.Resized](a.phone.Node), 2)
}

func TestAnOlderPhoneGetsASpliceForEachPayment(t *testing.T) {
	a, pays := burst(t, onePushASplice, 3)
	a.pass(12)
	a.requireAllPaid(pays)
	require.Len(t, rig.Events[op.Resized](a.phone.Node), 3)
}

func TestEachPaymentOfASpliceThatFailsIsRepaidOnce(t *testing.T) {
	for name, fault := range map[string]func(a *arrival){
		"the channel closes": func(a *arrival) { require.NoError(a.T, a.Chain.Force(a.phone.Commitments()[0].Tx)) },
		"the hub is restored, and the channel closes": func(a *arrival) {
			require.NoError(a.T, a.Chain.Force(a.phone.Commitments()[0].Tx))
			a.hub.RollBack(a.hub.Backup())
			a.hub.Recover()
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, pays := burst(t, rig.Options{}, 4)
			a.pass(3)
			a.Heal()
			require.Len(t, rig.Last[*lnwire.RollCall](a.phone.Far.Out).Joined, 2)
			fault(a)
			a.pass(30)
			a.requireAllPaid(pays)
			require.Equal(t, 3*(tooLarge-openingFee), holds(a.phone.Node))
		})
	}
}

func TestAPhoneRefusesAPushThatNamesMoreThanItBrings(t *testing.T) {
	for _, amount := range []ln.Sat{0, pushed.Sat()} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		rig.Edit(a.phone.Far.Out, func(m *lnwire.RollCall) { m.Joined = []lnwire.Push{{Hash: ln.Hash{1}, Amount: amount}} })
		a.send()
		require.Contains(t, rig.Last[*lnwire.RollEnd](a.phone.Out).Reason, "cannot be divided")
		require.Empty(t, a.phone.View().Candidates)
	}
}

func TestAHubThatIsRestoredAmidAJoinedSplicePaysEachPaymentOnce(t *testing.T) {
	for lostBlocks := range 5 {
		a, pays := burst(t, rig.Options{}, 4)
		a.pass(3)
		a.Heal()
		backup := a.hub.Backup()
		for range lostBlocks {
			a.Mine(1)
			a.Advance(time.Second)
		}
		results := rig.Sent[*lnwire.ArrivalResult](a.phone.Far.Out)
		a.restoreHub(backup)
		a.showEveryNote(results)
		a.requireAllPaid(pays)
		require.Equal(t, 4*(tooLarge-openingFee), a.delivered(), lostBlocks)
	}
}

func TestEachStatusOfAJoinedSpliceHasItsEvent(t *testing.T) {
	a, _ := burst(t, rig.Options{}, 3)
	a.pass(8)
	statuses := map[string][]op.SpliceStatus{}
	for _, e := range rig.Events[op.Splice](a.hub) {
		statuses[e.Key] = append(statuses[e.Key], e.Status)
	}
	require.Len(t, statuses, 3)
	for key, told := range statuses {
		require.Equal(t, []op.SpliceStatus{op.SpliceQueued, op.SpliceNegotiating, op.SplicePending, op.SpliceLocked}, told, key)
	}
}

func TestAPaymentThatHasJoinedASpliceCanBeCancelledUntilThatIsSigned(t *testing.T) {
	a, pays := burst(t, rig.Options{}, 4)
	cancel := func(key string) any {
		return a.phone.Far.Shard().Ask(&op.CancelSplice{Channel: a.phone.Far.Alias, Key: key})
	}
	a.Mine(1)
	a.Chain.SetFeeRate(ln.SatPerVByte(400)) // The three that wait join, and stay queued.
	a.pass(3)
	a.Advance(time.Second)
	rider := func(status op.SpliceStatus) op.Splice {
		rows := rig.Ask[op.Splices](a.hub, &op.ListSplices{Channel: a.phone.Far.Alias}).Splices
		return rows[slices.IndexFunc(rows, func(s op.Splice) bool { return s.Status == status && s.Amount == 0 })]
	}
	last := rider(op.SpliceQueued)
	require.Equal(t, op.SpliceCancelled, cancel(last.Key).(*op.Splice).Status)
	require.Equal(t, op.SpliceCancelled, cancel(last.Key).(*op.Splice).Status)

	a.Chain.SetFeeRate(ln.SatPerVByte(10))
	a.pass(2)
	require.Equal(t, op.Conflict, cancel(rider(op.SplicePending).Key).(*op.Error).Code)
	a.pass(6)
	a.requireAllPaid(pays)
	require.Equal(t, firstAmount-openingFee+4*(tooLarge-openingFee), holds(a.phone.Node))
}
