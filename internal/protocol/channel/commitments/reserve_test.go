package commitments

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

// drainedCandidate has a foreign peer splice out all but its reserve, and then offer that.
func drainedCandidate(t *testing.T, format Format) (n *node, candidate *Funding, err error) {
	const reserve = 10_000
	n, _ = newPair(t)
	n.terms.Foreign, n.terms.Splices, n.terms.Format = true, true, format
	candidate = n.newFunding(1, capacity, 0, reserve-capacity/2)
	candidate.Stake.RemoteReserve = reserve
	n.AddCandidate(candidate)
	return n, candidate, n.ReceiveAdd(0, Add{Amount: ln.Sat(reserve).Msat()})
}

func TestAPeerWithFixedKeysCannotPoseAsOneThatOverlooksItsReserve(t *testing.T) {
	_, _, err := drainedCandidate(t, Fixed)
	require.ErrorContains(t, err, "cannot afford")
}

func TestAnOfferOfThePeersReserveIsNeverAdmitted(t *testing.T) {
	for name, meanwhile := range map[string]func(*node, *Funding){
		"nothing happens":           func(*node, *Funding) {},
		"the splice locks":          func(n *node, f *Funding) { n.Lock(f) },
		"the peer changes its bits": func(n *node, _ *Funding) { n.terms.Foreign = false },
	} {
		n, candidate, err := drainedCandidate(t, Standard)
		require.NoError(t, err)
		meanwhile(n, candidate)
		require.Zero(t, n.PeerSpare(func(*HTLC) bool { return false }, ln.MinFeeRate), name)
	}
}
