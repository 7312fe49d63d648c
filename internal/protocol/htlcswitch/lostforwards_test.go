package htlcswitch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/protocol/recovery/losthtlcs"
)

func output(index int) uint64 { return htlc.YoungerID + uint64(index) }

// offerAll repeats the open HTLCs at each block, as their closes do, until none waits any more.
func offerAll(n *network, in *end, hash ln.Hash, payers []ln.Sat) {
	for range losthtlcs.GuessWait + 1 {
		for id, amount := range payers {
			if in.outcome(output(id)) == nil {
				in.group.Submit(func(s *testShard) { s.Recovery.FoundPayer(in.alias, output(id), hash, amount.Msat(), in.alias) })
			}
		}
		n.Run()
		n.mine(1)
	}
}

// collected shows a seller's switch some claims, a few at once, and after each lot the payers' HTLCs that are still open.
// All have one hash. It counts those that are settled.
func collected(t *testing.T, claims, payers []ln.Sat, atOnce int, mayBeFirst bool) (count int) {
	n := newNetwork(t, 1)
	in, preimage := n.connect(n.newNode(1), n.newNode(1)), ln.Preimage{1}
	for lot := range slices.Chunk(claims, atOnce) {
		in.group.Submit(func(s *testShard) {
			for _, amount := range lot {
				s.Recovery.PaidOut(s.Recovery.NewPayout(ln.NodeID{}, preimage, amount.Msat(), mayBeFirst), nil)
			}
		})
		n.Run()
		offerAll(n, in, preimage.Hash(), payers)
	}
	for id := range payers {
		if in.outcome(output(id)) != nil {
			count++
		}
	}
	return count
}

func TestARestoredSellerMatchesClaimsWithPayersInAnyOrder(t *testing.T) {
	for name, c := range map[string]struct {
		claims, payers []ln.Sat
		want           int
	}{
		"parts that differ by an opening fee": {[]ln.Sat{25_000, 28_000}, []ln.Sat{25_004, 28_004}, 2},
		"a first payment in parts":            {[]ln.Sat{9_091, 10_909}, []ln.Sat{10_000, 12_000}, 2},
		"parts whose fee was most of them":    {[]ln.Sat{1_000, 5_000}, []ln.Sat{10_000, 50_000}, 2},
		"a part that fits another's claim":    {[]ln.Sat{9_048, 9_952}, []ln.Sat{10_000, 11_000}, 2},
		"three parts that are far apart":      {[]ln.Sat{9_000, 27_000, 45_000}, []ln.Sat{10_000, 30_000, 50_000}, 3},
		"ordinary parts that are far apart":   {[]ln.Sat{10_000, 50_000, 20_000}, []ln.Sat{10_004, 20_004, 50_004}, 3},
		"a smaller payer than was claimed":    {[]ln.Sat{9_000, 45_000}, []ln.Sat{5_000, 10_000, 50_000}, 2},
		"parts that each fit the next":        {[]ln.Sat{10_100, 10_200, 10_000}, []ln.Sat{10_002, 10_102, 10_202}, 3},
		"two payers of a first payment":       {[]ln.Sat{8_000}, []ln.Sat{10_000, 10_000}, 1},
		"two payers of another payment":       {[]ln.Sat{25_000}, []ln.Sat{25_004, 25_004}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 {
				for range 2 {
					for atOnce := 1; atOnce <= len(c.claims); atOnce++ {
						require.Equal(t, c.want, collected(t, c.claims, c.payers, atOnce, true), "claims %v, %d at once, payers %v", c.claims, atOnce, c.payers)
					}
					slices.Reverse(c.payers)
				}
				slices.Reverse(c.claims)
			}
		})
	}
}

func TestNoOpeningFeeIsAllowedForOnAChannelThatWasPaidFor(t *testing.T) {
	require.Zero(t, collected(t, []ln.Sat{8_000}, []ln.Sat{10_000}, 1, false))
}

func TestNearlyEqualPartsOfAnOrdinaryPaymentAreAllCollected(t *testing.T) {
	for atOnce := 1; atOnce <= 3; atOnce++ {
		require.Equal(t, 3, collected(t, []ln.Sat{10_100, 10_200, 10_000}, []ln.Sat{10_002, 10_102, 10_202}, atOnce, false))
	}
}

func TestOneClaimCollectsFromOnlyThePayerThatFits(t *testing.T) {
	for right, payers := range [][]ln.Sat{{25_004, 90_010}, {90_010, 25_004}} {
		n := newNetwork(t, 1)
		in, preimage := n.connect(n.newNode(1), n.newNode(1)), ln.Preimage{1}
		in.group.Submit(func(s *testShard) {
			s.Recovery.PaidOut(s.Recovery.NewPayout(ln.NodeID{}, preimage, 25_000_000, true), nil)
		})
		offerAll(n, in, preimage.Hash(), payers)
		require.NotNil(t, in.outcome(output(right)))
		require.Nil(t, in.outcome(output(1-right)))
	}
}

func TestEachPayoutCollectsExactlyOneHTLC(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		mayBeFirst := random.IntN(2) == 0
		var claims, payers []ln.Sat
		for range 1 + random.IntN(5) {
			out, fee := ln.Sat(10_000+100*random.IntN(6)), ln.Sat(2)
			if mayBeFirst {
				fee = ln.Sat(2 + random.IntN(20_000))
			}
			claims, payers = append(claims, out), append(payers, out+fee)
		}
		for range random.IntN(4) { // other payers of the invoice
			payers = append(payers, ln.Sat(9_000+100*random.IntN(40)))
		}
		random.Shuffle(len(payers), func(i, j int) { payers[i], payers[j] = payers[j], payers[i] })
		require.Equal(t, len(claims), collected(t, claims, payers, 1+random.IntN(len(claims)), mayBeFirst), "claims %v, payers %v", claims, payers)
	}
}
