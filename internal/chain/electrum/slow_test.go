package electrum

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// delaying is a link that holds up the requests for one method.
type delaying struct {
	net.Conn
	method string
	by     time.Duration
}

func (d delaying) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(d.method)) {
		time.Sleep(d.by)
	}
	return d.Conn.Write(data)
}

// delayIndependent must come before start.
func (w *world) delayIndependent(method string, by time.Duration) {
	w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		link, err := w.dial(ctx, addr)
		if addr == w.cfg.Servers[independent].Addr {
			return delaying{link, method, by}, err
		}
		return link, err
	}
}

func TestANewReaderIsNotCurrentOnTheHubsWord(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		w.delayIndependent(subscribeScript, 8*time.Second)
		w.start()
		next := func() *chain.Block {
			return await(func(done func(*chain.Block)) { w.client.NextMatching(f.query, done) })
		}
		w.mine(1)
		first := next()
		require.True(w, w.sight().Waking)
		require.True(w, first.Provisional)
		time.Sleep(time.Minute)
		require.False(w, next().Provisional || w.sight().Waking)
	})
}

// narrow is a link that carries 64 kbit/s from the server.
type narrow struct{ net.Conn }

func (c narrow) Read(into []byte) (int, error) {
	const bytesPerSecond = 8000
	n, err := c.Conn.Read(into[:min(len(into), bytesPerSecond)])
	time.Sleep(time.Duration(n) * time.Second / bytesPerSecond)
	return n, err
}

func TestHeadersThatTakeLongerThanSlowestAreStillRead(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		w.client.Close()
		w.mine(headersAtOnce)
		w.cfg.Offline = &chain.Offline{}
		w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			link, err := w.dial(ctx, addr)
			return narrow{link}, err
		}
		w.start()
		time.Sleep(2 * slowest)
		require.Equal(w, w.sim.Tip(), w.client.Tip())
	})
}

func TestCloseSendsWhatIsStillToBeBroadcast(t *testing.T) {
	inWorld(t, func(w *world) {
		at := w.fund(output(0), output(10), output(20))
		w.mine(1)
		w.fronts[hubs].Tell(simchain.Hide)
		w.delayIndependent("broadcast", time.Second)
		w.start()
		for i := range at {
			w.client.Broadcast(spend(at[i], 10*i, 90_000), nil)
		}
		w.fronts[hubs].Tell(simchain.Stall)
		began := time.Now()
		w.client.Close()
		require.LessOrEqual(w, time.Since(began), chain.DrainPatience)
		time.Sleep(time.Minute)
		require.Len(w, w.sim.Mempool(), len(at))
	})
}

// gushing is a link that sends a line without end once it has been asked about one script.
type gushing struct {
	net.Conn
	script scriptHash
	asked  atomic.Bool
}

func (g *gushing) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(g.script.String())) {
		g.asked.Store(true)
	}
	return g.Conn.Write(data)
}

func (g *gushing) Read(into []byte) (int, error) {
	if !g.asked.Load() {
		if n, err := g.Conn.Read(into); !g.asked.Load() {
			return n, err
		}
	}
	clear(into)
	return len(into), nil
}

func TestABusyOutputOfOthersHidesNoSpendInTheMempool(t *testing.T) {
	inWorld(t, func(w *world) {
		busy := w.fund(output(10))[0]
		f, funding := w.watchFunding()
		w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			link, err := w.dial(ctx, addr)
			return &gushing{Conn: link, script: hashScript(output(10).PkScript)}, err
		}
		require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
		w.start()
		f.read(time.Second)
		require.Len(w, await(func(done func([]*wire.MsgTx)) { w.client.Mempool([]wire.OutPoint{funding, busy}, done) }), 1)
		require.Empty(w, w.sight().ChainUnsynced)
	})
}

// Between the start and the end of a slow pass, the best chain can leave a branch and return to it.
func TestAProofInADisplacedBlockCountsForNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		w.start()
		tip, r := w.client.Tip(), &reader{Query: f.query}
		for _, block := range []chain.Cursor{tip, {Height: tip.Height}} {
			found := &result{filter: r.Filter, txs: []minedTx{{block: block}}}
			one := &server{findings: &findings{upTo: tip, byReader: map[string]*result{r.Reader: found}}}
			require.Equal(w, block == tip, w.client.resultFor(one, r) != nil)
		}
	})
}
