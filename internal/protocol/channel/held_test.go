package channel_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func invoiceStatus(payee *rig.End, p *rig.Payment) op.InvoiceStatus {
	return rig.Ask[op.Invoice](payee.Node, &op.GetInvoice{Hash: p.Preimage.Hash()}).Status
}

// settling returns the code with which a payee refuses to settle, or none.
func settling(w *rig.World, payee *rig.End, p *rig.Payment) (code op.Code) {
	call := payee.Call(&op.SettleInvoice{Preimage: p.Preimage})
	w.Run()
	if err, refused := call.Answer.(*op.Error); refused {
		return err.Code
	}
	return code
}

// No block has shown the jump yet, and it is over before the next.
func TestAHeldPaymentIsNotSettledWhileItsCloseCostsMoreThanItSaves(t *testing.T) {
	t.Parallel()
	w, phone, paid := bloatedPhoneWith(t, rig.Options{Features: rig.Plain()}, 0)
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	rig.Equal(w, "the refusal", settling(w, phone, paid), op.Unavailable)
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	settling(w, phone, paid)
	rig.Equal(w, "the invoice", invoiceStatus(phone, paid), op.InvoicePaid)
}

// A close could still be paid for, but the phone would not make one.
func TestARestartedPhoneSettlesNothingInARiseUntilItHasHeardItsPeer(t *testing.T) {
	t.Parallel()
	w, phone, paid := bloatedPhoneWith(t, rig.Options{Features: rig.Plain()}, 4_000_000_000)
	phone.SetAlone(true)
	phone.Crash()
	moveMarket(w, 40)
	rig.Equal(w, "the refusal", settling(w, phone, paid), op.Unavailable)
	phone.Far.Restart()
	phone.Wire.Connect()
	w.Advance(5 * time.Second)
	settling(w, phone, paid)
	rig.Equal(w, "the invoice", invoiceStatus(phone, paid), op.InvoicePaid)
}

// Most of the invoices are on other shards than the channel.
func TestAHubCancelsThePaymentsThatAJumpHasPricedOut(t *testing.T) {
	for _, closing := range []bool{false, true} {
		t.Run(fmt.Sprint(closing), func(t *testing.T) {
			t.Parallel()
			w := rig.New(t, 1)
			hub, node := w.Node("hub", rig.Options{Hub: true, Shards: 4, AnchorReserve: 400_000}), w.Node("cheat", rig.Options{AnchorReserve: 400_000, Features: rig.Plain()})
			w.Fund([]*rig.Node{hub, node}, 5*rig.Coin)
			w.Chain.SetFeeRate(ln.MinFeeRate)
			w.Burst = true
			cheat := w.Open(node, 16_000_000, 0, hub)[0]
			held := holdMany(w, cheat, 4, 100_000)
			rig.Equal(w, "small payments", len(holdMany(w, cheat, 120, 600)), 120)
			vanish(cheat)
			moveMarket(w, 40)
			rig.Equal(w, "an invoice while a close is worth it", invoiceStatus(cheat.Far, held[0]), op.InvoiceHeld)
			w.Chain.SetFeeRate(ln.SatPerVByte(100))
			if closing {
				hub.Call(&op.Close{Channel: cheat.Far.Alias, Force: true})
			}
			pass(w, 1)
			for _, p := range held {
				rig.Equal(w, "the refusal", settling(w, cheat.Far, p), op.Conflict)
			}
		})
	}
}

func TestAPhoneSettlesNothingLargeThatItsCommitmentCouldNotEnforce(t *testing.T) {
	for name, mend := range map[string]func(w *rig.World, hub *rig.End, paid *rig.Payment){
		"its hub comes back": func(w *rig.World, hub *rig.End, paid *rig.Payment) {
			hub.Restart()
			hub.Wire.Connect()
			w.Advance(5 * time.Second)
			settling(w, hub.Far, paid)
			paid.Succeeds()
		},
		"it has a coin": func(w *rig.World, hub *rig.End, paid *rig.Payment) {
			w.Fund([]*rig.Node{hub.Far.Node}, 200_000)
			settling(w, hub.Far, paid)
			settling(w, hub.Far, paid)
			pass(w, blocksLeft(w, hub)-1)
			w.Must(closeIsMined(w, hub.Far), "the payment can be enforced", hub.Far.View())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, hub := coinlessPhoneWith(t, rig.Plain())
			paid := holdMany(w, hub, 1, 800_000)[0]
			vanish(hub)
			climb(w, 30, 80)
			for range 2 {
				rig.Equal(w, "the refusal", settling(w, hub.Far, paid), op.Unavailable)
			}
			mend(w, hub, paid)
			rig.Equal(w, "the invoice", invoiceStatus(hub.Far, paid), op.InvoicePaid)
		})
	}
}

// The market is only just past the commitment, and the app tries again in every block.
func TestAHeldPaymentThatCannotBeEnforcedEndsCancelled(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhoneWith(t, rig.Plain())
	paid := holdMany(w, hub, 1, 800_000)[0]
	vanish(hub)
	w.Chain.SetFeeRate(hub.Far.View().CommitFeeRate + ln.SatPerVByte(1))
	for range blocksLeft(w, hub) {
		pass(w, 1)
		w.Must(settling(w, hub.Far, paid) != "", "settling is refused")
	}
	rig.Equal(w, "the invoice", invoiceStatus(hub.Far, paid), op.InvoiceCancelled)
}

func TestAPhoneSettlesASmallPaymentInAnyMarket(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhoneWith(t, rig.Plain())
	paid := holdMany(w, hub, 1, 90_000)[0]
	hub.Out.HoldAt(lnwire.TypeUpdateFee)
	moveMarket(w, 80)
	settling(w, hub.Far, paid)
	rig.Equal(w, "the invoice", invoiceStatus(hub.Far, paid), op.InvoicePaid)
}

func TestAPhoneSettlesNothingLargeByAnOldRate(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true, Features: rig.Plain()}), w.Node("phone", rig.Options{Watchful: true})
	w.Fund([]*rig.Node{hub}, rig.Coin)
	ours := w.Open(hub, 2_000_000, 0, phone)[0]
	paid := holdMany(w, ours, 1, 800_000)[0]
	phone.Lose(rig.Estimating)
	w.Advance(15 * time.Minute)
	rig.Equal(w, "why it is blind", phone.Sight().Reason, "")
	rig.Equal(w, "the refusal", settling(w, ours.Far, paid), op.Unavailable)
	phone.See()
	w.Advance(time.Second)
	settling(w, ours.Far, paid)
	paid.Succeeds()
}

func TestAHubChecksAHeldPaymentOnTheShardOfItsChannel(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Shards: 8, AnchorReserve: 400_000})
	node := w.Node("cheat", rig.Options{AnchorReserve: 400_000, Features: rig.Plain()})
	w.Fund([]*rig.Node{hub, node}, 5*rig.Coin)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.Burst = true
	cheat := w.Open(node, 16_000_000, 0, hub)[0]
	held := slices.DeleteFunc(holdMany(w, cheat, 4, 100_000), func(p *rig.Payment) bool {
		hash := p.Preimage.Hash()
		return hub.ShardOf(hash[:]) == cheat.Far.Shard()
	})
	holdMany(w, cheat, 120, 600)

	cheat.Far.Shard().Stop()
	call := hub.Call(&op.SettleInvoice{Preimage: held[0].Preimage})
	w.Advance(5 * time.Second)
	rig.Equal(w, "the refusal while that shard is down", rig.Answer[op.Error](w, call).Code, op.Unavailable)
	cheat.Wire.Cut()
	w.Heal()
	w.Advance(5 * time.Second)
	rig.Equal(w, "the invoice after a late answer", invoiceStatus(cheat.Far, held[0]), op.InvoiceHeld)
	held[0].Settle()
	held[0].Succeeds()

	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	w.Must(settling(w, cheat.Far, held[1]) != "", "a payment that a spike has priced out is not settled")
}

func TestAPhoneWhoseCloseIsUnminedSettlesIfItHasACoin(t *testing.T) {
	t.Parallel()
	for _, coin := range []bool{true, false} {
		w, hub := coinlessPhone(t)
		paid := holdMany(w, hub, 1, 800_000)[0]
		if coin {
			w.Fund([]*rig.Node{hub.Far.Node}, 200_000)
		}
		vanish(hub)
		w.Chain.SetFeeRate(ln.SatPerVByte(100))
		hub.Far.Call(&op.Close{Channel: hub.Far.Alias, Force: true})
		w.Run()
		w.Must(len(w.Chain.Mempool()) > 0, "the close is out")
		rig.Equal(w, "it settles", settling(w, hub.Far, paid) == "", coin)
	}
}

// The hub has spent its side, so the commitment cannot follow the market.
func TestAPhoneWithNoCoinSettlesAWindowedPaymentInASpike(t *testing.T) {
	t.Parallel()
	for _, honest := range []bool{true, false} {
		w := rig.New(t, 1)
		hub, phone := w.Node("hub", rig.Options{Hub: true, AnchorReserve: 400_000}), w.Node("phone", rig.Options{})
		w.Fund([]*rig.Node{hub}, 3*rig.Coin, rig.Coin)
		w.Chain.SetFeeRate(ln.SatPerVByte(2))
		opener := w.Open(hub, 200_000, 0, phone)[0]
		amount := opener.View().Spendable
		paid := opener.Hold(opener.Far, amount)
		w.Run()
		moveMarket(w, 60)
		if honest {
			rig.Equal(w, "the refusal", settling(w, opener.Far, paid), "")
			paid.Succeeds()
			continue
		}
		left := blocksLeft(w, opener)
		opener.Wire.Cut()
		rig.Equal(w, "the refusal", settling(w, opener.Far, paid), "")
		pass(w, left+50)
		w.Chain.SetFeeRate(ln.SatPerVByte(5))
		pass(w, 20)
		got := phone.Wallet().Spendable + opener.Far.View().Recovering
		w.Must(closeIsMined(w, opener.Far) && got > 9*amount.Sat()/10, "a silent hub cannot take it back", got)
		paid.Succeeds()
	}
}
