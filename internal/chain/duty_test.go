package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
)

func awaitOffDuty(t *testing.T, c *chain.Client) {
	t.Helper()
	require.Eventually(t, func() bool { return c.Lookout().Duty(time.Now()) == "" }, patience, time.Millisecond)
}

func TestAShortRunHearsTheFallback(t *testing.T) {
	r := newRig(t, 1)
	stalled := chaintest.NewFaulty(t, r.url)
	stalled.Set(chaintest.Fault{StuckAt: r.Tip()})
	r.mine(10)
	c, err := chain.Dial(t.Context(), chain.Config{URL: stalled.URL, Fallbacks: []chain.Server{{URL: r.url}}, Poll: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	awaitOffDuty(t, c)
	require.Equal(t, r.Tip(), c.Tip())
}

func TestAnAppThatCannotWaitForItsServerDoesNotSettleOnADeadOne(t *testing.T) {
	r := newRig(t, 1)
	dead := chaintest.NewFaulty(t, r.url)
	dead.Set(chaintest.Fault{Down: true})
	c, err := chain.Dial(t.Context(), chain.Config{
		URL: r.url, Fallbacks: []chain.Server{{URL: dead.URL}}, Poll: time.Hour,
		Offline: &chain.Offline{Genesis: *consensus.Regtest.GenesisHash, After: time.Nanosecond},
	})
	require.NoError(t, err)
	defer c.Close()
	require.Eventually(t, func() bool { return c.Tip() == r.Tip() }, patience, time.Millisecond)
}

func TestCloseSendsWhatIsStillToBeBroadcast(t *testing.T) {
	r := newRig(t, 1)
	c := dial(t, chain.Config{URL: r.url})
	c.Broadcast(chaintest.Spend(r.coins, worth/2), nil)
	c.Close()
	require.Len(t, r.Mempool(), 1)
}

// The two rigs have the same blocks, and share no mempool.
func TestEveryServerIsGivenATransaction(t *testing.T) {
	isolated, sound := newRig(t, 1), newRig(t, 1)
	c := dial(t, chain.Config{URL: isolated.url, Fallbacks: []chain.Server{{URL: sound.url}}})
	c.Broadcast(chaintest.Spend(sound.coins, worth/2), nil)
	awaitOffDuty(t, c)
	require.Len(t, sound.Mempool(), 1)
}

func TestAFailureWithNoNetworkExcusesNoFallback(t *testing.T) {
	r := newRig(t, 1)
	stalled, sound := chaintest.NewFaulty(t, r.url), chaintest.NewFaulty(t, r.url)
	old := r.Tip()
	r.mine(10)
	stalled.Set(chaintest.Fault{Down: true})
	sound.Set(chaintest.Fault{Down: true})
	c, err := chain.Dial(t.Context(), chain.Config{
		URL: stalled.URL, Fallbacks: []chain.Server{{URL: sound.URL}}, Poll: time.Hour,
		Offline: &chain.Offline{Genesis: *consensus.Regtest.GenesisHash, After: time.Second},
	})
	require.NoError(t, err)
	defer c.Close()
	require.Never(t, func() bool { return c.Lookout().Duty(time.Now()) == "" }, 300*time.Millisecond, time.Millisecond)
	sound.Set(chaintest.Fault{})
	stalled.Set(chaintest.Fault{StuckAt: old})
	require.Eventually(t, func() bool { return c.Lookout().Duty(time.Now()) == "" && c.Tip() == r.Tip() }, patience, time.Millisecond)
}

func TestADeadFallbackIsInspectedAtOnceAfterASleep(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	dead := chaintest.NewFaulty(t, r.url)
	dead.Set(chaintest.Fault{Down: true})
	c, err := chain.Dial(t.Context(), chain.Config{URL: r.url, Fallbacks: []chain.Server{{URL: dead.URL}}, Poll: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	for range 10 { // By the last, the back-off is over two minutes.
		awaitOffDuty(t, c)
		c.Lookout().Woke(time.Now())
	}
	awaitOffDuty(t, c)
}
