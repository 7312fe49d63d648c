package chain_test

import (
	"bytes"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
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

// signetHub has stopped polling, so that a test alone moves its Lookout's time.
func signetHub(t testing.TB, signet *consensus.Network, height int32, began time.Time) *chain.Lookout {
	network := chaintest.Miniature(signet)
	sim := simchain.NewOn(network, began)
	for sim.Tip().Height < height {
		for range 4 {
			_, err := sim.Fund(wire.NewTxOut(10_000, bolt3.ScriptOutput(nil)))
			require.NoError(t, err)
		}
		sim.Mine(began.Add(time.Duration(sim.Tip().Height) * 10 * time.Minute))
	}
	server := httptest.NewServer(simchain.NewServer(sim, simchain.ServerConfig{}))
	defer server.Close()
	c, err := chain.Dial(t.Context(), chain.Config{Network: network, URL: server.URL, Quorum: 2, Poll: time.Hour})
	require.NoError(t, err)
	c.Close()
	c.Lookout().Period = 0
	return c.Lookout()
}

func afterCrowdShows(hub *chain.Lookout, seal []byte) chain.Sight {
	now := time.Now()
	for i := range byte(5) {
		hub.Hearsay(now, ln.NodeID{i}, 1000)
		hub.ShownSeal(now, seal)
	}
	return hub.Sight(now.Add(5 * time.Second))
}

func TestOnSignetACrowdMustShowASignedBlock(t *testing.T) {
	const height = 18
	sealAt := func(height int32, began time.Time) []byte { return signetHub(t, simchain.Signet, height, began).Seal() }
	hub, ahead := signetHub(t, simchain.Signet, height, lastWeek), sealAt(height+3, lastWeek)

	var header wire.BlockHeader
	require.NoError(t, header.Deserialize(bytes.NewReader(ahead)))
	header.Timestamp = header.Timestamp.Add(time.Second)
	simchain.Solve(&header)
	var unsigned bytes.Buffer
	require.NoError(t, header.Serialize(&unsigned))
	unsigned.Write(ahead[unsigned.Len():])

	for name, seal := range map[string][]byte{
		"none":                  nil,
		"ours":                  hub.Seal(),
		"too near":              sealAt(height+2, lastWeek),
		"of an abandoned chain": sealAt(height+3, lastWeek.AddDate(0, 0, -1)),
		"mined but not signed":  unsigned.Bytes(),
		"cut short":             ahead[:len(ahead)-1],
	} {
		require.Empty(t, afterCrowdShows(hub, seal).Reason, name)
	}
	sight := afterCrowdShows(hub, ahead)
	require.Equal(t, chain.Behind, sight.ChainUnsynced)
	require.Contains(t, sight.Reason, "a peer's signed block")
	hub.Answered(time.Now(), chain.Report{Height: height + 1})
	require.Empty(t, hub.Sight(time.Now()).Reason)
}

func TestOnASignetThatAnybodyCanSignPeersAreStillBelieved(t *testing.T) {
	anyone, err := consensus.CustomSignet([]byte{txscript.OP_TRUE})
	require.NoError(t, err)
	hub := signetHub(t, anyone, 18, lastWeek)
	require.Nil(t, hub.Seal())
	require.Contains(t, afterCrowdShows(hub, nil).Reason, "most of the peers")
}

func FuzzSeal(f *testing.F) {
	hub := signetHub(f, simchain.Signet, 18, lastWeek)
	f.Add(hub.Seal())
	f.Fuzz(func(t *testing.T, seal []byte) { require.Empty(t, afterCrowdShows(hub, seal).Reason) })
}
