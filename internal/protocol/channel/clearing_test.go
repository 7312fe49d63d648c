package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/splice"
)

// cancelHalfSigned has alice cancel a splice-out that her peer has signed. They are left apart.
func cancelHalfSigned(w *rig.World, alice *rig.End, limit ln.Sat) {
	alice.Far.Out.HoldAt(lnwire.TypeTxSignatures)
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: -300_000, Mode: op.SpliceNow, FeeLimit: limit})
	w.Run()
	alice.Wire.Cut()
	w.Mine(36)
	rig.Equal(w, "status", rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias}).Status, op.SpliceCancelled)
}

func reunite(w *rig.World) {
	w.Heal()
	for range 6 {
		w.Advance(rest)
		w.Mine(1)
	}
}

func TestACancelledSpliceIsReplacedWithinItsFeeLimit(t *testing.T) {
	t.Parallel()
	for _, rate := range []ln.FeeRate{ln.MinFeeRate, 1250, 2501} {
		for _, rise := range []ln.FeeRate{1, 24} {
			w, alice, _ := rig.Pair(t, rig.Options{})
			w.Chain.SetFeeRate(rate)
			w.Mine(1)
			limit := rate.Fee(724) // to the satoshi what it pays
			cancelHalfSigned(w, alice, limit)
			w.Chain.SetFeeRate(rise * rate)
			w.Mine(1)
			reunite(w)
			if rise > 1 {
				w.Must(len(w.Chain.Mempool()) == 1 && alice.View().Alarm != "", "it waits for the market or a bump, and says so", alice.View())
				w.Chain.SetFeeRate(rate)
				reunite(w)
			}
			alice.Agree(0)
			rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity-limit)
		}
	}
}

func TestANewRequestDoesNotHoldUpTheEndOfACancelledSplice(t *testing.T) {
	t.Parallel()
	w, alice, _ := rig.Pair(t, rig.Options{})
	cancelHalfSigned(w, alice, 0)
	// That is enough for the market's rate, but not for a replacement's.
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: -50_000, Mode: op.SpliceNow, FeeLimit: market.Fee(724)})
	reunite(w)
	reunite(w)
	alice.Agree(0)
	rig.Equal(w, "the new request", alice.Splice().Status, op.SpliceLocked)
}

func TestACancelledSpliceThatThePeerJoinedIsReplaced(t *testing.T) {
	t.Parallel()
	w, alice, bob := rig.Pair(t, rig.Options{})
	bob.Request(-200_000, op.SpliceJoin)
	limit := market.Fee(724)
	cancelHalfSigned(w, alice, limit)
	reunite(w)
	alice.Agree(0)
	rig.Equal(w, "Bob's request", bob.Splice().Status, op.SpliceLocked)
	rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity-200_000-bob.Splice().Fee-limit)
}

func TestACancelledSpliceThatCannotBeReplacedHasAnAlarmAtOnce(t *testing.T) {
	t.Parallel()
	w, alice, bob := rig.Pair(t, rig.Options{})
	cancelHalfSigned(w, alice, 0)
	w.Heal()
	rig.Replace(bob.Out, func(m *lnwire.TxAckRBF) []lnwire.Message {
		return []lnwire.Message{&lnwire.TxAbort{On: m.On, Data: []byte("never")}}
	})
	w.Advance(rest)
	w.Mine(1)
	w.Advance(rest)
	w.Must(strings.Contains(alice.View().Alarm, "never"), "the alarm has the reason", alice.View())
	reunite(w)
	alice.Agree(0)
	rig.Equal(w, "alarm", alice.View().Alarm, "")
}

func TestAnEndWithNoBalancePaysForTheReplacementWithACoin(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"nothing", "asks for a settlement", "closes", "restarts"} {
		t.Run(then, func(t *testing.T) {
			w := rig.New(t, 1)
			hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
			w.Fund([]*rig.Node{hub}, 4*rig.Coin, 4*rig.Coin)
			w.Fund([]*rig.Node{phone}, 900_000, 900_000)
			e := w.Open(hub, rig.Capacity, 0, phone)[0].Far
			e.Far.Out.HoldAt(lnwire.TypeTxSignatures)
			e.Request(300_000, op.SpliceNow)
			w.Run()
			e.Wire.Cut()
			w.Mine(150)
			rig.Equal(w, "status", e.Splice().Status, op.SpliceFailed)
			added := splice.MinOutput
			switch then {
			case "asks for a settlement":
				added = 200_000
				e.Request(added, op.SpliceAuto)
			case "closes":
				e.Call(&op.Close{Channel: e.Alias})
			case "restarts":
				w.Heal()
				w.Advance(rest)
				e.Crash()
			}
			reunite(w)
			reunite(w)
			if then == "closes" {
				rig.Equal(w, "status", e.View().Status, op.ChannelClosed)
				return
			}
			e.Agree(0)
			rig.Equal(w, "balance", e.View().Local.Sat(), added)
			w.Must(e.Wallet().Spendable > 1_800_000-added-6000, "it has cost two fees", e.Wallet())
		})
	}
}

// halfSignedSpliceIn leaves alice without her peer's tx_signatures, and apart from him.
func halfSignedSpliceIn(t *testing.T, o rig.Options) (w *rig.World, alice *rig.End) {
	t.Helper()
	w, alice, bob := rig.Pair(t, o)
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	alice.Wire.Cut()
	w.Run()
	return w, alice
}

func TestAWithdrawnSpliceInHoldsUpNoPayment(t *testing.T) {
	everywhere(t, 10, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice := halfSignedSpliceIn(t, rig.Options{})
		withdrawn := alice.View().Candidates[0].Funding.Hash
		w.Mine(144)
		wallet := alice.Wallet()
		w.Must(alice.Splice().Status == op.SpliceFailed && wallet.Reserved+wallet.Pending == 0 && len(w.Chain.Mempool()) == 0, "her coin is free, at no cost", wallet)
		strike(w, alice)
		w.Heal()
		calm(w)
		paysBothWays(alice)
		reunite(w)
		alice.Agree(0)
		rig.Equal(w, "what her wallet can spend", alice.Wallet().Spendable, wallet.Spendable)
		for _, m := range rig.Sent[*lnwire.TxSignatures](alice.Out) {
			w.Must(m.TxID != withdrawn, "Alice has never signed it")
		}
	})
}

func TestAnEndThatWasAwayItselfTriesThePeerBeforeItWithdraws(t *testing.T) {
	t.Parallel()
	for peerIsThere, want := range map[bool]op.SpliceStatus{true: op.SpliceLocked, false: op.SpliceFailed} {
		w, alice := halfSignedSpliceIn(t, rig.Options{Features: rig.Standard()})
		alice.Stop()
		w.Mine(150)
		alice.Restart()
		w.Run()
		if peerIsThere {
			w.Heal()
			paysBothWays(alice)
		} else {
			w.Mine(1)
			w.Must(len(w.Chain.Mempool()) == 1, "the next block begins the return of her coin")
		}
		w.Mine(3)
		rig.Equal(w, "status", alice.Splice().Status, want)
	}
}

func TestAnEndThatWasSuspendedOrCutOffTriesThePeerBeforeItWithdraws(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*rig.World, *rig.End){
		"suspended":  func(w *rig.World, e *rig.End) { e.Unsync(); w.Mine(150); w.Advance(time.Minute); e.Wake() },
		"no network": func(w *rig.World, e *rig.End) { e.Lose(rig.Dead); w.Mine(150); w.Advance(time.Hour); e.See() },
		"two starts": func(w *rig.World, e *rig.End) { e.Stop(); w.Mine(150); e.Restart(); w.Advance(time.Second); e.Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice := halfSignedSpliceIn(t, rig.Options{Watchful: true})
			away(w, alice)
			w.Advance(time.Second)
			reunite(w)
			rig.Equal(w, "status", alice.Splice().Status, op.SpliceLocked)
		})
	}
}

func TestACoinOnItsWayBackIsNotAlsoSplicingIn(t *testing.T) {
	t.Parallel()
	w, alice := halfSignedSpliceIn(t, rig.Options{Features: rig.Standard()})
	w.Mine(144)
	w.Must(alice.Wallet().Pending > 0 && alice.View().Pending == 0, "the wallet alone shows it", alice.Wallet(), alice.View())
	w.Heal()
	w.Advance(rest)
	rig.Equal(w, "pending once she has signed", alice.View().Pending, 0)
}

func TestASpliceThatCannotConfirmIsNotPending(t *testing.T) {
	t.Parallel()
	for _, features := range []lnwire.Features{nil, rig.Standard()} {
		w, alice := halfSignedSpliceIn(t, rig.Options{Features: features})
		w.Mine(36)
		rig.Equal(w, "pending", alice.View().Pending, 300_000)
		rig.Equal(w, "abandoned", alice.View().Candidates[0].Abandoned, false)
		if features == nil {
			rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias})
		} else {
			rig.Equal(w, "the cancel", cancelling(w, alice), op.NoAnswer)
		}
		rig.Equal(w, "pending after a cancel", alice.View().Pending, 0)
		rig.Equal(w, "abandoned after a cancel", alice.View().Candidates[0].Abandoned, true)
	}

	w, alice, bob := standardPair(t)
	joinAndSign(w, alice, bob)
	alice.Wire.Cut()
	spendOffered(w, bob)
	w.Mine(2)
	v := alice.View()
	w.Must(v.Pending == 0 && len(v.Candidates) == 1, "nor is one whose input has been spent elsewhere", v)
}

func TestAnOldDiskDoesNotWithdrawASpliceThatHasBeenMined(t *testing.T) {
	t.Parallel()
	w, alice, bob := rig.Pair(t, rig.Options{})
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	alice.Request(-300_000, op.SpliceNow)
	w.Run()
	disk := alice.Backup()
	w.Heal()
	alice.Agree(1)
	alice.Restore(disk)
	w.Mine(40)
	cancel := alice.Call(&op.CancelSplice{Channel: alice.Alias})
	w.Run()
	w.Must(isError(cancel.Answer), "it cannot be cancelled", cancel.Answer)
	w.Mine(110)
	w.Must(alice.Splice().Status != op.SpliceFailed, "it has not failed", alice.Splice())
	reunite(w)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceLocked)
}

// failedAtItsQuote leaves an end with no balance and a withdrawn splice-in, whose fee limit allows no higher rate.
func failedAtItsQuote(t *testing.T, rate ln.FeeRate) (*rig.World, *rig.End) {
	t.Helper()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 4*rig.Coin, 4*rig.Coin)
	w.Fund([]*rig.Node{phone}, 900_000, 900_000)
	e := w.Open(hub, rig.Capacity, 0, phone)[0].Far
	w.Chain.SetFeeRate(rate)
	w.Mine(1)
	request := op.RequestSplice{Key: w.Key(), Channel: e.Alias, Amount: 300_000, Mode: op.SpliceNow}
	request.FeeLimit = rig.Ask[op.SpliceQuote](phone, rig.Ask[op.PriceSplice](phone, &op.QuoteSplice{Request: request})).Fee
	e.Far.Out.HoldAt(lnwire.TypeTxSignatures)
	rig.Ask[op.Splice](phone, &request)
	w.Run()
	e.Wire.Cut()
	w.Mine(150)
	rig.Equal(w, "status", e.Splice().Status, op.SpliceFailed)
	return w, e
}

// withdrawnAtItsQuote brings its peer back. A strict one wants a higher rate all the same, as 0.4.0 does.
func withdrawnAtItsQuote(t *testing.T, rate ln.FeeRate, strict bool) (*rig.World, *rig.End) {
	t.Helper()
	w, e := failedAtItsQuote(t, rate)
	w.Heal()
	if strict {
		rig.Edit(e.Out, func(m *lnwire.TxInitRBF) { m.FeeRate = m.FeeRate * 24 / 25 })
		w.Advance(rest)
		w.Must(strings.Contains(e.View().Alarm, "too low"), "the peer has refused", e.View().Alarm)
	}
	reunite(w)
	return w, e
}

func TestASpliceInThatIsWithdrawnAtItsQuoteIsReplacedAtThatPrice(t *testing.T) {
	t.Parallel()
	for _, rate := range []ln.FeeRate{ln.MinFeeRate, market, 2501, 7777} {
		w, e := withdrawnAtItsQuote(t, rate, false)
		e.Agree(0)
		limit := rig.Events[op.Splice](e.Node)[0].FeeLimit
		rig.Equal(w, "all that it has cost", 1_800_000-e.Wallet().Spendable-e.View().Local.Sat(), limit)
	}
}

func TestTheNextSpliceTakesThePlaceOfAReplacementThatPaysUnderTheMarket(t *testing.T) {
	t.Parallel()
	dear := ln.SatPerVByte(150)
	for _, amount := range []ln.Sat{-50_000, 50_000} {
		w, alice, _ := rig.Pair(t, rig.Options{})
		cancelHalfSigned(w, alice, 0)
		w.Chain.SetFeeRate(dear)
		reunite(w)
		alice.Agree(2)
		request := op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: amount, Mode: op.SpliceNow, FeeLimit: dear.Fee(1000)}
		rig.Ask[op.Splice](alice.Node, &request)
		reunite(w)
		alice.Agree(0)
		rig.Equal(w, "the new request", alice.Splice().Status, op.SpliceLocked)
		if amount < 0 {
			amount -= alice.Splice().Fee
		}
		rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity+amount)
	}
}

func TestTheNextSpliceInEndsOneThatWasWithdrawnAtItsQuote(t *testing.T) {
	t.Parallel()
	w, e := withdrawnAtItsQuote(t, market, true)
	e.Request(200_000, op.SpliceAuto)
	reunite(w)
	e.Agree(0)
	rig.Equal(w, "balance", e.View().Local.Sat(), 200_000)
}

func TestABumpBringsACoinToEndAWithdrawnSplice(t *testing.T) {
	t.Parallel()
	w, e := withdrawnAtItsQuote(t, market, true)
	e.Call(&op.Close{Channel: e.Alias})
	w.Mine(200)
	w.Must(e.View().Alarm != "", "there is an alarm")
	bump := e.Call(&op.BumpSplice{Channel: e.Alias, FeeRate: 2 * market, FeeLimit: 10_000})
	w.Advance(rest)
	rig.Answer[op.Channel](w, bump)
	reunite(w)
	reunite(w)
	rig.Equal(w, "status", e.View().Status, op.ChannelClosed)
}

func TestAWithdrawnSpliceIsReplacedOnAChannelOfTheLeastSize(t *testing.T) {
	t.Parallel()
	w, alice := halfSignedSpliceIn(t, rig.Options{Accept: channel.Acceptance{MinCapacity: rig.Capacity}})
	w.Mine(144)
	reunite(w)
	alice.Agree(0)
	size := alice.View().Capacity
	alice.Request(-50_000, op.SpliceNow)
	reunite(w)
	rig.Equal(w, "capacity after a splice-out", alice.View().Capacity, size)
}

func TestASpliceOutIsNotSpendableWhileItIsNegotiated(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	before := alice.View().Spendable
	bob.Out.HoldAt(lnwire.TypeSpliceAck)
	alice.Request(-300_000, op.SpliceNow)
	w.Run()
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceNegotiating)
	v := alice.View()
	w.Must(v.Queued == -300_000 && v.Spendable < before && v.Spendable.Sat() < v.Local.Sat()-300_000, "its amount is left out", v)
}
