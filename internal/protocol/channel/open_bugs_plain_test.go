package channel_test

import (
	"slices"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// The claim window ends these thefts. They still work for a payer that leaves it out, and together are unlisted-5.

const enforceable = "a plain payment that is taken can be enforced"

func TestOpenBugAJumpInFeesPricesOutACloseOnASplice(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, rig.Plain(), true)
	for range 3 {
		w.Fund([]*rig.Node{cheat.Node}, slices.Repeat([]ln.Sat{15_000}, 16)...)
	}
	moveMarket(w, 5)
	spliceNow(w, cheat, cheat.Wallet().Spendable-20_000)
	paid := fallsSilent(w, cheat, holdMany(w, cheat, 1, 300_000)).paid[0]
	rig.Equal(w, "the invoice", invoiceStatus(cheat.Far, paid), op.InvoicePaid)
	w.Chain.SetFeeRate(ln.SatPerVByte(200))
	openbugs.Expect(t, "money-4, unlisted-5", !robs(w, cheat, paid), enforceable)
}

func TestOpenBugAMemberIsRobbedOverASettlementThatTheMarketHasJustLeft(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhoneWith(t, rig.Plain())
	moveMarket(w, 14)
	cheapSplices["settlement"](w, hub)
	hub.Agree(1)
	moveMarket(w, 25)
	taken := holdMany(w, hub, 1, 800_000)
	openbugs.Expect(t, "spike-6, unlisted-5", len(taken) == 0 || !robs(w, hub, taken[0]), enforceable)
}

func TestOpenBugOutputsThatFollowAJumpAtOncePriceOutAClose(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, rig.Plain(), true)
	cheat.Far.Pay(cheat, cheat.Far.View().Spendable).Succeeds() // or the close would be paid for to free the hub's balance
	paid := holdMany(w, cheat, 1, 300_000)[0]
	rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
	moveMarket(w, 50)
	settling(w, cheat.Far, paid)
	rig.Equal(w, "the invoice", invoiceStatus(cheat.Far, paid), op.InvoicePaid)
	for range 200 {
		cheat.Hold(cheat.Far, 600_000)
	}
	w.Run()
	openbugs.Expect(t, "guile-7, unlisted-5", !robs(w, cheat, paid), enforceable)
}

func TestOpenBugThePeersFewOutputsComeOnTopOfAFullClose(t *testing.T) {
	t.Parallel()
	w, cheat := cheapPair(t, rig.Plain(), true)
	hub := cheat.Far
	rig.Equal(w, "small payments", len(holdMany(w, hub, 64, 600)), 64)
	holdMany(w, cheat, 1, 800_000)
	rig.Replace(cheat.Out, func(*lnwire.AllowanceAck) []lnwire.Message { return nil })
	moveMarket(w, 60)
	pass(w, 3)
	rig.Equal(w, "the alarm before them", hub.View().Alarm, "")
	hub.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	for range 7 {
		cheat.Hold(hub, 600_000)
	}
	w.Run()
	fee := childFee(w, hub)
	openbugs.Expect(t, "ploys-3", fee <= 200_000, "the close takes 200,000 sat at most", fee)
}

func TestOpenBugAPileThatIsHeldThroughARiseIsGivenUp(t *testing.T) {
	t.Parallel()
	claims := func(rises bool) int {
		w, hub, phone := reserved(t, ln.SatPerVByte(5))
		phone.Features = rig.Plain()
		theirs := w.Open(phone, 5_000_000, 0, hub)[0]
		held := holdMany(w, theirs, pile, 2910)
		vanish(theirs)
		if rises {
			climb(w, 5, 20)
		}
		for _, p := range held {
			p.Settle()
		}
		pass(w, blocksLeft(w, theirs)-1)
		return claimed(w, theirs.Far)
	}
	if calm := claims(false); calm != pile {
		t.Fatalf("%d of %d are claimed with no rise", calm, pile)
	}
	openbugs.Expect(t, "ruses-4", claims(true) == pile, "held payments are claimed after a slow rise")
}

// closesAheadOfARise has a phone restart with a settled payment of 380,000 sat in a bloated commitment, and fees climb.
func closesAheadOfARise(t *testing.T, features lnwire.Features, balance ln.Msat) bool {
	w, phone, paid := bloatedPhoneWith(t, rig.Options{Features: features}, balance)
	settling(w, phone, paid)
	phone.SetAlone(true)
	phone.Crash()
	climb(w, 15, 100)
	rig.Equal(w, "the invoice", invoiceStatus(phone, paid), op.InvoicePaid)
	return closeIsMined(w, phone)
}

// Its disk could be a snapshot.
func TestARestartedPhoneRisksAnEarlyCloseOnlyForLargePlainClaims(t *testing.T) {
	t.Parallel()
	if !closesAheadOfARise(t, rig.Plain(), 1_000_000_000) {
		t.Error("it waits, though the rise will lose it a plain payment")
	}
	if closesAheadOfARise(t, lnwire.Offered(), 1_000_000_000) {
		t.Error("it publishes, though the window protects the payment")
	}
}

func TestOpenBugARestartedPhoneWaitsWhileARisePricesOutItsClose(t *testing.T) {
	t.Parallel()
	openbugs.Expect(t, "exposure-2", closesAheadOfARise(t, rig.Plain(), 4_000_000_000), "the close is mined while it can be paid for")
}
