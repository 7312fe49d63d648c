package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func pays(t *testing.T, c *chain.Client, satPerVByte float64) {
	t.Helper()
	near := func() bool {
		return max(c.FeeRate().SatPerVByte()/satPerVByte, satPerVByte/c.FeeRate().SatPerVByte()) < 1.02
	}
	require.Eventually(t, near, patience, time.Millisecond, "%v sat/vB", satPerVByte)
}

func TestAMissingEstimateComesFromTheOtherMachines(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	c := dial(t, chain.Config{URL: f.URL})
	c.Lookout().Quote([]ln.FeeRate{0, ln.SatPerVByte(60), 0})
	require.Equal(t, r.FeeRate(), c.Lookout().Estimate())

	f.Set(chaintest.Fault{Refuses: "estimatesmartfee"})
	pays(t, c, 60)
	require.Zero(t, c.Lookout().Estimate(), "a machine passes on only what its own servers say")
	require.False(t, c.Lookout().Guessing())

	c.Lookout().Quote(nil)
	require.Eventually(t, c.Lookout().Guessing, patience, time.Millisecond)
	pays(t, c, 60)
	f.Set(chaintest.Fault{})
	pays(t, c, r.FeeRate().SatPerVByte())
}

func tenthOfABlock(coin wire.OutPoint, amount, satPerVByte int64) *wire.MsgTx {
	tx := chaintest.Spend([]wire.OutPoint{coin}, 0)
	for range 2200 {
		tx.AddTxOut(wire.NewTxOut(1000, chaintest.Anyone))
	}
	tx.TxOut[0].Value = amount - 2200*1000 - satPerVByte*int64(tx.SerializeSizeStripped())
	return tx
}

func TestAMissingEstimateFollowsAMempoolThatIsOverABlockDeep(t *testing.T) {
	t.Parallel()
	const amount = 100_000_000
	r := newRig(t, 1)
	coins, err := r.Fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(amount, chaintest.Anyone)}, 12)...)
	require.NoError(t, err)
	r.mine(1)
	f := chaintest.NewFaulty(t, r.url)
	c := dial(t, chain.Config{URL: f.URL})
	f.Set(chaintest.Fault{Refuses: "estimatesmartfee"})
	for i, rate := range []int64{900, 900, 900, 900, 900, 900, 900, 900, 900, 130, 120, 20} {
		require.NoError(t, broadcast(t, c, tenthOfABlock(coins[i], amount, rate)))
	}
	pays(t, c, 120)
	r.mine(1)
	pays(t, c, r.FeeRate().SatPerVByte())
}

func TestAMissingEstimateIsGuessedFromFullBlocks(t *testing.T) {
	t.Parallel()
	const perBlock, amount = 10, 100_000_000
	r := newRig(t, 1)
	coins, err := r.Fund(slices.Repeat([]*wire.TxOut{wire.NewTxOut(amount, chaintest.Anyone)}, 3*perBlock)...)
	require.NoError(t, err)
	r.mine(1)
	f := chaintest.NewFaulty(t, r.url)
	c, at := dial(t, chain.Config{URL: f.URL}), r.Tip()
	f.Set(chaintest.Fault{Refuses: "estimatesmartfee"})
	for i, rate := range []int64{120, 900, 130} {
		pays(t, c, r.FeeRate().SatPerVByte())
		for _, coin := range coins[i*perBlock:][:perBlock] {
			require.NoError(t, broadcast(t, c, tenthOfABlock(coin, amount, rate)))
		}
		r.mine(1)
		at = next(t, c, at).Cursor
	}
	pays(t, c, 120)
}

func TestAServerThatHangsOnlyOnItsEstimateHoldsUpNothing(t *testing.T) {
	t.Parallel()
	for name, fallback := range map[string]bool{"alone": false, "with a fallback": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			f := chaintest.NewFaulty(t, r.url)
			cfg := chain.Config{URL: f.URL}
			if fallback {
				cfg.Fallbacks = []chain.Server{{URL: r.url}}
			}
			c := dial(t, cfg)
			f.Set(chaintest.Fault{HangsOn: "estimatesmartfee"})
			r.SetFeeRate(ln.SatPerVByte(60))
			if fallback {
				pays(t, c, 60)
			} else {
				require.Eventually(t, c.Lookout().Guessing, patience, time.Millisecond)
			}
			// One block for each time that the call is given up would take far longer than the test may.
			at := r.Tip()
			for range 30 {
				r.mine(1)
				at = next(t, c, at).Cursor
			}
		})
	}
}

func TestABtcdThatIsCatchingUpIsSyncing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f, old := chaintest.NewFaulty(t, r.url), r.Tip()
	r.mine(10)
	f.Set(chaintest.Fault{StuckAt: old, PeersAt: r.Tip().Height})
	c := dial(t, chain.Config{URL: f.URL})
	require.Equal(t, chain.Syncing, c.Lookout().Sight(time.Now()).ChainUnsynced, "from the start")
	f.Set(chaintest.Fault{PeersAt: r.Tip().Height})
	sees(t, c, "")
}

func TestWhatBtcdsPeersClaimMovesNoDeadline(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{PeersAt: 1 << 30})
	c := dial(t, chain.Config{URL: f.URL})
	require.Equal(t, r.Tip().Height, chain.Present(c, time.Now()))
	f.Set(chaintest.Fault{PeersAt: r.Tip().Height})
	sees(t, c, "")
	require.LessOrEqual(t, c.Lookout().Sight(time.Now()).Missed, r.Tip().Height)
}

// The chain keeps a pace by the server's clock, and ours is an hour ahead of that.
func TestAPhoneWithAFastClockSeesFromItsStart(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		phone   bool
		stopped time.Duration
		want    chain.UnsyncedCause
	}{{true, 0, ""}, {true, 20 * time.Minute, chain.Stale}, {false, 0, chain.Stale}} {
		r := newRig(t, 1)
		for i := range 40 {
			r.Mine(time.Now().Add(time.Duration(i-39)*30*time.Second - time.Hour - c.stopped))
		}
		f := chaintest.NewFaulty(t, r.url)
		f.Set(chaintest.Fault{Behind: time.Hour})
		client := dial(t, chain.Config{URL: f.URL, Paced: true, ServersClock: c.phone})
		require.Equal(t, c.want, client.Lookout().Sight(time.Now()).ChainUnsynced, "%+v", c)
	}
}

func TestAStalledFallbackLendsNoEstimate(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	first, stalled := chaintest.NewFaulty(t, r.url), chaintest.NewFaulty(t, r.url)
	stalled.Set(chaintest.Fault{StuckAt: r.Tip()})
	r.mine(10)
	c := dial(t, chain.Config{URL: first.URL, Fallbacks: []chain.Server{{URL: stalled.URL}}})
	awaitOffDuty(t, c)
	first.Set(chaintest.Fault{Refuses: "estimatesmartfee"})
	require.Eventually(t, c.Lookout().Guessing, patience, time.Millisecond)
}

func TestAnEstimateDoesNotOutliveItsBlocks(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	c, err := chain.Dial(t.Context(), chain.Config{URL: r.url, Poll: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	r.SetFeeRate(ln.SatPerVByte(60))
	r.mine(10)
	next(t, c, chain.Cursor{Height: r.Tip().Height - 1})
	require.Equal(t, ln.SatPerVByte(60), c.FeeRate())
}
