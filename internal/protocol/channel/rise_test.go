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
	"harborlane.example/spliced/internal/protocol/channel"
)

func vanish(e *rig.End) {
	e.Stop()
	e.Wire.Cut()
}

// The commitment pays more than the market throughout its rise, so nothing closes the channel.
func TestAnOpenerCannotMakeABloatedCommitmentCheapAfterARise(t *testing.T) {
	for outputs, refusals := range map[int]int{10: 0, 250: 1} {
		t.Run(fmt.Sprint(outputs), func(t *testing.T) {
			t.Parallel()
			w, hub, phone := reserved(t, ln.SatPerVByte(2))
			w.Fund([]*rig.Node{phone}, 4*rig.Coin)
			phone.SetFeeRate(ln.SatPerVByte(40))
			cheat := w.Open(phone, 16_000_000, 0, hub)[0]
			holdMany(w, cheat, 1, 800_000)
			rig.Equal(w, "small payments", len(holdMany(w, cheat, outputs, 360)), outputs)
			climb(w, 2, 60)
			rig.Equal(w, "status", cheat.Far.View().Status, op.ChannelOpen)
			cheat.Out.Inject(&lnwire.UpdateFee{On: cheat.On, FeeRate: ln.MinFeeRate})
			w.Run()
			rig.Equal(w, "refusals", len(rig.Sent[*lnwire.Warning](cheat.Far.Out)), refusals)
		})
	}
}

func TestAHeldPaymentDoesNotOutlastASlowRiseOnACheapSplice(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	spliceNow(w, cheat, 100_000)
	holdMany(w, cheat, 1, 800_000)
	vanish(cheat)
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	pass(w, 8)
	rig.Equal(w, "status while it lacks little", cheat.Far.View().Status, op.ChannelOpen)
	climb(w, 100, 600)
	w.Must(closeIsMined(w, cheat.Far), "the close is mined", cheat.Far.View())
}

// The splice pays 10 sat/vB, so its peer could publish it with witnesses that make it ten times its size.
func TestARiseClosesAChannelWhoseSpliceThePeerCouldPad(t *testing.T) {
	for _, pads := range []bool{false, true} {
		t.Run(fmt.Sprint(pads), func(t *testing.T) {
			t.Parallel()
			w, cheat := cheapPair(t, lnwire.Offered(), true)
			hub := cheat.Far
			w.Chain.Hold(hub.View().Funding)
			cheat.SetFeeRate(ln.SatPerVByte(10))
			spliceNow(w, cheat, 100_000)
			holdMany(w, cheat, 1, 800_000)
			vanish(cheat)
			if pads {
				hub.Tamper((*channel.Channel).PretendPeerCoinsAreScripts)
			}
			climb(w, 2, 12)
			rig.Equal(w, "status while it could lack little", hub.View().Status, op.ChannelOpen)
			climb(w, 12, 60)
			rig.Equal(w, "whether it has closed", hub.View().Status != op.ChannelOpen, pads)
		})
	}
}

// The money is the payee's, which has only gone to sleep before it signed.
func TestARiseClosesNoChannelForAPaymentThatItsPayeeHasClaimed(t *testing.T) {
	t.Parallel()
	w, payee := cheapPair(t, lnwire.Offered(), true)
	spliceNow(w, payee, 100_000)
	paid := holdMany(w, payee.Far, 1, 800_000)[0]
	payee.Out.HoldAt(lnwire.TypeCommitmentSigned)
	paid.Settle()
	paid.Succeeds()
	vanish(payee)
	climb(w, 100, 600)
	rig.Equal(w, "status", payee.Far.View().Status, op.ChannelOpen)
}

// The close passes 200,000 sat at 36 sat/vB, and the payment within 6 blocks of that.
func TestARiseDoesNotOutrunAPaymentBeforeItsEarlyClose(t *testing.T) {
	t.Parallel()
	w, ends := bloat(t, rig.Plain(), 1, 250_000, false)
	climb(w, 15, 100)
	closedEarly(w, ends[0])
}

// The cheat answers no cut. It fills its allowance with HTLCs that a new connection takes back, and adds them for good when fees have long been high.
func TestHTLCsThatAreNeverSignedKeepNoAllowanceFromLapsing(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, lnwire.Offered(), true)
	hub := cheat.Far
	paid := holdMany(w, cheat, 1, 800_000)[0]
	reconnect := func() {
		cheat.Wire.Reconnect()
		rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
		rig.Edit(hub.Out, func(m *lnwire.ChannelReestablish) { m.Allowance = 0 })
		rig.Replace(hub.Out, func(*lnwire.Allowance) []lnwire.Message { return nil })
		w.Run()
	}
	reconnect()
	for id := range uint64(482) {
		cheat.Out.Inject(&lnwire.UpdateAddHTLC{On: cheat.On, HTLC: 1 + id, Amount: 354_000, Expiry: 1000, Onion: make([]byte, lnwire.OnionSize)})
	}
	w.Run()
	rig.Equal(w, "HTLCs", hub.View().HTLCs, 483)
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	pass(w, 4)
	reconnect()
	for range 480 {
		cheat.Hold(hub, 600_000)
	}
	w.Run()
	w.Must(lackOf(hub, 50) <= 200_000, "the hub's commitment lacks 200,000 sat at most", lackOf(hub, 50))
	w.Must(!robs(w, cheat, paid), "the payment can be enforced", hub.View())
}

func TestAPhoneWithACoinPaysForItsEarlyClose(t *testing.T) { phoneOutrunsARise(t, true) }

func TestAPhoneThatHoldsAPaymentClosesBeforeARisePricesThatOut(t *testing.T) {
	phoneOutrunsARise(t, false)
}

func TestARestartedPhoneCancelsAPaymentThatARiseHasPricedOut(t *testing.T) {
	t.Parallel()
	w, phone, paid := bloatedPhoneWith(t, rig.Options{Features: rig.Plain()}, 50_000_000) // with nothing to forfeit, it would not wait for its peer
	phone.SetAlone(true)
	phone.Crash()
	climb(w, 15, 100)
	rig.Equal(w, "the invoice", invoiceStatus(phone, paid), op.InvoiceCancelled)
}

// No run lasts for a whole grace period.
func TestAPhoneThatNapsClosesEarlyForAPaymentThatItHolds(t *testing.T) {
	t.Parallel()
	w, phone, _ := bloatedPhoneWith(t, rig.Options{Watchful: true, Features: rig.Plain()}, 0)
	for rate := 30.0; rate < 70; rate *= 1.05 {
		w.Chain.SetFeeRate(ln.SatPerVByte(rate))
		phone.Unsync()
		w.Mine(1)
		phone.Wake()
		w.Advance(5 * time.Second)
	}
	closedEarly(w, phone)
}

func phoneOutrunsARise(t *testing.T, settled bool) {
	t.Parallel()
	w, phone, paid := bloatedPhoneWith(t, rig.Options{Features: rig.Plain()}, 0)
	if settled {
		paid.Settle()
	}
	climb(w, 15, 100)
	closedEarly(w, phone)
}

// bloatedPhone has a phone with coins hold a payment of a silent peer's, beside many cheap outputs.
func bloatedPhone(t *testing.T, balance ln.Msat) (*rig.World, *rig.End, *rig.Payment) {
	t.Helper()
	return bloatedPhoneWith(t, rig.Options{Features: lnwire.Offered()}, balance)
}

func bloatedPhoneWith(t *testing.T, o rig.Options, balance ln.Msat) (*rig.World, *rig.End, *rig.Payment) {
	t.Helper()
	w := rig.New(t, 1)
	phone := w.Node("phone", o)
	node := w.Node("cheat", rig.Options{Features: o.Features.Without(lnwire.PrepaidClaims), AnchorReserve: 400_000})
	w.Fund([]*rig.Node{phone, node}, rig.Coin, 4*rig.Coin)
	w.Chain.SetFeeRate(ln.MinFeeRate)
	phone.Features, w.Burst = node.Features, true
	cheat := w.Open(node, 16_000_000, balance, phone)[0]
	paid := holdMany(w, cheat, 1, 380_000)[0]
	rig.Equal(w, "small payments", len(holdMany(w, cheat, 120, 600)), 120)
	vanish(cheat)
	return w, cheat.Far, paid
}

// Half of the payment would not pay for the splice. The cheat could take part in settlements, but this is none.
func TestAHubPaysAtOnceForAMembersStandardSplice(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, rig.Plain(), true)
	for range 3 {
		w.Fund([]*rig.Node{cheat.Node}, slices.Repeat([]ln.Sat{15_000}, 16)...)
	}
	spliceNow(w, cheat, cheat.Wallet().Spendable-20_000)
	holdMany(w, cheat, 1, 160_000)
	vanish(cheat)
	climb(w, 5, 60)
	closedEarly(w, cheat.Far)
}

// The hub's outputs date from a cheap day, and nearly fill a close at 60 sat/vB.
func TestThePeersAllowanceLeavesRoomForOurOlderOutputs(t *testing.T) {
	for _, answers := range []bool{true, false} {
		t.Run(fmt.Sprint(answers), func(t *testing.T) {
			t.Parallel()
			w, cheat := cheapPair(t, lnwire.Offered(), true)
			hub := cheat.Far
			rig.Equal(w, "small payments", len(holdMany(w, hub, 56, 600)), 56)
			holdMany(w, cheat, 1, 800_000)
			if !answers {
				rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
			}
			moveMarket(w, 60)
			pass(w, 3)
			for range 60 {
				hub.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
				cheat.Hold(hub, 600_000)
				w.Run()
			}
			fee := childFee(w, hub)
			w.Must(fee <= 200_000, "the close takes 200,000 sat at most", fee)
		})
	}
}
