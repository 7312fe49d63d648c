package chain_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
)

func TestAServerThatComesBackOnAnotherNetworkIsNotFollowed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f, ours := chaintest.NewFaulty(t, r.url), r.Tip()
	c := dial(t, chain.Config{URL: f.URL})
	f.Set(chaintest.Fault{Genesis: chainhash.Hash{1}})
	r.mine(10)
	require.Contains(t, sees(t, c, chain.Silent).Reason, "another network")
	require.Equal(t, ours, c.Tip())
	f.Set(chaintest.Fault{})
	sees(t, c, "")
	require.Equal(t, r.Tip(), c.Tip())
}

func TestAShorterChainWithMoreWorkIsFollowed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.mine(2)
	f, old := chaintest.NewFaulty(t, r.url), r.Tip()
	c := dial(t, chain.Config{URL: f.URL})
	f.Set(chaintest.Fault{StuckAt: old})
	require.NoError(t, r.Reorg(epoch.Add(time.Hour), 2))
	best := r.Block(old.Height - 1).Cursor
	f.Set(chaintest.Fault{StuckAt: best, Work: map[chainhash.Hash]string{best.Hash: strings.Repeat("f", 64)}})
	require.Equal(t, best, next(t, c, old).Cursor)
}

func TestAReaderThatIsAheadOfTheServerWaits(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{StuckAt: r.Tip()})
	r.mine(2)
	c, ahead := dial(t, chain.Config{URL: f.URL}), r.Tip()
	deliver, delivered := callback[*chain.Block](1)
	c.Next(ahead, deliver)
	outputs(t, c, r.coins...)
	r.mine(1)
	f.Set(chaintest.Fault{})
	require.Equal(t, r.Tip(), await(t, delivered).Cursor)
}

func TestAServerThatFailsOnlyTheNodeIsLeft(t *testing.T) {
	for name, fault := range map[string]func(*rig) chaintest.Fault{
		"hangs on blocks": func(*rig) chaintest.Fault { return chaintest.Fault{HangsOn: "getblock"} },
		"has gone back":   func(r *rig) chaintest.Fault { return chaintest.Fault{StuckAt: r.Block(r.Tip().Height - 1).Cursor} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1)
			first, at := chaintest.NewFaulty(t, r.url), r.Tip()
			c := dial(t, chain.Config{URL: first.URL, Fallbacks: []chain.Server{{URL: r.url}}})
			first.Set(fault(r))
			r.mine(1)
			require.Equal(t, r.Tip(), next(t, c, at).Cursor)
		})
	}
}

func TestAFallbackWithALimitedUserTakesOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	first, second, at := chaintest.NewFaulty(t, r.url), chaintest.NewFaulty(t, r.url), r.Tip()
	second.Set(chaintest.Fault{Refuses: "getblockchaininfo"})
	c := dial(t, chain.Config{URL: first.URL, Fallbacks: []chain.Server{{URL: second.URL}}})
	first.Set(chaintest.Fault{Down: true})
	r.mine(1)
	require.Equal(t, r.Tip(), next(t, c, at).Cursor)
}

func TestAMissingEstimateComesFromAFallback(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.SetFeeRate(ln.SatPerVByte(60))
	first := chaintest.NewFaulty(t, r.url)
	first.Set(chaintest.Fault{Refuses: "estimatesmartfee"})
	c := dial(t, chain.Config{URL: first.URL, Fallbacks: []chain.Server{{URL: r.url}}})
	require.Eventually(t, func() bool { return c.FeeRate() == r.FeeRate() }, patience, time.Millisecond)
}

func TestMissedBlocksComeManyToARoundTrip(t *testing.T) {
	t.Parallel()
	const missed = 250
	r := newRig(t, 1)
	at := r.Tip()
	r.mine(missed)
	c, err := chain.Dial(t.Context(), chain.Config{URL: r.url, Poll: time.Hour})
	require.NoError(t, err)
	defer c.Close()
	for at != r.Tip() {
		b := next(t, c, at)
		require.Equal(t, r.Block(at.Height+1).Cursor, b.Cursor)
		at = b.Cursor
	}
	require.Less(t, r.calls("getblockchaininfo"), missed/10)
	require.Equal(t, missed, r.calls("getblock"))
}

func TestLargeBlocksAfterSmallOnesComeSingly(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	at := r.Tip()
	r.mine(2)
	for _, coin := range r.coins {
		tx := chaintest.Spend([]wire.OutPoint{coin}, worth/2)
		tx.AddTxOut(wire.NewTxOut(0, make([]byte, 800_000)))
		require.NoError(t, r.Force(tx))
		r.mine(1)
	}
	for c := dial(t, chain.Config{URL: r.url}); at != r.Tip(); {
		at = next(t, c, at).Cursor
	}
}

func TestASecretInTheURLIsInNoError(t *testing.T) {
	s := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.ReadAll(r.Body)
		panic(http.ErrAbortHandler)
	}))
	defer s.Close()
	_, err := chain.Dial(t.Context(), chain.Config{URL: s.URL + "/hunter2?key=hunter2"})
	require.Error(t, err)
	require.NotContains(t, err.Error(), "hunter2")
}

func TestAFastClockIsNoStallWhileBlocksCome(t *testing.T) {
	w := newWatch(&chain.Lookout{})
	w.now, w.report.Pace = w.now.Add(time.Hour), time.Second
	w.poll(0)
	require.Equal(t, chain.Stale, w.blind())
	w.report.Height++
	w.poll(time.Second)
	require.Empty(t, w.blind())
	w.poll(2 * time.Minute)
	require.Equal(t, chain.Stale, w.blind())

	// A block that was found at some time during a sleep shows nothing.
	w.Woke(w.now)
	w.report.Height++
	w.poll(0)
	require.Equal(t, chain.Stale, w.blind())
}

func TestAnAnswerThatIsArrivingIsNoSilence(t *testing.T) {
	w := newWatch(&chain.Lookout{})
	w.Asked(w.now)
	w.Heard(w.now.Add(9 * time.Second))
	require.Empty(t, w.Sight(w.now.Add(18*time.Second)).ChainUnsynced)
	require.Equal(t, chain.Silent, w.Sight(w.now.Add(19*time.Second)).ChainUnsynced)
}

func TestAWakeDropsTheCallThatHangs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	hung, dropped := make(chan struct{}), make(chan struct{})
	c := dial(t, chain.Config{URL: r.url})
	var dead http.Handler = http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
		r.serve(r.Chain)
		close(hung)
		<-req.Context().Done()
		close(dropped)
	})
	r.handler.Store(&dead)
	<-hung
	c.Lookout().Woke(time.Now())
	for {
		select {
		case <-dropped:
			return
		case <-time.After(time.Millisecond):
			require.NotEqual(t, chain.Silent, c.Lookout().Sight(time.Now()).ChainUnsynced)
		}
	}
}

func TestALookIntoTheMempoolOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	c, tx := dial(t, chain.Config{URL: r.url}), chaintest.Spend(r.coins, worth/2)
	require.NoError(t, r.Submit(tx))
	r.handler.Store(nil)
	done, found := callback[[]*wire.MsgTx](1)
	c.Mempool(r.coins, done)
	sees(t, c, chain.Silent)
	r.serve(r.Chain)
	require.Len(t, await(t, found), 1)
}

func TestAServerThatIsSlowToGreetIsWaitedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{Hung: true})
	began := time.Now()
	c := dial(t, chain.Config{URL: f.URL, Offline: &chain.Offline{Genesis: r.Block(0).Hash, After: 10 * time.Millisecond}})
	sight := c.Lookout().Sight(began)
	require.Empty(t, sight.ChainUnsynced)
	require.True(t, sight.Waking)
}

func TestOneRefusalDoesNotEndALookIntoTheMempool(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{Refuses: "gettxspendingprevout", Lacks: "getrawmempool"})
	c := dial(t, chain.Config{URL: f.URL})
	require.NoError(t, r.Submit(chaintest.Spend(r.coins, worth/2)))
	done, found := callback[[]*wire.MsgTx](1)
	c.Mempool(r.coins, done)
	require.Eventually(t, func() bool { return r.calls("gettxspendingprevout") > 2 }, patience, time.Millisecond)
	f.Set(chaintest.Fault{})
	require.Len(t, await(t, found), 1)
}

func TestALookIntoTheMempoolEndsIfTheServerKeepsRefusingIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	f := chaintest.NewFaulty(t, r.url)
	f.Set(chaintest.Fault{Refuses: "gettxspendingprevout", Lacks: "getrawmempool"})
	done, found := callback[[]*wire.MsgTx](1)
	dial(t, chain.Config{URL: f.URL}).Mempool(r.coins, done)
	select {
	case txs := <-found:
		require.Empty(t, txs)
	case <-time.After(5 * patience): // Each stall of a busy host begins the wait again.
		require.FailNow(t, "it never ended")
	}
}
