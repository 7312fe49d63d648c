package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// spendAllBut puts the rest of the hub's wallet into a channel.
func (a *arrival) spendAllBut(left ln.Sat) {
	a.Open(a.hub, a.hub.Wallet().Spendable-left, 0, a.Node("sink", rig.Options{}))
}

func TestPaymentsThatArriveTogetherAreNotCollectedAgainstTheSameCoins(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.Open(a.payer.Node, 4_000_000, 0, a.hub)
	for i := range 3 {
		a.addPhone(fmt.Sprint("payee ", i), rig.Options{})
	}
	a.spendAllBut(400_000)
	var pays []*op.Pay
	for _, payee := range a.phones[1:] {
		pays = append(pays, a.invoice(payee.Node, largeAmount))
	}
	for _, pay := range pays {
		a.payer.Call(pay)
	}
	a.windDown(5)

	ends := map[string]int{}
	for i, payee := range a.phones[1:] {
		a.phone, a.pay = payee, pays[i]
		ends[fmt.Sprint(a.payment().Status, ", ", a.status())]++
	}
	require.Equal(t, map[string]int{"succeeded, paid": 1, "failed, open": 3}, ends)
}

func TestAHubCollectsNothingIfItsCoinsGoWhileThePayeeAnswers(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.send()
	a.spendAllBut(100_000)
	a.phone.Out.Release()
	a.Advance(3 * time.Second)
	require.Equal(t, op.PaymentFailed, a.payment().Status)
	require.True(t, a.payment().Failure.Code.Retryable())
	rig.Ask[op.Invoice](a.phone.Node, &op.CancelInvoice{Hash: a.pay.Hash})
}

func TestAnAcceptanceThatIsRepeatedAtEveryTurnGetsOneResult(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
	a.send()
	answer, repeats := rig.Last[*lnwire.ArrivalAnswer](a.phone.Out), 0
	a.phone.Out.Release()
	a.Run()
	a.BeforeTurn = func() {
		if repeats++; repeats < 30 {
			a.phone.Out.Slip(answer)
		}
	}
	for range 30 {
		repeats = 0
		a.Advance(5 * time.Millisecond)
	}
	a.BeforeTurn = nil
	for _, result := range rig.Sent[*lnwire.ArrivalResult](a.phone.Far.Out) {
		require.True(t, result.Collected)
	}
	a.windDown(3)
	a.paidOnce(1)
}

func TestNothingElseTakesTheMoneyOfAPaymentThatWaitsForItsPayee(t *testing.T) {
	topUp := func(a *arrival, end *rig.End, amount ln.Sat, mode op.SpliceMode) {
		rig.Ask[op.Splice](a.hub, &op.RequestSplice{ByRule: true, Key: a.Key(), Channel: end.Far.Alias, Amount: amount, Mode: mode})
	}
	for name, spend := range map[string]func(*arrival){
		"a sale": func(a *arrival) {
			rig.Ask[op.Splice](a.payer.Node, &op.RequestSplice{Key: a.Key(), Channel: a.payer.Alias, Amount: -openingFee.Sat(), Inbound: 400_000})
		},
		"a top-up":                      func(a *arrival) { topUp(a, a.payer, 400_000, op.SpliceAuto) },
		"a top-up by a standard splice": func(a *arrival) { topUp(a, a.payer, 400_000, op.SpliceNow) },
		"two top-ups that each fit alone": func(a *arrival) {
			topUp(a, a.payer, 150_000, op.SpliceAuto)
			topUp(a, a.phones[2], 150_000, op.SpliceAuto)
			a.settleAndLock()
			require.ElementsMatch(a.T, []bool{true, false}, []bool{a.payer.Far.Splice().Status == op.SpliceLocked, a.phones[2].Far.Splice().Status == op.SpliceLocked})
		},
		"the largest withdrawal": func(a *arrival) {
			for amount := ln.Sat(220_000); ; amount -= 100 {
				if _, sent := a.hub.Groups[0].Ask(&op.Withdraw{Key: a.Key(), Script: chaintest.AnyAddress(0), Amount: amount}).(*op.Withdrawn); sent {
					return
				}
				require.Greater(a.T, amount, ln.Sat(170_000))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			a.phones = append(a.phones, a.Open(a.hub, 200_000, 0, a.Node("merchant", rig.Options{}))[0].Far)
			a.spendAllBut(500_000)
			a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
			a.send()
			require.Equal(t, op.InvoiceArriving, a.status())
			a.phone.Wire.Cut()
			a.Advance(2 * time.Minute)
			spend(a)
			a.settleAndLock()
			a.windDown(5)
			a.paidOnce(1)
		})
	}
}

func (a *arrival) settleAndLock() {
	a.Run()
	a.hub.Call(&op.Settle{Key: a.Key()})
	a.Advance(2 * time.Minute)
	a.Mine(3)
}

func TestAPayeeThatAcceptsAndHangsUpTiesUpNothing(t *testing.T) {
	rig.Sweep(t, 5, func(t *testing.T, n int) bool {
		a := newArrival(t, rig.Options{}, rig.Options{})
		struck := a.AtTurn(n, a.phone.Wire.Cut)
		a.send()
		a.BeforeTurn = nil
		if a.payment().Status != op.PaymentSucceeded {
			rig.Ask[op.Withdrawn](a.hub, &op.Withdraw{Key: a.Key(), Script: chaintest.Anyone, All: true})
		}
		return *struck
	})
}
