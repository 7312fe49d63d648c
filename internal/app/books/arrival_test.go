package books_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/channel"
)

// largeAmount is more than the spare room of a first channel, and no whole number of satoshis. pushed is what its payee gets.
const largeAmount, pushed ln.Msat = 300_000_400, 298_001_000

// arrival is a hub that sells capacity, a payer, and a phone whose one channel is too small for an invoice that it has made.
type arrival struct {
	*harbor
	payer, phone *rig.End
	pay          *op.Pay
	// betweenParts, if set, runs in interleave before the late parts come.
	betweenParts func()
}

func newArrival(t *testing.T, hub, phone rig.Options, watch ...func(hub *rig.Node)) *arrival {
	a := &arrival{harbor: &harbor{}}
	hub.Shards, hub.Sell = 3, &lsps.Terms{MinFee: openingFee, MaxPayment: 100 * largeAmount, Spare: 200_000, MaxUnpaid: 3}
	a.World, a.hub, a.phones = rig.Star(t, 1, 1, hub)
	a.payer = a.phones[0]
	for _, begin := range watch {
		begin(a.hub)
	}
	a.phone = a.addPhone("phone", phone)
	a.pay = a.invoice(a.phone.Node, largeAmount)
	return a
}

func (a *arrival) addPhone(name string, o rig.Options) *rig.End {
	phone := a.Node(name, o)
	a.Connect(phone, a.hub)
	a.payer.Call(a.invoice(phone, firstAmount))
	a.Advance(3 * time.Second)
	a.Mine(3)
	end := a.Ends(phone, a.hub, phone.Channels()[0].Funding)
	a.phones = append(a.phones, end)
	return end
}

func (a *arrival) invoice(payee *rig.Node, amount ln.Msat, edit ...func(*op.AddInvoice)) *op.Pay {
	ordering := payee.Groups[1].Call(&op.OrderChannel{Peer: a.hub.ID, Amount: amount, FeeLimit: amount})
	a.Run()
	order, key := rig.Answer[op.ChannelOrder](a.World, ordering), a.Key()
	preimage := ln.Preimage(sha256.Sum256([]byte(key)))
	add := &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Amount: amount, Seller: &a.hub.ID, OpeningFee: order.Fee, Expires: a.Now().Add(30 * time.Minute)}
	for _, change := range edit {
		change(add)
	}
	rig.Ask[op.Invoice](payee, add)
	return &op.Pay{Key: key, Payee: payee.ID, Hash: preimage.Hash(), Amount: amount, FinalDelta: 200, Hints: [][]ln.Hop{{order.Hint}}}
}

func (a *arrival) send() {
	a.payer.Call(a.pay)
	a.Advance(3 * time.Second)
}

func (a *arrival) payment() *op.Payment {
	return a.payer.ShardOf(a.pay.Hash[:]).Ask(&op.GetPayment{Hash: a.pay.Hash}).(*op.Payment)
}

func (a *arrival) status() op.InvoiceStatus {
	return rig.Ask[op.Invoice](a.phone.Node, &op.GetInvoice{Hash: a.pay.Hash}).Status
}

// splice returns the hub's last transaction that spends the phone's funding.
func (a *arrival) splice() *wire.MsgTx {
	funding := a.phone.View().Funding
	for _, tx := range slices.Backward(a.hub.Broadcast) {
		if slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == funding }) {
			return tx
		}
	}
	require.FailNow(a.T, "the hub has broadcast no splice")
	return nil
}

// windDown lets time and blocks pass. The exports must reconcile at each, and the invoice is not paid before its money has come.
func (a *arrival) windDown(blocks int) {
	a.T.Helper()
	for range blocks {
		a.Heal()
		a.Advance(40 * time.Second)
		a.mine(1)
		require.False(a.T, a.status() == op.InvoicePaid && a.delivered() == 0 && a.export(a.phone.Node).by[ledger.Arrival].Amount != 0)
	}
}

// delivered is what splices and new channels have pushed to the phone.
func (a *arrival) delivered() ln.Msat {
	x := a.export(a.phone.Node)
	return x.by[ledger.Splice].Amount + x.by[ledger.Open].Amount
}

// paidOnce checks the end of a payment by push in all three nodes' records.
func (a *arrival) paidOnce(channels int) {
	t := a.T
	t.Helper()
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	require.Equal(t, op.InvoicePaid, a.status())
	require.Equal(t, pushed, a.delivered())
	require.Len(t, a.phone.Channels(), channels)

	hub, phone := a.export(a.hub), a.export(a.phone.Node)
	require.Equal(t, pushed, hub.by[ledger.Arrival].Amount)
	require.Equal(t, -pushed, phone.by[ledger.Arrival].Amount)
	require.Equal(t, firstAmount+largeAmount, phone.by[ledger.Receipt].Amount)
	require.Equal(t, hub.by[ledger.OpeningFee].Amount, phone.by[ledger.Receipt].Fee)
	for _, key := range a.phone.Shard().Keys(keyspace.Acceptances) {
		var row struct {
			Note *lnwire.DebtNote `cbor:"6,keyasint"`
		}
		require.NoError(t, cbor.Unmarshal(a.phone.Shard().Committed(key), &row))
		require.True(t, row.Note.IsReceipt(), "only a note with no seal is left")
	}
	for _, g := range a.hub.Groups {
		require.Empty(t, g.Keys(keyspace.Debts))
	}
}

// paidBySecondChannel checks that the payment went as a first payment does.
func (a *arrival) paidBySecondChannel() {
	a.T.Helper()
	require.Equal(a.T, op.PaymentSucceeded, a.payment().Status)
	require.Equal(a.T, op.InvoicePaid, a.status())
	require.Len(a.T, a.phone.Channels(), 2)
	require.NotContains(a.T, a.export(a.hub).by, ledger.Arrival)
}

func TestALargePaymentIsSplicedInAndPendingUntilTheLock(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	before := a.phone.View().Local
	a.send()
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	require.Equal(t, op.Conflict, rig.Ask[op.Error](a.phone.Node, &op.CancelInvoice{Hash: a.pay.Hash}).Code)
	for range 3 {
		require.Equal(t, op.InvoiceArriving, a.status())
		require.Equal(t, before, a.phone.View().Local)
		require.Equal(t, pushed.Sat(), a.phone.View().Pending)
		a.mine(1)
	}
	a.paidOnce(1)
	a.phone.Owns(before + pushed)
	require.GreaterOrEqual(t, a.phone.View().Receivable, ln.Msat(199_000_000), "the spare room")
	spend := a.phone.Pay(a.payer, 320_000_000)
	a.Advance(time.Second)
	spend.Succeeds()
}

func TestTheHubsOwnPaymentArrivesBySplice(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.payer = a.phone.Far
	a.send()
	a.windDown(3)
	a.paidOnce(1)
}

func TestAPaymentInPartsArrivesInOnePush(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	payer := a.Node("payer", rig.Options{})
	for range 2 {
		a.payer = a.Open(a.hub, 500_000, 200_000_000, payer)[0].Far
	}
	a.pay.MultiPart = true
	a.send()
	require.Len(t, rig.Last[*lnwire.ArrivalOffer](a.phone.Far.Out).Parts, 2)
	a.windDown(3)
	a.paidOnce(1)
	require.Equal(t, 400_000_000-largeAmount, a.export(payer).Channels)
}

func TestAPaymentThatCannotBeSplicedInGetsASecondChannel(t *testing.T) {
	t.Run("a phone of 0.3.0", func(t *testing.T) {
		a := newArrival(t, rig.Options{}, rig.Options{Features: lnwire.Offered().Without(lnwire.SpliceOnArrival)})
		a.send()
		a.paidBySecondChannel()
		require.Empty(t, rig.Sent[*lnwire.ArrivalOffer](a.phone.Far.Out))
	})
	t.Run("a phone of 0.5.0 whose earlier splice is unconfirmed", func(t *testing.T) {
		a := newArrival(t, rig.Options{}, rig.Options{Features: lnwire.Offered().Without(lnwire.QueuedPushes)})
		a.phone.Far.Request(50_000, op.SpliceNow)
		a.Advance(time.Second)
		a.send()
		a.paidBySecondChannel()
	})
	t.Run("a hold invoice", func(t *testing.T) {
		a := newArrival(t, rig.Options{}, rig.Options{})
		var preimage *ln.Preimage
		a.pay = a.invoice(a.phone.Node, largeAmount, func(add *op.AddInvoice) { preimage, add.Preimage = add.Preimage, nil })
		a.send()
		a.phone.Call(&op.SettleInvoice{Preimage: *preimage})
		a.Advance(time.Second)
		a.paidBySecondChannel()
	})
}

func TestAPayeeKeepsItsPreimageFromABadOffer(t *testing.T) {
	for name, spoil := range map[string]func(*arrival){
		"a wrong secret": func(a *arrival) { a.pay.Secret[0]++ },
		"cancelled":      func(a *arrival) { rig.Ask[op.Invoice](a.phone.Node, &op.CancelInvoice{Hash: a.pay.Hash}) },
		"a higher fee":   func(a *arrival) { rig.Edit(a.phone.Far.Out, func(m *lnwire.ArrivalOffer) { m.Push-- }) },
		"an invoice that trusts another hub": func(a *arrival) {
			a.pay = a.invoice(a.phone.Node, largeAmount, func(add *op.AddInvoice) { add.Seller = new(rig.IDOf("another hub")) })
		},
		"an invoice that trusts nobody": func(a *arrival) {
			a.pay = a.invoice(a.phone.Node, largeAmount, func(add *op.AddInvoice) { add.OpeningFee, add.Seller = 0, nil })
			rig.Edit(a.phone.Far.Out, func(m *lnwire.ArrivalOffer) { m.Push = largeAmount.Sat() + 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			spoil(a)
			broadcast := len(a.hub.Broadcast)
			a.send()
			require.Nil(t, rig.Last[*lnwire.ArrivalAnswer](a.phone.Out).Preimage)
			require.Equal(t, op.Rejected, a.payment().Failure.Code)
			require.Len(t, a.hub.Broadcast, broadcast, "it has cost the hub nothing")
		})
	}
}

func TestAHubCollectsNothingWithAWrongPreimage(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	rig.Edit(a.phone.Out, func(m *lnwire.ArrivalAnswer) { m.Preimage[0]++ })
	a.send()
	a.Advance(2 * time.Minute)
	require.True(t, a.payment().Failure.Code.Retryable())
	require.NotContains(t, a.export(a.hub).by, ledger.Arrival)
}

func TestAHubCollectsNothingThatItsWalletCouldNotDeliver(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.payer.Far.Request(a.hub.Wallet().Spendable-100_000, op.SpliceAuto)
	a.Run()
	a.send()
	require.Equal(t, op.PaymentFailed, a.payment().Status)
	require.Equal(t, op.InvoiceOpen, a.status())
}

func TestAnAcceptanceThatComesTooLateLeavesTheInvoicePayable(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.send()
	a.phone.Wire.Cut()
	a.Advance(2 * time.Minute)
	require.True(t, a.payment().Failure.Code.Retryable())
	require.Equal(t, op.Unavailable, rig.Ask[op.Error](a.phone.Node, &op.CancelInvoice{Hash: a.pay.Hash}).Code)

	a.payer.Call(a.pay) // The new offer crosses the old acceptance.
	a.Run()
	a.windDown(3)
	a.paidOnce(1)
}

func TestAnInvoiceOutlastsItsExpiryUntilThePhoneHearsTheResult(t *testing.T) {
	for lost, want := range map[lnwire.Type]op.InvoiceStatus{lnwire.TypeArrivalAnswer: op.InvoiceExpired, lnwire.TypeArrivalResult: op.InvoicePaid} {
		t.Run(lost.String(), func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			a.phone.Out.HoldAt(lost)
			a.phone.Far.Out.HoldAt(lost)
			a.send()
			a.phone.Crash()
			a.Advance(2 * time.Hour)
			a.Mine(200)
			a.hub.Crash()
			require.Equal(t, op.InvoiceOpen, a.status())
			a.windDown(3)
			require.Equal(t, want, a.status())
			opened := 0
			for _, e := range rig.Events[op.Invoice](a.phone.Node) {
				if e.Hash == a.pay.Hash && e.Status == op.InvoiceOpen {
					opened++
				}
			}
			require.Equal(t, 1, opened, "an event says that the status has changed")
			require.Len(t, a.phone.Channels(), 1)
		})
	}
}

func TestASecondPayerIsRefusedWhileThePaymentIsArriving(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	second := a.hub.Call(a.pay)
	a.windDown(3)
	require.Equal(t, op.PaymentFailed, rig.Answer[op.Payment](a.World, second).Status)
	a.paidOnce(1)
}

func TestAWokenPhoneLocksItsLastSpliceAndTakesAnother(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	a.pay = a.invoice(a.phone.Node, largeAmount)
	a.phone.Wire.Cut()
	a.Mine(3)
	a.send()
	a.phone.Wire.Delay = 300 * time.Millisecond
	a.windDown(4)
	require.Equal(t, 2*pushed, a.delivered())
	require.Len(t, a.phone.Channels(), 1)
}

func TestAPhonesQueuedPayoutsShareTheTransactionOfItsArrival(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Request(-10_000, op.SpliceAuto)
	a.phone.Request(-11_000, op.SpliceAuto)
	a.send()
	a.windDown(3)
	require.Equal(t, op.SpliceLocked, a.phone.Splice().Status)
	a.paidOnce(1)
}

func TestASpliceOfAllCoinsDoesNotCountThePush(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.Fund([]*rig.Node{a.phone.Node}, 100_000)
	rig.Ask[op.Splice](a.phone.Node, &op.RequestSplice{Key: a.Key(), Channel: a.phone.Alias, Amount: 99_000, Total: 100_000})
	a.send()
	a.windDown(3)
	a.paidOnce(1)
	require.Equal(t, ln.Sat(100_000), a.phone.Splice().Amount+a.phone.Splice().Fee)
}

func TestAQueuedTopUpGivesWayToAPush(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	rig.Ask[op.Splice](a.hub, &op.RequestSplice{ByRule: true, Key: "treasury top-up", Channel: a.phone.Far.Alias, Amount: 100_000})
	a.send()
	a.windDown(3)
	a.paidOnce(1)
}

func TestArrivalsThatWaitForACoinShareOneSettlement(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.Open(a.payer.Node, 4_000_000, 0, a.hub)
	coins := len(a.hub.Wallet().Coins)
	for i := range coins + 2 {
		a.addPhone(fmt.Sprint("payee ", i), rig.Options{})
	}
	for _, payee := range a.phones[1:] {
		a.pay = a.invoice(payee.Node, largeAmount)
		a.send()
		require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	}
	for range 6 {
		a.mine(1)
		a.Advance(3 * time.Second)
	}
	for _, payee := range a.phones[1:] {
		payee.Owns(firstAmount - openingFee + pushed)
	}
	require.LessOrEqual(t, len(rig.Ask[op.Settlements](a.hub, &op.ListSettlements{}).Settlements), coins+1)
}

func TestNoArrivalBringsLessThanItCosts(t *testing.T) {
	for _, perVByte := range []ln.FeeRate{2, 20, 150, 500} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.payer = a.phone.Far
		a.Chain.SetFeeRate(250 * perVByte)
		a.Mine(1)
		a.pay = a.invoice(a.phone.Node, largeAmount)
		a.send()
		r, _ := a.Chain.Lookup(a.splice().TxHash())
		a.windDown(3)
		invoice := rig.Ask[op.Invoice](a.phone.Node, &op.GetInvoice{Hash: a.pay.Hash})
		t.Logf("at %d sat/vB the hub keeps %d sat, and pays %d", perVByte, invoice.FeeKept.Sat(), r.Fee)
		require.Equal(t, op.InvoicePaid, invoice.Status)
		require.Positive(t, r.Fee)
		require.GreaterOrEqual(t, invoice.FeeKept.Sat(), r.Fee)
	}
}

func TestAnArrivalCountsAsAForwardOverThePayeesChannel(t *testing.T) {
	var history *rig.History
	a := newArrival(t, rig.Options{}, rig.Options{}, func(hub *rig.Node) { history = rig.KeepHistory(hub) })
	before := a.phone.Far.View().Activity.Out
	a.send()
	a.windDown(3)
	require.NotEmpty(t, history.Forwards)
	last := history.Forwards[len(history.Forwards)-1]
	require.Equal(t, a.pay.Hash, last.Hash)
	require.Equal(t, a.phone.Far.Alias, last.Out)
	require.Equal(t, before.Amount+largeAmount, a.phone.Far.View().Activity.Out.Amount)
}

func TestPaymentsGrowNoChannelPastTheHubsLargest(t *testing.T) {
	const largest = 400_000
	a := newArrival(t, rig.Options{Accept: channel.Acceptance{MaxCapacity: largest}}, rig.Options{})
	a.send()
	a.paidBySecondChannel()
	a.pay = a.invoice(a.phone.Node, 2*largeAmount)
	a.send()
	require.Equal(t, op.PaymentFailed, a.payment().Status)
	for _, c := range a.phone.Channels() {
		require.LessOrEqual(t, c.Capacity, ln.Sat(largest))
	}
}

func TestAPushDoesNotFreeTheMoneyOfThePayoutBesideIt(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Request(-30_000, op.SpliceAuto)
	a.Run()
	a.send()
	signed, v := a.phone.Splice(), a.phone.View()
	require.Equal(t, op.SplicePending, signed.Status)
	require.LessOrEqual(t, v.Spendable, v.Local-(30_000+signed.Fee).Msat())
	totals := a.phone.Groups[1].Ask(&op.GetTotals{}).(*op.Totals)
	require.Equal(t, []ln.Sat{pushed.Sat(), 30_000 + signed.Fee}, []ln.Sat{totals.PendingIn, totals.PendingOut})
}
