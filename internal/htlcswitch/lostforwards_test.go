package htlcswitch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/ln"
)

// collected shows a seller's switch some claims and then some payers' HTLCs, all of one hash, and counts those that it settles.
func collected(t *testing.T, claims, payers []ln.Sat, mayBeFirst bool) (count int) {
	n := newNetwork(t, 1)
	in, preimage := n.connect(n.newNode(1), n.newNode(1)), ln.Preimage{1}
	in.group.Submit(func(s *testShard) {
		for _, amount := range claims {
			s.PaidOut(ln.NodeID{}, preimage, amount.Msat(), true, mayBeFirst)
		}
		for id, amount := range payers {
			s.FoundPayer(in.alias, uint64(id), preimage.Hash(), amount.Msat())
		}
	})
	n.Run()
	for id := range payers {
		if in.outcome(uint64(id)) != nil {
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
		"two payers of a first payment":       {[]ln.Sat{8_000}, []ln.Sat{10_000, 10_000}, 1},
		"two payers of another payment":       {[]ln.Sat{25_000}, []ln.Sat{25_004, 25_004}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 {
				for range 2 {
					require.Equal(t, c.want, collected(t, c.claims, c.payers, true), "claims %v, payers %v", c.claims, c.payers)
					slices.Reverse(c.payers)
				}
				slices.Reverse(c.claims)
			}
		})
	}
}

func TestNoOpeningFeeIsAllowedForOnAChannelThatWasPaidFor(t *testing.T) {
	require.Zero(t, collected(t, []ln.Sat{8_000}, []ln.Sat{10_000}, false))
}
