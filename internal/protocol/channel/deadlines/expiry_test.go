package deadlines_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/deadlines"
)

type host struct{ splicing bool }

func (*host) Limits() *risk.Policy  { return risk.Default }
func (h *host) HasCandidates() bool { return h.splicing }
func (*host) NeedsPrepaid() bool    { return false }

func (*host) Position() *risk.Position {
	const rate = ln.MinFeeRate
	return &risk.Position{Forwards: true, Commitments: risk.Commitments{Market: rate, Held: rate, Lowest: rate, Highest: rate, Floor: rate, Capacity: 10_000_000}}
}

func TestTheBlockAtWhichAnHTLCIsOverdue(t *testing.T) {
	t.Parallel()
	const expiry, never = 1000, 0
	for name, test := range map[string]struct {
		incoming, preimage, splicing, dust bool
		claimedAt, want                    int32
	}{
		"an offer times out after a grace":         {want: expiry + 2},
		"a paid offer is the peer's to claim":      {preimage: true, want: never},
		"an unanswered HTLC is not ours to claim":  {incoming: true, want: never},
		"a claim leaves its margin":                {incoming: true, preimage: true, want: expiry - 18},
		"a pending splice widens the margin":       {incoming: true, preimage: true, splicing: true, want: expiry - 21},
		"the peer has two blocks for a late claim": {incoming: true, preimage: true, claimedAt: expiry - 16, want: expiry - 14},
		"but not for a very late one":              {incoming: true, preimage: true, claimedAt: expiry - 11, want: expiry - 10},
		"dust would go to the miners":              {incoming: true, preimage: true, dust: true, want: never},
	} {
		t.Run(name, func(t *testing.T) {
			node, terms := &base.Node{KeepsReserve: true}, new(commitments.Terms)
			terms.Local.DustLimit = 354
			watch := deadlines.NewWatch(&host{test.splicing}, base.Parts{Node: node, Terms: terms, Guard: new(recovery.Guard)}, new(deadlines.State))
			h := new(commitments.HTLC)
			h.Incoming, h.Amount, h.Expiry, h.ClaimedAt = test.incoming, 1_000_000_000, expiry, test.claimedAt
			if test.preimage {
				h.Preimage = new(ln.Preimage)
			}
			if test.dust {
				h.Amount = 100_000
			}
			for node.Height = expiry - 100; node.Height < expiry+100; node.Height++ {
				require.Equal(t, test.want != never && node.Height >= test.want, watch.Overdue(h), "at height %d", node.Height)
			}
		})
	}
}
