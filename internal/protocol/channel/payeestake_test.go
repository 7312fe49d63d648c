package channel_test

import (
	"fmt"
	"slices"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

const leastQuota ln.Sat = 200_000

// payees adds strangers that have the claim window. Each opens its own channel, and gives the hub something to send.
func (m *crowd) payees(count int) (ends []*rig.End) {
	for i := range count {
		n := m.Node(fmt.Sprint("payee", i), rig.Options{AnchorReserve: 100_000})
		m.Fund([]*rig.Node{n}, 4_200_000, 200_000)
		ends = append(ends, m.Open(n, 4_000_000, 2_000_000_000, m.hub)[0])
	}
	return ends
}

func (m *crowd) payeeStake() ln.Sat {
	var sum ln.Msat
	for _, g := range m.hub.Groups[1:] {
		sum += g.Ask(&op.GetCensus{}).(*op.Census).PayeeStake
	}
	return sum.Sat()
}

// robByPayees has each of some payees hold a forward, and claim it once its payer is refunded.
func (m *crowd) robByPayees(count int, amount ln.Sat) (lost ln.Sat) {
	m.Fund([]*rig.Node{m.customers[0].Node, m.customers[1].Node}, 200_000, 200_000) // for their timeouts
	var thieves []*rig.End
	var held []*rig.Payment
	for i, e := range m.payees(count) {
		if p := m.hold(m.customers[i%2], e, amount); p != nil {
			thieves, held = append(thieves, e), append(held, p)
		}
	}
	left := blocksLeft(m.World, m.customers[0])
	for i, e := range thieves {
		e.Wire.Cut()
		e.Mute = true
		held[i].Settle()
		m.Chain.Hold(e.View().Funding)
	}
	pass(m.World, left+bolt3.ClaimWindow+20)
	for i, e := range thieves {
		m.Must(held[i].Failure() != nil, "the payer is refunded")
		e.Mute = false
		m.Chain.Release(e.View().Funding)
	}
	pass(m.World, 10)
	for _, e := range thieves {
		lost += ln.Sat(outcomeOf(m.World, e, amount).claimed) * amount
	}
	return lost
}

func TestWhatPayeesStealWithinTheirQuotasUsesUpTheLimit(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 0, risk.Strangers{PayeeLimit: strangerLimit})
	rig.Equal(m.World, "the loss", m.robByPayees(2, leastQuota), 2*leastQuota)
	rig.Equal(m.World, "what counts", m.payeeStake(), 2*leastQuota)
}

func TestALostForwardStopsCountingWhileOurBalanceStillWaits(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 0, risk.Strangers{PayeeLimit: strangerLimit})
	payee := m.customers[1]
	m.Must(m.hold(m.customers[0], payee, 100) != nil, "the forward is held")
	payee.Wire.Cut()
	payee.Far.Call(&op.Close{Channel: payee.Far.Alias, Force: true})
	pass(m.World, 6)
	m.hub.Mute = true // so that its balance stays unswept
	m.Mine(2000)
	rig.Equal(m.World, "what still counts", m.payeeStake(), 100)
	m.Mine(20)
	rig.Equal(m.World, "what counts after two weeks", m.payeeStake(), 0)
}

func TestOpenBugPayeesWithManyChannelsStealMoreThanTheLimit(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 0, risk.Strangers{PayeeLimit: strangerLimit})
	lost := m.robByPayees(6, leastQuota)
	openbugs.ExpectOver(t, "unlisted-4", lost, strangerLimit, 6*leastQuota, "all payees together steal at most risk.payee_limit_sat")
}

func TestPayeesThatDelayTheirClosesStealNoMoreThanTheLimitAndTheirQuotas(t *testing.T) {
	t.Parallel()
	const amount = 600_000
	for _, limit := range []ln.Sat{strangerLimit, ln.MaxMoney} {
		t.Run(fmt.Sprint("limit ", limit), func(t *testing.T) {
			t.Parallel()
			m := newCrowd(t, 0, risk.Strangers{PayeeLimit: limit})
			lost := m.robByPayees(4, amount)
			beyond := lost / amount * (amount - leastQuota)
			t.Logf("the hub loses %d sat beyond the quotas", beyond)
			rig.Equal(m.World, "the loss is within the limit", beyond <= strangerLimit, limit == strangerLimit)
			if limit != strangerLimit {
				return
			}
			m.Mine(1000)
			m.hub.Crash()
			m.Heal()
			rig.Equal(m.World, "what still counts", m.payeeStake(), lost)
			m.Mine(1020)
			rig.Equal(m.World, "what counts after two weeks", m.payeeStake(), 0)
		})
	}
}

func TestStrangersThatFillBothLimitsLeaveEachChannelItsQuota(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 2, risk.Strangers{Limit: strangerLimit, PayeeLimit: strangerLimit})
	carol, dave, payees := m.customers[0], m.customers[1], m.payees(6)
	for _, e := range m.strangers {
		m.Must(m.hold(e, dave, 499_000) != nil, "the limit on plain HTLCs can be used up")
	}
	carol.Pay(payees[0], 701_000_000).Fails(op.Unavailable) // as for a lack of funds
	held := []*rig.Payment{m.hold(dave, payees[0], 700_000), m.hold(dave, payees[1], 700_000)}
	m.Must(!slices.Contains(held, nil), "so can the one on payees")
	for _, fault := range []func(){func() {}, m.hub.Crash, func() { m.hub.Failover(m.hub.Control()) }} {
		fault()
		m.Heal()
		for _, e := range payees[2:] {
			carol.Pay(e, 201_000_000).Fails(op.Busy)
			carol.Pay(e, 200_000_000).Succeeds()
			e.Far.Pay(e, 300_000_000).Succeeds() // no other HTLC expires behind it
			e.Pay(carol, 500_000_000).Succeeds()
		}
	}
	spliceNow(m.World, payees[2].Far, 900_000)
	pass(m.World, 6)
	carol.Pay(payees[2], 900_000_000).Succeeds()

	held[0].Cancel()
	held[1].Settle()
	m.Run()
	rig.Equal(m.World, "the stake", m.payeeStake(), 0)
	carol.Pay(payees[3], 700_000_000).Succeeds()

	m.hub.Crash()
	m.Heal()
	m.hub.Control().Stop()
	payees[3].Pay(payees[4], 200_000_000).Succeeds()
	payees[3].Pay(dave, 1_500_000_000).Succeeds()
}
