package channel_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

var (
	oneClose = risk.Claims{}.With(smallPayment.Msat(), true).Fees(0)
	coinCost = risk.PlannedRate.Fee(bolt3.KeyInputWeight)
	// reserveCover is what the eight coins of a crowd's reserve are worth.
	reserveCover = 2_000_000 - 8*coinCost
)

// admitted has each payer hold a payment, and returns the payers that the hub has not refused, with their payments.
func (s smallReserve) admitted(payers []*rig.End) (ends []*rig.End, held []*rig.Payment) {
	for _, e := range payers {
		if p := holdMany(s.World, e, 1, smallPayment); len(p) > 0 {
			ends, held = append(ends, e), append(held, p...)
		}
	}
	return ends, held
}

func TestAHubClaimsEveryStrangersPaymentThatItAdmitsInASpike(t *testing.T) {
	t.Parallel()
	for _, closes := range []int{1, 3, 9} {
		t.Run(fmt.Sprint(closes), func(t *testing.T) {
			t.Parallel()
			s := newSmallReserveFor(t, 9, false)
			s.Fund([]*rig.Node{s.hub}, slices.Repeat([]ln.Sat{oneClose + coinCost}, closes)...)
			ends, held := s.admitted(s.payers)
			for i, e := range ends {
				vanish(e)
				settling(s.World, e.Far, held[i])
			}
			s.Chain.SetFeeRate(ln.SatPerVByte(80)) // Any more would pass the budget of such a payment.
			pass(s.World, blocksLeft(s.World, ends[0]))
			for i, e := range ends {
				s.Must(s.claimed(e), "each payment is claimed", i)
			}
			require.Len(t, ends, closes)
		})
	}
}

func TestAPaymentThatEndsLeavesTheWalletsCoverToAnother(t *testing.T) {
	t.Parallel()
	s := newSmallReserveFor(t, 2, false)
	ends, _ := s.admitted(s.payers)
	require.Empty(t, ends, "its small coins are worth too little in a spike")
	s.Fund([]*rig.Node{s.hub}, oneClose)
	ends, held := s.admitted(s.payers)
	require.Equal(t, s.payers[:1], ends)
	s.hub.Crash()
	s.Heal()
	ends, _ = s.admitted(s.payers[1:])
	require.Empty(t, ends, "a new leader counts what its channels hold")
	s.payers[1].Pay(s.payers[1].Far, 100_000).Succeeds() // It has no output, and so no close to pay for.
	held[0].Settle()
	s.Run()
	ends, _ = s.admitted(s.payers[1:])
	require.Len(t, ends, 1)
}

// leftWithItsReserve has the hub of a crowd withdraw all that it can, while each shard has a lease from before.
func leftWithItsReserve(t *testing.T) *crowd {
	m := newCrowd(t, 6, risk.Strangers{Limit: 100 * strangerLimit}).fill()
	for _, e := range m.strangers {
		e.Pay(m.customers[0], 500_000_000).Succeeds()
	}
	rig.Ask[op.Withdrawn](m.hub, &op.Withdraw{Key: m.Key(), Script: chaintest.Anyone, All: true})
	m.Mine(4)
	return m
}

// forwardAll offers each stranger forwards until the hub refuses, and returns the fees of their closes.
func (m *crowd) forwardAll() (fees ln.Sat) {
	for _, e := range m.strangers {
		var claims risk.Claims
		for claims.Timeouts < 12 && m.hold(m.customers[0], e, 50_000) != nil {
			claims = claims.With(50_000_000, false)
		}
		fees += claims.Fees(0)
	}
	return fees
}

func TestStrangersOnAllShardsShareTheWalletsCover(t *testing.T) {
	t.Parallel()
	m := leftWithItsReserve(t)
	fees := m.forwardAll()
	require.LessOrEqual(t, fees, reserveCover)
	require.Greater(t, fees, reserveCover-oneClose)
	m.customers[0].Pay(m.customers[1], 500_000_000).Succeeds()
}

func TestWindowedForwardsLeaveLessCoverForStrangers(t *testing.T) {
	t.Parallel()
	m := leftWithItsReserve(t)
	var windowed risk.Claims
	for range 20 {
		require.NotNil(t, m.hold(m.customers[0], m.customers[1], 50_000))
		windowed = windowed.With(50_000_000, false)
	}
	m.Mine(1)
	fees := m.forwardAll() + windowed.Fees(0)
	require.LessOrEqual(t, fees, reserveCover)
	require.Greater(t, fees, reserveCover-oneClose)
}

// Each close takes a coin for its CPFP child and another for its claim, and the reserve has eight.
func TestAReserveCoinsChangePaysAgainWhileTheControlGroupHasNoLeader(t *testing.T) {
	t.Parallel()
	s := newSmallReserve(t, 8)
	s.payAndVanish(s.payers, false)
	left := blocksLeft(s.World, s.payers[0])
	s.hub.Control().Stop()
	s.Chain.SetFeeRate(ln.SatPerVByte(10))
	pass(s.World, left)
	for i, e := range s.payers {
		s.Must(s.claimed(e), "each payment is claimed", i)
	}
	s.hub.Control().Restart()
	pass(s.World, 10)
	v := s.hub.Wallet()
	s.Must(v.Reserved+v.Pending == 0 && len(s.Chain.Mempool()) == 0, "the wallet has all its coins back", v)
	s.Must(!s.hub.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted, "it takes those spends for no lost state's")
}

func TestAHubClosesEarlyOnlyForLargePlainHTLCs(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		payer   lnwire.Features
		amounts []ln.Sat
		ahead   uint32
	}{
		"large":          {rig.Standard(), []ln.Sat{150_000}, 72},
		"large together": {rig.Plain(), []ln.Sat{60_000, 60_000}, 72},
		"small":          {rig.Standard(), []ln.Sat{99_000}, 18},
		"windowed":       {lnwire.Offered(), []ln.Sat{150_000}, 18},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newCrowd(t, 0, risk.Strangers{})
			n := m.Node("payer", rig.Options{Features: c.payer, AnchorReserve: 100_000})
			m.Fund([]*rig.Node{n}, rig.Coin)
			payer := m.Open(n, 1_000_000, 0, m.hub)[0]
			var held []*rig.Payment
			for _, amount := range c.amounts {
				held = append(held, m.hold(payer, m.customers[0], amount))
			}
			vanish(payer)
			for _, p := range held {
				p.Settle()
			}
			pass(m.World, blocksLeft(m.World, payer)-c.ahead-1)
			require.Empty(t, m.Chain.Spenders(payer.Far.View().Funding))
			pass(m.World, 1)
			require.NotEmpty(t, m.Chain.Spenders(payer.Far.View().Funding))
			require.Contains(t, payer.Far.View().CloseReason, "has not settled")
		})
	}
}
