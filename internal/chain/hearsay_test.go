package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/ln"
)

func TestOnMainnetACrowdMustShowItsHeaders(t *testing.T) {
	network := chaintest.Miniature(consensus.Mainnet)
	network.MaxTarget = network.PowLimit
	const height = 2*chaintest.Period + 3
	follower := func(height int32) *chain.Lookout {
		sim := mineTo(simchain.NewOn(network, lastWeek), height)
		return dial(t, chain.Config{Network: network, URL: serve(t, sim).url, Quorum: 2}).Lookout()
	}
	hub := follower(height)
	// A doubt is told well before it blinds, and both go by the time that is given.
	verdict := func(evidence []byte) string {
		now := time.Now().Add(-time.Second)
		for i := range byte(5) {
			hub.Hearsay(now, ln.NodeID{i}, height+1000)
			hub.Shown(now, height+1000, evidence)
		}
		return hub.Doubt(time.Now())
	}
	require.Empty(t, verdict(nil))
	require.Empty(t, verdict(hub.Evidence()))
	require.Empty(t, verdict(follower(height+2).Evidence()))
	require.Contains(t, verdict(follower(height+3).Evidence()), "a peer's headers")
}
