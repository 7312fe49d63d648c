package chain_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
)

// swappable is a server whose chain or password can change.
type swappable struct {
	url     string
	handler atomic.Value
}

func serve(t *testing.T, sim *simchain.Chain) *swappable {
	s := &swappable{}
	s.swap(sim)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.handler.Load().(http.Handler).ServeHTTP(w, r) }))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *swappable) swap(sim *simchain.Chain) {
	s.handler.Store(simchain.NewServer(sim, simchain.ServerConfig{}))
}

var lastWeek = time.Now().AddDate(0, 0, -7)

// mineTo makes blocks twice as fast as the network wants, so that its target changes in every period but the first.
func mineTo(sim *simchain.Chain, height int32) *simchain.Chain {
	for sim.Tip().Height < height {
		sim.Mine(lastWeek.Add(time.Duration(sim.Tip().Height) * 5 * time.Minute))
	}
	return sim
}

func TestAPublicChainIsFollowedByItsHeaders(t *testing.T) {
	for _, full := range []*consensus.Network{consensus.Mainnet, simchain.Signet} {
		network := chaintest.Miniature(full)
		sim := mineTo(simchain.NewOn(network, lastWeek), 4*chaintest.Period+3)
		c := dial(t, chain.Config{Network: network, URL: serve(t, sim).url})
		require.Equal(t, sim.Tip(), c.Tip())

		// The reader begins three periods below the headers that were checked at the start.
		at := chain.Cursor{}
		catchUp := func() {
			for at != sim.Tip() {
				at = next(t, c, at).Cursor
				require.Equal(t, sim.Block(at.Height).Hash, at.Hash)
			}
		}
		catchUp()
		for _, blocks := range []int32{1, 2*chaintest.Period + 1} {
			mineTo(sim, at.Height+blocks)
			catchUp()
		}
		for _, depth := range []int{1, chaintest.Period} {
			require.NoError(t, sim.Reorg(lastWeek, depth))
			catchUp()
		}
	}
}

func TestAServerThatBreaksTheRulesIsNotFollowed(t *testing.T) {
	const height = 3*chaintest.Period - 1
	anyone, err := consensus.CustomSignet([]byte{txscript.OP_TRUE})
	require.NoError(t, err)
	// Each changes what the server does from the next block on, which begins a period.
	for want, cheat := range map[string]func(*simchain.Chain, *swappable){
		"and must be": func(sim *simchain.Chain, _ *swappable) {
			sim.Network().PoWNoRetargeting = true
			mineTo(sim, height+3)
		},
		"in the future": func(sim *simchain.Chain, _ *swappable) { sim.Mine(time.Now().Add(51 * time.Hour)) },
		"not signed": func(sim *simchain.Chain, s *swappable) {
			forger := mineTo(simchain.NewOn(sim.Network(), lastWeek), height)
			forger.Network().Challenge = anyone.Challenge
			s.swap(mineTo(forger, height+3))
		},
		"less work": func(sim *simchain.Chain, s *swappable) {
			slow := mineTo(simchain.NewOn(sim.Network(), lastWeek), 2*chaintest.Period-2)
			for slow.Tip().Height < height+3 {
				slow.Mine(time.Now())
			}
			s.swap(slow)
		},
		"none of our blocks": func(sim *simchain.Chain, s *swappable) {
			s.swap(mineTo(simchain.NewOn(sim.Network(), lastWeek.Add(time.Second)), height+3))
		},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			network := chaintest.Miniature(simchain.Signet)
			sim := mineTo(simchain.NewOn(network, lastWeek), height)
			honest, server := sim.Tip(), serve(t, sim)
			c := dial(t, chain.Config{Network: network, URL: server.url})
			delivered := make(chan *chain.Block, 1)
			c.Next(honest, func(b *chain.Block) { delivered <- b })

			cheat(sim, server)
			require.Eventually(t, func() bool { return strings.Contains(c.Lookout().Sight(time.Now()).Reason, want) }, patience, 10*time.Millisecond)
			require.Equal(t, honest, c.Tip())
			require.Empty(t, delivered)

			sound := mineTo(simchain.NewOn(network, lastWeek), height+1)
			server.swap(sound)
			require.Equal(t, sound.Tip(), next(t, c, honest).Cursor)
		})
	}
}

func TestAnotherSignetIsRefusedAtTheStart(t *testing.T) {
	network := chaintest.Miniature(consensus.Signet)
	server := serve(t, simchain.NewOn(chaintest.Miniature(simchain.Signet), lastWeek))
	_, err := chain.Dial(t.Context(), chain.Config{Network: network, URL: server.url, Offline: &chain.Offline{Genesis: *network.GenesisHash, After: patience}})
	require.ErrorContains(t, err, "another network: its block 1 is not signed")
	_, err = chain.Dial(t.Context(), chain.Config{Network: consensus.Mainnet, URL: server.url})
	require.ErrorContains(t, err, "another network")
}

func TestACookieIsReadAgainAfterTheServerRestarts(t *testing.T) {
	sim := simchain.New(time.Now())
	server, path := serve(t, sim), filepath.Join(t.TempDir(), ".cookie")
	cfg := chain.Config{URL: server.url, CookieFile: path}
	restart := func(password string) {
		server.handler.Store(simchain.NewServer(sim, simchain.ServerConfig{User: "__cookie__", Password: password}))
		require.NoError(t, os.WriteFile(path, []byte("__cookie__:"+password), 0o600))
	}
	_, err := chain.Dial(t.Context(), cfg)
	require.ErrorContains(t, err, "cannot read the cookie")
	require.NoError(t, os.WriteFile(path, []byte("a secret"), 0o600))
	_, err = chain.Dial(t.Context(), cfg)
	require.ErrorContains(t, err, "is not a cookie file")

	restart("first")
	c, at := dial(t, cfg), sim.Tip()
	restart("second")
	require.Equal(t, sim.Mine(time.Now()).Cursor, next(t, c, at).Cursor)
}

func TestASlowClockStillFollowsTheChain(t *testing.T) {
	network := chaintest.Miniature(simchain.Signet)
	sim := simchain.NewOn(network, time.Now().Add(48*time.Hour))
	require.Equal(t, sim.Tip(), dial(t, chain.Config{Network: network, URL: serve(t, sim).url}).Tip())
}

// serveAhead serves a chain from a host whose clock is that far ahead of ours. A btcd tells the time only if it is asked.
func serveAhead(t *testing.T, sim *simchain.Chain, ahead time.Duration, btcd bool) string {
	f := chaintest.NewFaulty(t, serve(t, sim).url)
	f.Set(chaintest.Fault{Behind: -ahead, Undated: btcd})
	return f.URL
}

func TestAVerySlowClockHidesNoBlock(t *testing.T) {
	const slow = 365 * 24 * time.Hour
	for _, btcd := range []bool{false, true} {
		network := chaintest.Miniature(simchain.Signet)
		sim := simchain.NewOn(network, time.Now().Add(slow))
		c, at := dial(t, chain.Config{Network: network, URL: serveAhead(t, sim, slow, btcd)}), sim.Tip()
		require.Contains(t, c.Lookout().Sight(time.Now()).Reason, "clock is slow")
		require.Equal(t, sim.Mine(time.Now().Add(slow)).Cursor, next(t, c, at).Cursor)
	}
}

func TestAServersClockCannotLowerTheDifficulty(t *testing.T) {
	const ahead = 365 * 24 * time.Hour
	network := chaintest.Miniature(consensus.Mainnet)
	sim := mineTo(simchain.NewOn(network, lastWeek), 3*chaintest.Period-2)
	for range 2 {
		sim.Mine(time.Now().Add(ahead))
	}
	_, err := chain.Dial(t.Context(), chain.Config{Network: network, URL: serveAhead(t, sim, ahead, false)})
	require.ErrorContains(t, err, "in the future")
}

func TestAServerWhoseChainIsRefusedDoesNotCountAsAhead(t *testing.T) {
	network := chaintest.Miniature(consensus.Mainnet)
	sound, forged := mineTo(simchain.NewOn(network, lastWeek), 5), mineTo(simchain.NewOn(network, lastWeek), 20)
	forged.Mine(time.Now().AddDate(1, 0, 0))
	good, bad := serve(t, sound), serve(t, forged)
	clients := []*chain.Client{
		dial(t, chain.Config{Network: network, URL: good.url, Fallbacks: []chain.Server{{URL: bad.url}}}),
		dial(t, chain.Config{Network: network, URL: bad.url, Fallbacks: []chain.Server{{URL: good.url}}}),
	}
	behind := func(c *chain.Client) bool { return c.Lookout().Sight(time.Now()).ChainUnsynced == chain.Behind }
	require.Never(t, func() bool { return slices.ContainsFunc(clients, behind) }, 6*time.Second, 50*time.Millisecond)

	mended := mineTo(simchain.NewOn(network, lastWeek), 20)
	bad.swap(mended)
	for _, c := range clients {
		require.Eventually(t, func() bool { return c.Tip() == mended.Tip() }, patience, time.Millisecond)
	}
}
