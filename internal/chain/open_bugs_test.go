package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/simchain"
)

// On regtest anybody can make blocks, so they prove nothing.
func TestOpenBugACrowdBlindsASoundServerInALongGap(t *testing.T) {
	const pace = 10 * time.Minute
	w := newWatch(&chain.Lookout{Quorum: 2})
	w.report.Pace = pace
	for range 6 * pace / (10 * time.Second) {
		for i := range byte(5) {
			w.Hearsay(w.now, ln.NodeID{i}, w.report.Height+1000)
		}
		w.poll(10 * time.Second)
	}
	openbugs.Expect(t, "known-25", w.blind() == "", "lies about the height do not blind a node", w.blind())
}

// The simulated market rises without filling a block.
func TestOpenBugARiseThatNeitherAServerNorABlockShowsIsMissed(t *testing.T) {
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	c, at := dial(t, chain.Config{URL: f.URL}), r.Tip()
	f.Set(chaintest.Fault{Refuses: "estimatesmartfee"})
	require.Eventually(t, c.Lookout().Guessing, patience, time.Millisecond)
	r.SetFeeRate(ln.SatPerVByte(120))
	for range 10 {
		r.mine(1)
		at = next(t, c, at).Cursor
	}
	openbugs.Expect(t, "field-5", c.FeeRate() >= r.FeeRate(), "the node's rate follows the market", c.FeeRate())
}

// The server's clock is as slow as ours. A real one would refuse the block itself.
func TestOpenBugAVerySlowClockHidesNewBlocks(t *testing.T) {
	network := chaintest.Miniature(simchain.Signet)
	sim := simchain.NewOn(network, time.Now())
	c := dial(t, chain.Config{Network: network, URL: serve(t, sim).url})
	sim.Mine(time.Now().Add(72 * time.Hour))
	require.Eventually(t, func() bool { return c.Tip() == sim.Tip() || c.Lookout().Doubt(time.Now()) != "" }, patience, time.Millisecond)
	openbugs.Expect(t, "unlisted-18", c.Tip() == sim.Tip(), "a node whose clock is three days slow reads blocks")
}

func TestOpenBugAServerIsBelievedThatAnOutputIsSpent(t *testing.T) {
	r := newRig(t, 1)
	require.True(t, outputs(t, dial(t, chain.Config{URL: r.url}), r.coins...)[0].Unspent)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{Emptied: true})
	openbugs.Expect(t, "unlisted-18", outputs(t, dial(t, chain.Config{URL: f.URL}), r.coins...)[0].Unspent, "a node knows which outputs are unspent")
}
