package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAPeerBurnsOurMoneyAsTheFeeOfACloseAtNoCost(t *testing.T) {
	t.Parallel()
	const capacity = 2_000_000
	w, hub, phone := reserved(t, ln.SatPerVByte(30))
	theirs := w.Open(hub, capacity, 200_000_000, phone)[0].Far
	w.Advance(2 * time.Second)
	fee := func() (fee int64) {
		for _, out := range theirs.Commitments()[0].Tx.TxOut {
			fee -= out.Value
		}
		return capacity + fee
	}
	idle := fee()
	holdMany(w, theirs, 40, 600)
	openbugs.ExpectOver(t, "unlisted-13", fee()-idle, 40*600, 103_200, "a peer burns no more of our money than it puts at stake")
}

func TestOpenBugAPayeeThatSleepsThroughItsWindowLosesThePayment(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	w.Fund([]*rig.Node{hub.Node}, rig.Coin)
	h := fallsSilent(w, hub, holdMany(w, hub, 1, 800_000))
	hub.Far.Stop()
	h.expire(5)
	h.closes()
	pass(w, bolt3.ClaimWindow+6)
	hub.Far.Restart()
	pass(w, 3)
	got := outcomeOf(w, hub.Far, h.amount())
	openbugs.Expect(t, "unlisted-11", got.takenBack == 0, "a paid invoice stays paid", got)
}

func TestOpenBugHighFeesLimitThePaymentsBetweenHonestEnds(t *testing.T) {
	t.Parallel()
	w, hub := coinlessPhone(t)
	w.Burst = true
	taken := len(holdMany(w, hub, 50, 10_000))
	openbugs.Expect(t, "unlisted-44", taken == 50, "a channel carries 50 payments at once at 30 sat/vB", taken)
}
