package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// behindACheapSplice has two payments wait for a splice-out of the phone's, which the market has left behind.
func behindACheapSplice(t *testing.T) (a *arrival, pays []*op.Pay) {
	a = newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	return a, a.queueBehindACheapSplice()
}

func (a *arrival) spliceOutCheaply() {
	a.Chain.Hold(a.phone.View().Funding)
	rig.Ask[op.Splice](a.phone.Node, &op.RequestSplice{Key: "out", Channel: a.phone.Alias, Amount: -20_000, Mode: op.SpliceNow, FeeRate: ln.MinFeeRate})
	a.Run()
}

func (a *arrival) queueBehindACheapSplice() (pays []*op.Pay) {
	a.spliceOutCheaply()
	for range 2 {
		pays = append(pays, a.payByPolicy(a.phone.Node, tooLarge))
	}
	a.pass(5)
	require.Equal(a.T, op.InvoiceArriving, a.status())
	return pays
}

// mineTheReplacement has the miners take the splice only once it has been replaced.
func (a *arrival) mineTheReplacement() {
	a.pass(2)
	require.Len(a.T, a.phone.View().Candidates, 2)
	a.Chain.Release(a.phone.View().Funding)
	a.pass(7)
}

func TestTheHubReplacesACheapSpliceThatHoldsUpPayments(t *testing.T) {
	a, pays := behindACheapSplice(t)
	a.mineTheReplacement()
	a.requireAllPaid(pays)
	require.Len(t, a.phone.Channels(), 1)
	require.Equal(t, op.SpliceLocked, a.phone.Splice().Status)
}

func TestASleepingPayeeIsWokenForThatReplacement(t *testing.T) {
	a, pays := behindACheapSplice(t)
	a.phone.Wire.Cut()
	woken := len(rig.Events[op.Wake](a.hub))
	a.Mine(50)
	a.Advance(time.Minute)
	require.Greater(t, len(rig.Events[op.Wake](a.hub)), woken)
	a.mineTheReplacement()
	a.requireAllPaid(pays)
	require.Len(t, a.phone.Channels(), 1)
}

func TestPaymentsGoRoundACheapSpliceThatCannotBeReplaced(t *testing.T) {
	a, pays := behindACheapSplice(t)
	rig.Edit(a.phone.Far.Out, func(m *lnwire.TxInitRBF) { m.FeeRate = ln.MinFeeRate }) // so the phone refuses
	before := holds(a.phone.Node)
	a.pass(38)
	a.requireAllPaid(pays)
	require.Equal(t, before+2*(tooLarge-openingFee), holds(a.phone.Node))

	pays = append(pays, a.payByPolicy(a.phone.Node, 4*tooLarge))
	a.pass(4)
	a.requireAllPaid(pays)
	a.Chain.Release(a.phone.View().Funding)
	a.pass(8)
	require.Equal(t, before+6*tooLarge-3*openingFee-(20_000+a.phone.Splice().Fee).Msat(), holds(a.phone.Node), "each is paid once")
}

func TestAHubsCloseIsRefusedWhilePaymentsWaitToBeSplicedIn(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	plain := a.Open(a.hub, 100_000, 0, a.Node("plain", rig.Options{}))[0]
	a.payByPolicy(plain.Far.Node, tooLarge)
	a.payByPolicy(plain.Far.Node, tooLarge)
	require.Equal(t, op.Unavailable, plain.Shard().Ask(&op.Close{Channel: plain.Alias}).(*op.Error).Code)
}

// fillUp leaves the phone no room for a small payment.
func (a *arrival) fillUp() {
	a.richPayer()
	a.payByPolicy(a.phone.Node, a.phone.View().Receivable-small/2)
}

func (a *arrival) payTogether(amount ln.Msat, count int) (pays []*op.Pay) {
	for range count {
		pays = append(pays, a.byPolicy(a.phone.Node, paysTheFee, 0, amount))
	}
	for _, pay := range pays {
		a.payer.Call(pay)
	}
	return pays
}

// feesOfABurst counts the opening fees of payments that come together to a phone with no room.
func feesOfABurst(t *testing.T, phone rig.Options, amount ln.Msat, count int) int {
	a := newArrival(t, rig.Options{}, phone)
	a.fillUp()
	before := holds(a.phone.Node)
	pays := a.payTogether(amount, count)
	a.Advance(10 * time.Second)
	a.pass(14)
	a.requireAllPaid(pays)
	paid := before + ln.Msat(count)*amount - holds(a.phone.Node)
	require.Zero(t, paid%openingFee)
	return int(paid / openingFee)
}

func TestEachPaymentOfABurstPaysItsFee(t *testing.T) {
	for name, c := range map[string]struct {
		phone  rig.Options
		amount ln.Msat
		count  int
	}{
		"they fit":       {amount: small, count: 12},
		"some do not":    {amount: 3 * small, count: 9},
		"an older phone": {phone: onePushASplice, amount: small, count: 4},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, c.count, feesOfABurst(t, c.phone, c.amount, c.count))
		})
	}
}

func TestAForceCloseGetsABurstNoChannelThatIsNotPaidFor(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.fillUp()
	a.spliceOutCheaply()
	pays := a.payTogether(small, 12)
	a.Advance(10 * time.Second)
	rig.Ask[op.Channel](a.phone.Node, &op.Close{Channel: a.phone.Alias, Force: true})
	a.Chain.Release(a.phone.View().Funding)
	a.pass(45)
	var fees ln.Msat
	for _, pay := range pays {
		invoice := rig.Ask[op.Invoice](a.phone.Node, &op.GetInvoice{Hash: pay.Hash})
		require.Equal(t, op.InvoicePaid, invoice.Status)
		fees += invoice.FeeKept
	}
	opened := slices.DeleteFunc(a.phone.Channels(), func(c op.Channel) bool { return c.Alias == a.phone.Alias })
	require.NotEmpty(t, opened)
	require.GreaterOrEqual(t, fees, ln.Msat(len(opened))*openingFee)
}

func TestOpenBugTheSmallPaymentsOfABurstShareNoRoom(t *testing.T) {
	for name, c := range map[string]struct {
		amount      ln.Msat
		count, fees int
	}{
		"they fit":    {amount: small, count: 12, fees: 2},
		"some do not": {amount: 3 * small, count: 9, fees: 5},
	} {
		t.Run(name, func(t *testing.T) {
			fees := feesOfABurst(t, rig.Options{}, c.amount, c.count)
			openbugs.ExpectOver(t, "arrival-3", fees, c.fees, c.count, "a payment that fits into the room that another has bought pays no fee")
		})
	}
}

func TestOpenBugAHubWithNoBalanceReplacesNoCheapSplice(t *testing.T) {
	replaces := func(hubs ln.Msat) bool {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.richPayer()
		opener := a.Node("opener", rig.Options{})
		a.Fund([]*rig.Node{opener}, 1_500_000)
		a.phone = a.Open(opener, 1_000_000, hubs, a.hub)[0]
		a.queueBehindACheapSplice()
		a.pass(2)
		return len(a.phone.View().Candidates) == 2
	}
	require.True(t, replaces(50_000_000))
	openbugs.Expect(t, "coda-2", replaces(0), "the hub replaces a cheap splice that holds up payments")
}

func TestANewUsersSpliceOutSaysWhatItWaitsForAndItsPhoneIsWoken(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, wire := a.newcomer()
	a.payByPolicy(n, firstAmount)
	end := a.Ends(n, a.hub, n.Channels()[0].Funding)
	end.Request(-20_000, op.SpliceNow)
	a.Run()
	require.Contains(t, end.Splice().Reason, "confirmations")
	wire.Cut()
	a.Mine(3)
	wakes := rig.Events[op.Wake](a.hub)
	require.NotEmpty(t, wakes)
	require.Equal(t, n.ID, wakes[len(wakes)-1].Peer)
	a.pass(4)
	require.Equal(t, []any{op.SpliceLocked, ""}, []any{end.Splice().Status, end.Splice().Reason})
}
