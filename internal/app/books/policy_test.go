package books_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/lab/rig"
)

const (
	fitsOnce ln.Msat = 150_000_000
	week             = 7 * 24 * time.Hour
)

func (a *arrival) setPolicy(n *rig.Node, policy op.Receiving) *op.Receiving {
	policy.Hub = a.hub.ID
	call := n.Groups[1].Call(&op.SetReceiving{Policy: policy})
	a.Run()
	return rig.Answer[op.Receiving](a.World, call)
}

func (a *arrival) placeStanding(n *rig.Node, r op.PlaceStandingOrder) any {
	r.Peer, r.Until = a.hub.ID, a.Now().Add(week)
	call := n.Groups[1].Call(&r)
	a.Run()
	return call.Answer
}

// byPolicy returns a payment of an invoice for a week, which states an amount or zero.
func (a *arrival) byPolicy(n *rig.Node, policy op.Receiving, stated, paid ln.Msat) *op.Pay {
	set, key := a.setPolicy(n, policy), a.Key()
	order, preimage := a.placeStanding(n, op.PlaceStandingOrder{Amount: stated}).(*op.ChannelOrder), ln.Preimage(sha256.Sum256([]byte(key)))
	add := &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Amount: stated, Expires: a.Now().Add(week)}
	add.FollowPolicy(set)
	rig.Ask[op.Invoice](n, add)
	return &op.Pay{Key: key, Payee: n.ID, Hash: preimage.Hash(), Amount: paid, FinalDelta: 200, Hints: liquidity.HintsTo(order.Hint), MultiPart: true}
}

var paysTheFee = op.Receiving{FeeLimit: openingFee}

func (a *arrival) newcomer() (*rig.Node, *rig.Wire) {
	n := a.Node("newcomer", rig.Options{})
	return n, a.Connect(n, a.hub)
}

func (a *arrival) hubRows(table string) (n int) {
	for _, g := range a.hub.Groups {
		n += len(g.Keys(table))
	}
	return n
}

func TestAnInvoiceBuysRoomOnlyIfItsChannelsHasGone(t *testing.T) {
	for name, c := range map[string]struct {
		splits bool
		stated ln.Msat
	}{"whole": {false, fitsOnce}, "in parts": {true, fitsOnce}, "no amount": {false, 0}, "no amount, in parts": {true, 0}} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			first, second := a.byPolicy(a.phone.Node, paysTheFee, c.stated, fitsOnce), a.byPolicy(a.phone.Node, paysTheFee, c.stated, fitsOnce)
			before := a.phone.View().Local
			for i, pay := range []*op.Pay{first, second} {
				if c.splits {
					payer := a.Node([]string{"ann", "bob"}[i], rig.Options{})
					for range 2 {
						a.payer = a.Open(a.hub, 250_000, 100_000_000, payer)[0].Far
					}
				}
				a.pay = pay
				a.send()
				require.Equal(t, op.PaymentSucceeded, a.payment().Status)
				require.Equal(t, c.splits, a.payment().Parts > 1)
				require.Equal(t, before+fitsOnce, a.phone.View().Local)
			}
			a.Mine(4)
			require.Equal(t, before+2*fitsOnce-openingFee, a.phone.View().Local)
		})
	}
}

func TestANewUsersInvoiceWithNoAmountIsPaidDaysLater(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, wire := a.newcomer()
	a.pay = a.byPolicy(n, paysTheFee, 0, firstAmount)
	wire.Cut()
	a.Starve(6 * 24 * time.Hour)
	a.hub.Restart()
	a.Heal()
	a.Advance(time.Second)
	wire.Cut()
	a.send()
	wakes := rig.Events[op.Wake](a.hub)
	require.Equal(t, n.ID, wakes[len(wakes)-1].Peer)
	wire.Connect()
	a.Advance(3 * time.Second)
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	require.Equal(t, firstAmount-openingFee, n.Channels()[0].Local)
}

func TestThePolicyOfTheMomentDecidesAndARefusalCostsTheHubNothing(t *testing.T) {
	for name, policy := range map[string]op.Receiving{
		"the fee is too high":     {FeeLimit: openingFee - 1},
		"its share is too large":  {FeeLimit: openingFee, FeeLimitPPM: uint32(1e6*openingFee/largeAmount) - 1},
		"the amount is too small": {FeeLimit: openingFee, MinAmount: largeAmount + 1},
		"the amount is too large": {FeeLimit: openingFee, MaxAmount: largeAmount - 1},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			newcomer, _ := a.newcomer()
			orders, broadcast := a.hubRows(keyspace.Orders), len(a.hub.Broadcast)
			for _, n := range []*rig.Node{newcomer, a.phone.Node} {
				a.pay = a.byPolicy(n, paysTheFee, 0, largeAmount)
				a.setPolicy(n, policy)
				a.send()
				require.NotEqual(t, op.PaymentSucceeded, a.payment().Status)
				a.Advance(2 * time.Minute)
				require.Equal(t, op.Unavailable, a.payment().Failure.Code)
			}
			require.Len(t, a.hub.Broadcast, broadcast)
			require.Equal(t, orders, a.hubRows(keyspace.Orders))

			a.setPolicy(a.phone.Node, paysTheFee)
			a.send()
			require.Equal(t, op.PaymentSucceeded, a.payment().Status)
		})
	}
}

func TestAChannelThatIsBeingFundedIsPaidForWhateverBecomesOfThePolicy(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, wire := a.newcomer()
	a.pay = a.byPolicy(n, paysTheFee, 0, firstAmount)
	wire.From(a.hub).HoldAt(lnwire.TypeOpenChannel)
	a.send()
	a.setPolicy(n, op.Receiving{})
	wire.From(a.hub).Release()
	a.Advance(3 * time.Second)
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	require.Equal(t, firstAmount-openingFee, n.Channels()[0].Local)
}

func TestAHubCannotKeepMoreThanThePolicyAllowsByNamingALowerPrice(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, wire := a.newcomer()
	a.pay = a.byPolicy(n, op.Receiving{FeeLimit: openingFee - 1000}, 0, firstAmount)
	rig.Edit(wire.From(a.hub), func(m *lnwire.PriceOffer) { m.MinFee = 1 })
	a.send()
	require.Equal(t, op.Rejected, a.payment().Failure.Code)
	require.Empty(t, n.Channels())
}

func TestAProbeOfAStandingOrderIsRejectedAndLeavesNoOrder(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, _ := a.newcomer()
	a.pay = a.byPolicy(n, paysTheFee, 0, firstAmount)
	a.pay.Secret[0]++
	orders := a.hubRows(keyspace.Orders)
	a.send()
	require.Equal(t, op.Rejected, a.payment().Failure.Code)
	require.Equal(t, orders, a.hubRows(keyspace.Orders))
}

func TestAPartThatNamesAStandingOrderDoesNotWaitWhileThereIsRoom(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.pay = a.byPolicy(a.phone.Node, paysTheFee, fitsOnce, fitsOnce/2)
	a.send()
	require.Equal(t, op.Rejected, a.payment().Failure.Code, "the payee has seen it")
	require.Empty(t, rig.Sent[*lnwire.PriceOffer](a.phone.Far.Out))
}

func TestThePayerOfAStandingOrderPaysTheChannelsFee(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.pay = a.byPolicy(a.phone.Node, paysTheFee, fitsOnce, fitsOnce)
	before, policy := a.phone.View().Local, &a.pay.Hints[0][0].Policy
	fee := policy.Fee(fitsOnce)
	policy.BaseFee, policy.FeePPM = 0, 0
	a.send()
	require.Positive(t, fee)
	require.Equal(t, fee, a.payment().Fee)
	require.Equal(t, before+fitsOnce, a.phone.View().Local)
	a.windDown(1)
}

func TestAStandingOrderIsPlacedOnlyWithAHubThatKnowsThem(t *testing.T) {
	a := newArrival(t, rig.Options{Features: lnwire.Offered().Without(lnwire.StandingOrders)}, rig.Options{})
	require.Equal(t, op.Unsupported, a.placeStanding(a.phone.Node, op.PlaceStandingOrder{}).(*op.Error).Code)
}

func TestAStandingOrderNeedsTheHubsTokenAtEachUse(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, _ := a.newcomer()
	a.pay = a.byPolicy(n, paysTheFee, 0, firstAmount)
	a.hub.Sell.Token = "new"
	a.send()
	require.Equal(t, op.PaymentFailed, a.payment().Status)
	require.Empty(t, n.Channels())
	require.Equal(t, "token", a.placeStanding(n, op.PlaceStandingOrder{Token: "wrong"}).(*op.Error).Field)
}

func TestAPaymentByPolicySurvivesAFailoverAtEachMessage(t *testing.T) {
	rig.Sweep(t, 8, func(t *testing.T, n int) bool {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.pay = a.byPolicy(a.phone.Node, paysTheFee, 0, largeAmount)
		struck := a.AtMessage(n, func() { a.hub.Failover(a.hub.ShardOf(a.phone.ID[:])) })
		a.send()
		hit := *struck
		a.windDown(6)
		a.paidOnce(1)
		return hit
	})
}

func TestPaymentsToAStandingOrderLeavePlacesForTheWalletsOwnOrders(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, wire := a.newcomer()
	probe, orders := *a.byPolicy(n, paysTheFee, 0, 10_000), a.hubRows(keyspace.Orders)
	wire.From(n).HoldAt(lnwire.TypePriceAnswer)
	for i := range 70 {
		pay := probe
		pay.Key, pay.Hash = a.Key(), ln.Hash{byte(i)}
		a.payer.Call(&pay)
	}
	a.Advance(time.Second)
	require.Equal(t, orders+32, a.hubRows(keyspace.Orders), "half of a peer's places")
}

func TestIncompletePaymentsKeepNoWalletFromBuyingRoom(t *testing.T) {
	for name, wait := range map[string]time.Duration{"while their parts wait": time.Second, "after their parts have failed": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			n, wire := a.newcomer()
			honest, orders := a.byPolicy(n, paysTheFee, 0, firstAmount), a.hubRows(keyspace.Orders)
			// The wallet answers as it would for the first part of a larger payment.
			rig.Edit(wire.From(n), func(m *lnwire.PriceAnswer) { m.Total, m.Failure = firstAmount, nil })
			for i := range 32 {
				part := *honest
				part.Key, part.Hash, part.Amount = a.Key(), ln.Hash{byte(i)}, 10_000
				a.phone.Call(&part)
			}
			a.Advance(wait)
			require.Equal(t, orders+32, a.hubRows(keyspace.Orders))
			a.pay = honest
			a.send()
			require.Equal(t, op.PaymentSucceeded, a.payment().Status)
			require.Equal(t, orders+32, a.hubRows(keyspace.Orders))
		})
	}
}

func TestAStandingOrderMovesWithItsWalletsSlot(t *testing.T) {
	a := newArrival(t, waking, rig.Options{})
	n, wire := a.newcomer()
	a.pay = a.byPolicy(n, paysTheFee, 0, firstAmount)
	wire.Cut()
	waiting := a.request(n, firstAmount)
	a.hub.Move(a.hub.SlotsOf(n))
	require.True(t, waiting.Answer.(*op.Error).Code.Retryable())
	require.Equal(t, 1, a.hubRows(keyspace.StandingTrials))

	a.send()
	wire.Connect()
	a.Advance(3 * time.Second)
	require.Equal(t, op.PaymentSucceeded, a.payment().Status)
}
