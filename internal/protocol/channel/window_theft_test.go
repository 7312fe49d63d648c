package channel_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// A payer gets the preimages, and then tries to keep the money by delaying the close. These tests go by who ends with it.

// outcome counts the outputs of the payments' amount in the mined close, by how they were spent.
type outcome struct{ claimed, takenBack, unspent int }

func outcomeOf(w *rig.World, payee *rig.End, amount ln.Sat) (o outcome) {
	w.T.Helper()
	closed, _ := w.Chain.Lookup(payee.View().ClosingTx)
	w.Must(closed.Height != 0, "a commitment is mined", payee.View())
	for i, out := range closed.Tx.TxOut {
		if ln.Sat(out.Value) != amount {
			continue
		}
		switch witness := minedWitness(w, wire.OutPoint{Hash: closed.ID, Index: uint32(i)}); {
		case witness == nil:
			o.unspent++
		case len(witness[len(witness)-2]) == len(ln.Preimage{}):
			o.claimed++
		default:
			o.takenBack++
		}
	}
	return o
}

func minedWitness(w *rig.World, at wire.OutPoint) wire.TxWitness {
	for _, spender := range w.Chain.Spenders(at) {
		for _, in := range spender.Tx.TxIn {
			if spender.Height != 0 && in.PreviousOutPoint == at {
				return in.Witness
			}
		}
	}
	return nil
}

// silentPayer is a payer that has fallen silent on payments of one amount.
type silentPayer struct {
	*rig.World
	thief *rig.End
	paid  []*rig.Payment
}

// fallsSilent has the thief stop, and its payee settle.
func fallsSilent(w *rig.World, thief *rig.End, paid []*rig.Payment) silentPayer {
	w.T.Helper()
	w.Must(len(paid) > 0, "a payment is taken")
	vanish(thief)
	for _, p := range paid {
		rig.Equal(w, "the refusal to settle", settling(w, thief.Far, p), "")
	}
	return silentPayer{w, thief, paid}
}

func (h silentPayer) expire(blocksMore uint32) {
	pass(h.World, blocksLeft(h.World, h.thief)+blocksMore)
}

// closes brings the thief back, and mines until a commitment is in a block.
func (h silentPayer) closes() {
	h.thief.Restart()
	for blocks := 0; !closeIsMined(h.World, h.thief); blocks++ {
		h.Must(blocks < 300, "the thief gets a commitment mined", h.thief.View())
		pass(h.World, 1)
	}
}

func (h silentPayer) amount() ln.Sat { return h.paid[0].Request.(*op.Pay).Amount.Sat() }

func (h silentPayer) fails() {
	h.T.Helper()
	rig.Equal(h.World, "the outcome", outcomeOf(h.World, h.thief.Far, h.amount()), outcome{claimed: len(h.paid)})
	for _, p := range h.paid {
		rig.Equal(h.World, "the invoice", invoiceStatus(h.thief.Far, p), op.InvoicePaid)
	}
}

// delays are the ways to keep a payee's close out of blocks. Each leaves the market high.
var delays = map[string]func(*testing.T) silentPayer{
	"the market passes a phone with no coin": func(t *testing.T) silentPayer {
		w, hub := coinlessPhone(t)
		defer moveMarket(w, 300)
		return fallsSilent(w, hub, holdMany(w, hub, 1, 800_000))
	},
	"the market passes a phone that held the payment": func(t *testing.T) silentPayer {
		w, hub := coinlessPhone(t)
		paid := holdMany(w, hub, 1, 800_000)
		hub.Wire.Cut()
		moveMarket(w, 70)
		return fallsSilent(w, hub, paid)
	},
	"a settlement is left under the market": func(t *testing.T) silentPayer {
		w, hub := coinlessPhone(t)
		moveMarket(w, 14)
		cheapSplices["settlement"](w, hub)
		hub.Agree(1)
		moveMarket(w, 25)
		return fallsSilent(w, hub, holdMany(w, hub, 1, 800_000))
	},
	"fees jump over a large splice": func(t *testing.T) silentPayer {
		w, cheat := cheapPair(t, lnwire.Offered(), true)
		for range 3 {
			w.Fund([]*rig.Node{cheat.Node}, slices.Repeat([]ln.Sat{15_000}, 16)...)
		}
		moveMarket(w, 5)
		spliceNow(w, cheat, cheat.Wallet().Spendable-20_000)
		defer moveMarket(w, 200)
		return fallsSilent(w, cheat, holdMany(w, cheat, 1, 300_000))
	},
	"outputs follow a jump at once": func(t *testing.T) silentPayer {
		w, cheat := cheapPair(t, lnwire.Offered(), true)
		cheat.Far.Pay(cheat, cheat.Far.View().Spendable).Succeeds() // or the close would be paid for to free the hub's balance
		paid := holdMany(w, cheat, 1, 300_000)
		rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
		moveMarket(w, 50)
		cheat.Far.Out.Hold() // An honest node takes back nothing whose preimage it has seen.
		rig.Equal(w, "the refusal to settle", settling(w, cheat.Far, paid[0]), "")
		for range 200 {
			cheat.Hold(cheat.Far, 600_000)
		}
		w.Run()
		vanish(cheat)
		return silentPayer{w, cheat, paid}
	},
	"fees triple over many small payments": func(t *testing.T) silentPayer {
		h := smallPayments(t)
		defer moveMarket(h.World, 15)
		return fallsSilent(h.World, h.thief, h.paid)
	},
	"fees triple while many small payments are held": func(t *testing.T) silentPayer {
		h := smallPayments(t)
		h.thief.Wire.Cut()
		climb(h.World, 5, 20)
		return fallsSilent(h.World, h.thief, h.paid)
	},
	"fees rise while a restarted phone waits for its peer": func(t *testing.T) silentPayer {
		w, phone, paid := bloatedPhone(t, 4_000_000_000)
		settling(w, phone, paid)
		phone.SetAlone(true)
		phone.Crash()
		climb(w, 15, 400)
		return silentPayer{w, phone.Far, []*rig.Payment{paid}}
	},
}

// smallPayments has a hub hold a pile of payments that are just worth claiming.
func smallPayments(t *testing.T) silentPayer {
	w, hub, phone := reserved(t, ln.SatPerVByte(5))
	thief := w.Open(phone, 5_000_000, 0, hub)[0]
	paid := holdMany(w, thief, pile, 2910)
	rig.Equal(w, "payments", len(paid), pile)
	return silentPayer{w, thief, paid}
}

// The market stays high until long after the expiry. Then the close is mined while the payee is off for nearly the whole window.
func TestDelayingACloseGainsAPayerNothing(t *testing.T) {
	t.Parallel()
	for name, delay := range delays {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := delay(t)
			h.expire(200)
			h.thief.Far.Stop()
			h.Chain.SetFeeRate(ln.MinFeeRate)
			h.closes()
			pass(h.World, bolt3.ClaimWindow-3)
			h.thief.Far.Restart()
			pass(h.World, 10)
			h.fails()
		})
	}
}

// The peer may always add 8 outputs, and the hub's own from a cheap day have left no room for them.
func TestAPayerCannotMakeACloseCostMoreThanHalfOfItsPayment(t *testing.T) {
	t.Parallel()
	const amount = 300_000
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	hub := cheat.Far
	hub.Pay(cheat, hub.View().Spendable-64*600_000).Succeeds() // or the close would be paid for to free the hub's balance
	rig.Equal(w, "small payments", len(holdMany(w, hub, 64, 600)), 64)
	paid := holdMany(w, cheat, 1, amount)
	rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
	moveMarket(w, 60)
	pass(w, 3)
	hub.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	for range 7 {
		cheat.Hold(hub, 600_000)
	}
	w.Run()
	funds := func() ln.Sat { v := hub.Wallet(); return v.Spendable + v.Pending + v.Reserved + v.AnchorReserve }
	h, had := fallsSilent(w, cheat, paid), funds()
	h.expire(20)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	h.closes()
	pass(w, 10)
	h.fails()
	w.Must(had-funds() <= amount/2, "the hub pays at most half", had-funds())
}

// If the phone relied on its window, the hub would only have to wait for it to be off for a day.
func TestAPhoneClosesInTimeThoughItsPaymentHasAWindow(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	h := fallsSilent(w, hub, holdMany(w, hub, 1, 800_000))
	h.expire(0)
	h.fails()
	hub.Far.Stop()
	h.closes()
	pass(w, 160)
	hub.Far.Restart()
	pass(w, 10)
	h.fails()
}

// If the hub relied on its window, the payer would only have to wait for a day of high fees.
func TestAHubClosesInTimeForSmallPaymentsThatHaveAWindow(t *testing.T) {
	t.Parallel()
	h := smallPayments(t)
	fallsSilent(h.World, h.thief, h.paid).expire(0)
	h.Chain.SetFeeRate(ln.SatPerVByte(25))
	h.closes()
	pass(h.World, 160)
	h.fails()
}

func TestAPhoneThatCannotPayDefersItsCloseOnlyUntilItCan(t *testing.T) {
	t.Parallel()
	for name, relief := range map[string]func(*rig.World, *rig.End){
		"fees fall":      func(w *rig.World, _ *rig.End) { moveMarket(w, 30) },
		"it gets a coin": func(w *rig.World, phone *rig.End) { w.Fund([]*rig.Node{phone.Node}, 300_000, 300_000) },
		"fees fall after it has restarted": func(w *rig.World, phone *rig.End) {
			phone.SetAlone(true)
			phone.Crash()
			moveMarket(w, 30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhone(t)
			h, phone := fallsSilent(w, hub, holdMany(w, hub, 1, 800_000)), hub.Far
			moveMarket(w, 150)
			h.expire(50)
			v := phone.View()
			w.Must(v.Status == op.ChannelOpen && strings.Contains(v.Alarm, "144 blocks"), "it relies on its window, and says so", v)
			relief(w, phone)
			pass(w, 8)
			h.fails()
		})
	}
}

// On the payer's commitment the claim pays its fee out of the HTLC, so the phone needs no coin.
func TestAPayerGainsNothingByClosingInASpikeThatOutlastsTheWindow(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	w.Fund([]*rig.Node{hub.Node}, rig.Coin, rig.Coin)
	paid := holdMany(w, hub, 1, 800_000)
	commitment := hub.Commitments()[0].Tx
	h := fallsSilent(w, hub, paid)
	moveMarket(w, 300)
	h.expire(5)
	rig.Equal(w, "commitments of the phone's that the thief could have mined", len(hub.Far.Broadcast), 0)
	w.Must(w.Chain.Force(commitment) == nil, "it is mined")
	h.closes()
	pass(w, 160)
	h.fails()
}

func TestAPhoneThatRunsOnceInTheWindowOutbidsASmallRise(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	w.Fund([]*rig.Node{hub.Node}, rig.Coin)
	h, phone := fallsSilent(w, hub, holdMany(w, hub, 1, 800_000)), hub.Far
	phone.Stop()
	h.expire(5)
	h.closes()
	phone.Restart()
	w.Advance(5 * time.Second)
	phone.Stop()
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	pass(w, 1)
	phone.Mute = true
	phone.Restart()
	pass(w, 160)
	h.fails()
}

// No claim can pay for itself, so once the window is over it is a race.
func TestOpenBugFeesThatTripleForAWholeWindowLeaveSmallPaymentsUnclaimed(t *testing.T) {
	t.Parallel()
	h := smallPayments(t)
	fallsSilent(h.World, h.thief, h.paid)
	h.Chain.SetFeeRate(ln.SatPerVByte(25))
	pass(h.World, 7)
	h.Must(strings.Contains(h.thief.Far.View().Alarm, "take them back"), "there is an alarm", h.thief.Far.View())
	h.expire(5)
	h.closes()
	pass(h.World, bolt3.ClaimWindow)
	got := outcomeOf(h.World, h.thief.Far, h.amount())
	openbugs.Expect(t, "money-5", ln.Sat(pile-got.claimed)*h.amount() <= 100_000, "a payer can take back at most 100,000 sat", got)
}

// asksForClose has the hub send an error, and keep its own commitment back.
func asksForClose(w *rig.World, hub *rig.End) {
	hub.Mute = true
	hub.Far.Out.Hold() // An honest node takes back nothing whose preimage it has seen.
	hub.Call(&op.Close{Channel: hub.Alias, Force: true})
	w.Run()
	rig.Equal(w, "the phone's channel", hub.Far.View().Status, op.ChannelForceClosing)
	vanish(hub)
}

func TestAPayersErrorGetsNoCommitmentFromAPhoneThatCouldNotClaimOnIt(t *testing.T) {
	t.Parallel()
	for name, relief := range map[string]func(*rig.World, *rig.End){
		"fees fall":      func(w *rig.World, _ *rig.End) { moveMarket(w, 30) },
		"it gets a coin": func(w *rig.World, phone *rig.End) { w.Fund([]*rig.Node{phone.Node}, 300_000, 300_000) },
		"its user insists": func(w *rig.World, phone *rig.End) {
			phone.Call(&op.Close{Channel: phone.Alias, Force: true})
			w.Run()
			w.Must(len(phone.Broadcast) > 0, "it publishes")
			moveMarket(w, 30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhone(t)
			h, phone := silentPayer{w, hub, holdMany(w, hub, 1, 800_000)}, hub.Far
			phone.Out.Hold()
			settling(w, phone, h.paid[0])
			moveMarket(w, 150)
			asksForClose(w, hub)
			phone.Crash()
			h.expire(50)
			rig.Equal(w, "transactions published", len(phone.Broadcast), 0)
			w.Must(strings.Contains(phone.View().Alarm, "144 blocks"), "it says that it relies on its window", phone.View())
			relief(w, phone)
			pass(w, 8)
			h.fails()
		})
	}
}

func TestAPhoneSettlesNothingThatItCouldNotClaimOnItsOwnMinedCommitment(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	h, phone := silentPayer{w, hub, holdMany(w, hub, 1, 800_000)}, hub.Far
	asksForClose(w, hub)
	pass(w, 125)
	w.Must(closeIsMined(w, phone), "its commitment is mined")
	moveMarket(w, 150)
	rig.Equal(w, "the refusal to settle", settling(w, phone, h.paid[0]), op.Unavailable)
	w.Fund([]*rig.Node{phone.Node}, 300_000)
	pass(w, 1)
	rig.Equal(w, "the refusal once it has a coin", settling(w, phone, h.paid[0]), "")
	pass(w, 1)
	h.fails()
}

func TestOpenBugAPayerHoldsACoinlessPhonesCloseUpUntilALongSpike(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	w.Chain.Hold(hub.View().Funding)
	h := fallsSilent(w, hub, holdMany(w, hub, 1, 800_000))
	h.expire(100)
	w.Chain.SetFeeRate(ln.SatPerVByte(150))
	w.Must(w.Chain.Force(hub.Far.Broadcast[0]) == nil, "the phone's commitment is mined")
	pass(w, bolt3.ClaimWindow)
	w.Must(strings.Contains(hub.Far.View().Alarm, "coin"), "it asks for a coin", hub.Far.View())
	openbugs.Expect(t, "window-3", outcomeOf(w, hub.Far, h.amount()).claimed == 1, "a phone with no coin claims within the window")
}

// This is the bound on the bug above. The last case shows why no prepaid fee would end it: the payer chooses the parts.
func TestWhatAPayerCanTakeByChoosingWhenAPhonesCommitmentIsMined(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		parts        int
		market       float64
		coin, claims bool
	}{
		"fees nearly triple":                       {parts: 1, market: 89, claims: true},
		"fees rise fivefold, and it gets a coin":   {parts: 1, market: 150, coin: true, claims: true},
		"the same, but no part is worth its claim": {parts: 24, market: 150, coin: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhone(t)
			w.Burst = true
			w.Chain.Hold(hub.View().Funding)
			h := fallsSilent(w, hub, holdMany(w, hub, c.parts, 600_000/ln.Sat(c.parts)))
			h.expire(100)
			w.Chain.SetFeeRate(ln.SatPerVByte(c.market))
			w.Must(w.Chain.Force(hub.Far.Broadcast[0]) == nil, "the phone's commitment is mined")
			pass(w, bolt3.ClaimWindow-10)
			if c.coin {
				w.Fund([]*rig.Node{hub.Far.Node}, 1_000_000)
			}
			pass(w, 3)
			want := outcome{unspent: c.parts}
			if c.claims {
				want = outcome{claimed: c.parts}
			}
			rig.Equal(w, "the outcome", outcomeOf(w, hub.Far, h.amount()), want)
		})
	}
}

func TestARestartedPhoneWithACoinClosesInASpikeThoughItRunsOnlyBriefly(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	phone := hub.Far
	w.Fund([]*rig.Node{phone.Node}, 300_000)
	h := fallsSilent(w, hub, holdMany(w, hub, 1, 800_000))
	phone.SetAlone(true)
	moveMarket(w, 150)
	for range blocksLeft(w, hub) / 4 {
		phone.Stop()
		w.Mine(4)
		phone.Restart()
		w.Advance(5 * time.Second)
	}
	h.fails()
}

func TestAPhoneThatSleptThroughAnExpirySaysThatItMustKeepRunning(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	h, phone := fallsSilent(w, hub, holdMany(w, hub, 1, 800_000)), hub.Far
	phone.SetAlone(true)
	phone.Stop()
	h.expire(20)
	phone.Restart()
	pass(w, 5)
	w.Must(phone.View().Needed && strings.Contains(phone.View().Alarm, "144 blocks"), "the app is told", phone.View())
	h.closes()
	pass(w, 5)
	h.fails()
	w.Must(!phone.View().Needed, "it may sleep again")
}

// The payer can start the window at any time, so a run on the next day may be too late.
func TestAPhoneIsNeededFromTheMomentThatItSettles(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	held, phone := holdMany(w, hub, 1, 800_000), hub.Far
	w.Must(!phone.View().Needed, "a held payment is not at risk")
	fallsSilent(w, hub, held)
	w.Must(phone.View().Needed && blocksLeft(w, hub) > 36, "the app is told long before the claim is due", phone.View())
	phone.Stop()
	phone.Restart()
	w.Must(phone.View().Needed, "and in its next run", phone.View())
}
