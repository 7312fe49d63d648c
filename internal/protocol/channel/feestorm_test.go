package channel_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

// calmPhones returns a hub's ends of channels to phones with no coin, at 5 sat/vB.
func calmPhones(t *testing.T, names ...string) (*rig.World, []*rig.End) {
	t.Helper()
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true})
	var phones []*rig.Node
	for _, name := range names {
		phones = append(phones, w.Node(name, rig.Options{}))
	}
	w.Fund([]*rig.Node{hub}, 6_000_000*ln.Sat(len(names)))
	w.Chain.SetFeeRate(ln.SatPerVByte(5))
	ends := w.Open(hub, 5_000_000, 2_500_000_000, phones...)
	w.Advance(2 * time.Second)
	for _, e := range ends {
		e.Wire.Sent = nil
	}
	return w, ends
}

func TestAClimbingMarketIsFollowedInFewSteps(t *testing.T) {
	t.Parallel()
	w, ends := calmPhones(t, "phone")
	ours := ends[0]
	for market := 7.5; market <= 30; market += 2.5 {
		w.Chain.SetFeeRate(ln.SatPerVByte(market))
		ours.Far.Pay(ours, 50_000_000).Succeeds()
		w.Advance(4 * time.Second)
		rate := ours.Far.View().CommitFeeRate
		w.Must(2*rate >= 3*ln.SatPerVByte(market), "the commitment keeps its margin", market, rate)
	}
	w.Must(len(rig.Sent[*lnwire.UpdateFee](ours.Out)) <= 4, "few fee updates", rig.Sent[*lnwire.UpdateFee](ours.Out))
	for _, e := range []*rig.End{ours, ours.Far} {
		w.Must(len(rig.Sent[*lnwire.Allowance](e.Out)) <= 2, "few cuts", e.Name, rig.Sent[*lnwire.Allowance](e.Out))
	}
	ours.Agree(0)
}

func TestADeepCutIsRaisedWhenThePeerUsesIt(t *testing.T) {
	t.Parallel()
	w, ends := calmPhones(t, "phone")
	ours := ends[0]
	moveMarket(w, 20)
	cut := rig.Last[*lnwire.Allowance](ours.Out).Outputs
	for range 100 {
		ours.Far.Hold(ours, 12_000_000)
		w.Run()
	}
	w.Must(cut < 100 && ours.View().HTLCs == 100, "all are taken", cut, ours.View().HTLCs)
	ours.Wire.Civil()
}

// quietPhone has been away and has come back, without ever having had a payment.
func quietPhone(t *testing.T) (*rig.World, *rig.End) {
	t.Helper()
	w, ends := calmPhones(t, "phone")
	ours := ends[0]
	ours.Wire.Cut()
	w.Advance(time.Minute)
	ours.Wire.Connect()
	w.Advance(5 * time.Second)
	return w, ours
}

func TestAQuietChannelNeedsNoCutInASpike(t *testing.T) {
	t.Parallel()
	w, ours := quietPhone(t)
	for market := 7.5; market <= 30; market += 2.5 {
		moveMarket(w, market)
		ours.Far.Pay(ours, 8_000_000).Succeeds()
	}
	rig.Equal(w, "cuts", len(rig.Sent[*lnwire.Allowance](ours.Out))+len(rig.Sent[*lnwire.Allowance](ours.Far.Out)), 0)
}

func TestAQuietChannelIsAllowedMoreOnceItIsBusy(t *testing.T) {
	t.Parallel()
	for _, toHub := range []bool{true, false} {
		w, payee := quietPhone(t)
		if !toHub {
			payee = payee.Far
		}
		for range 100 {
			payee.Far.Hold(payee, 12_000_000)
			w.Run()
		}
		rig.Equal(w, "HTLCs", payee.View().HTLCs, 100)
		payee.Wire.Civil()
	}
}

func TestAPhonesOwnPaymentWaitsForTheAnswerToACutOnlyIfItIsLarge(t *testing.T) {
	for amount, waits := range map[ln.Msat]bool{150_000_000: false, 250_000_000: true} {
		w, ends := calmPhones(t, "phone")
		phone := ends[0].Far
		phone.Far.Out.Hold()
		phone.SetFeeRate(ln.SatPerVByte(9))
		payment := phone.Pay(phone.Far, amount)
		w.Run()
		rig.Last[*lnwire.Allowance](phone.Out)
		rig.Equal(w, "the signature waits", len(rig.Sent[*lnwire.CommitmentSigned](phone.Out)) == 0, waits)
		phone.Far.Out.Release()
		payment.Succeeds()
	}
}

func TestAnOpenerRaisesNoRateAndOffersNothingUntilACutIsAnswered(t *testing.T) {
	t.Parallel()
	w, ends := calmPhones(t, "phone")
	ours := ends[0]
	ours.Far.Out.Hold()
	moveMarket(w, 30)
	payment := ours.Pay(ours.Far, 50_000_000)
	w.Run()
	w.Must(len(rig.Sent[*lnwire.UpdateFee](ours.Out))+len(rig.Sent[*lnwire.CommitmentSigned](ours.Out)) == 0, "it waits", ours.Out.Names())
	ours.Far.Out.Release()
	payment.Succeeds()
}

func TestACutInTheGreetingNeedsAnAnswerOnlyIfHTLCsMayBeRepeated(t *testing.T) {
	for _, signed := range []int{0, 150} {
		w, ends := calmPhones(t, "phone")
		ours := ends[0]
		w.Burst = true
		ours.Far.Out.Hold()
		for range signed {
			ours.Far.Hold(ours, 600_000)
		}
		w.Run()
		ours.Wire.Cut()
		ours.Far.Out.Release()
		moveMarket(w, 30)
		ours.Wire.Connect()
		w.Advance(5 * time.Second)
		given := rig.Last[*lnwire.ChannelReestablish](ours.Out).Allowance
		w.Must(given > 0 && given < 150, "the greeting has a cut", given)
		rig.Equal(w, "it is asked for again", len(rig.Sent[*lnwire.Allowance](ours.Out)) > 0, signed > 0)
		ours.Wire.Civil()
	}
}

func TestAPeerIsHeldToACutInTheGreeting(t *testing.T) {
	t.Parallel()
	w, ends := calmPhones(t, "phone")
	ours := ends[0]
	w.Burst = true
	ours.Wire.Cut()
	moveMarket(w, 30)
	rig.Edit(ours.Out, func(m *lnwire.ChannelReestablish) { m.Allowance = 0 })
	ours.Wire.Connect()
	w.Advance(5 * time.Second)
	for range 150 {
		ours.Far.Hold(ours, 600_000)
	}
	w.Run()
	w.Must(len(rig.Sent[*lnwire.UpdateAddHTLC](ours.Far.Out)) > 100, "the peer ignores it")
	w.Must(strings.Contains(ours.Log.String(), "more HTLCs than its allowance"), "its burst is refused")
}

func TestTheMostExposedChannelsFollowARiseFirst(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 300_000_000)
	w.Chain.SetFeeRate(ln.SatPerVByte(5))
	ends := w.Open(hub, 50_000_000, 0, slices.Repeat([]*rig.Node{phone}, 5)...)
	exposed := slices.MaxFunc(ends, func(a, b *rig.End) int { return int(a.Alias) - int(b.Alias) })
	exposed.Hold(exposed.Far, 50_000_000)
	w.Advance(2 * time.Second)
	exposed.Wire.Sent = nil
	moveMarket(w, 9)
	updates := rig.Sent[*lnwire.UpdateFee](exposed.Out)
	w.Must(len(updates) > 0 && updates[0].On == exposed.On, "the channel with an HTLC is first", updates)
}

func TestOnlyAnUrgentFeeUpdateEndsTheWaitForTheNextPayment(t *testing.T) {
	for market, urgent := range map[float64]bool{7: false, 11: true} {
		w, ends := calmPhones(t, "phone")
		ours := ends[0]
		for range 7 { // steady traffic
			ours.Far.Pay(ours, 5_000_000).Succeeds()
			w.Advance(time.Second)
		}
		w.Must(!ours.View().Settled, "the last removal lingers")
		w.Chain.SetFeeRate(ln.SatPerVByte(market))
		w.Mine(1)
		rig.Equal(w, "it goes at once", len(rig.Sent[*lnwire.UpdateFee](ours.Out)) > 0, urgent)
		w.Advance(time.Second)
		rig.Equal(w, "rate", ours.Far.View().CommitFeeRate, ln.SatPerVByte(2*market))
	}
}

// Such a peer could add hundreds of outputs afterwards, and so keep our close out of the chain.
func TestAPeerThatAnswersNoCutGetsNoPaymentThrough(t *testing.T) {
	for _, thiefPays := range []bool{true, false} {
		w, ends := calmPhones(t, "phone")
		honest, node := ends[0].Far, w.Node("thief", rig.Options{AnchorReserve: 400_000})
		w.Fund([]*rig.Node{node}, 2*rig.Coin, rig.Coin)
		thief := w.Open(node, 5_000_000, 2_500_000_000, ends[0].Node)[0]
		w.Advance(2 * time.Second)
		rig.Replace(thief.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
		moveMarket(w, 50)
		signed := thief.Far.View().RemoteNumber
		if thiefPays {
			thief.Pay(honest, 190_000_000)
		} else {
			honest.Pay(thief, 190_000_000)
		}
		w.Advance(5 * time.Second)
		w.Must(thief.Far.View().HTLCs == 1, "the payment has reached the channel")
		rig.Equal(w, "the last commitment that the hub signed", thief.Far.View().RemoteNumber, signed)
	}
}

func TestAPhoneTakesNoPaymentFromAHubThatAnswersNoCut(t *testing.T) {
	t.Parallel()
	w, ends := calmPhones(t, "phone")
	hub := ends[0]
	rig.Replace(hub.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
	hub.Far.SetFeeRate(ln.SatPerVByte(9))
	hub.Pay(hub.Far, 90_000_000)
	w.Advance(5 * time.Second)
	rig.Equal(w, "preimages", len(rig.Sent[*lnwire.UpdateFulfillHTLC](hub.Far.Out)), 0)
}

func TestAChannelThatReturnsUnderTheMarketIsRepricedAtOnce(t *testing.T) {
	t.Parallel()
	w, ends := calmPhones(t, "phone")
	ours := ends[0]
	ours.Wire.Cut()
	moveMarket(w, 30)
	ours.Wire.Sent = nil
	ours.Wire.Connect()
	w.Advance(500 * time.Millisecond)
	rig.Equal(w, "fee updates", len(rig.Sent[*lnwire.UpdateFee](ours.Out)), 1)
	w.Must(!ours.View().FeeUpdateDue, "nothing is left for a timer")
}
