package electrum

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestARateThatNoServerRepeatsBecomesUnknown(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		require.False(w, w.sight().Unpriced)
		w.sim.SetFeeRate(0)
		w.mine(6)
		require.True(w, w.sight().Unpriced)
		w.sim.SetFeeRate(ln.SatPerVByte(5))
		w.mine(1)
		require.False(w, w.sight().Unpriced)
	})
}

func TestAStalledServersEstimateHasNoSay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.Servers[hubs].Independent = true
		w.start()
		w.fronts[hubs].Tell(simchain.Stall)
		w.sim.SetFeeRate(ln.SatPerVByte(60))
		w.mine(5)
		require.Equal(w, ln.SatPerVByte(60), w.client.FeeRate())
	})
}

func TestASpikesRateIsForgottenAfterADayWithNoEstimate(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sim.SetFeeRate(ln.SatPerVByte(300))
		w.start()
		w.sim.SetFeeRate(0)
		w.mine(rateMemory + 1)
		require.Equal(w, ln.SatPerVByte(10), w.client.FeeRate())
	})
}

func TestTheQuickestServerDoesNotSetTheRateAlone(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 5 * time.Second} {
		inWorld(t, func(w *world) {
			w.sim.SetFeeRate(ln.SatPerVByte(60))
			w.cfg.Servers[hubs].Independent = true
			// The liar's estimate comes out a hundred times too high.
			w.link(hubs, func(c net.Conn) net.Conn { return replacing{c, ":0.0006", ":0.0600"} })
			w.delay(independent, "", latency)
			w.start()
			defer w.stop()
			for range 300 {
				rate, sight := w.client.FeeRate(), w.sight()
				require.LessOrEqual(w, rate, ln.SatPerVByte(60))
				require.True(w, rate == ln.SatPerVByte(60) || sight.Unpriced && (sight.Waking || latency > time.Second))
				time.Sleep(100 * time.Millisecond)
			}
			require.Equal(w, ln.SatPerVByte(6000), w.sight().Dearest)
		})
	}
}

// replacing is a link on which some text arrives as another of the same length.
type replacing struct {
	net.Conn
	from, to string
}

func (r replacing) Read(into []byte) (int, error) {
	n, err := r.Conn.Read(into)
	copy(into, bytes.ReplaceAll(into[:n], []byte(r.from), []byte(r.to)))
	return n, err
}

func TestOneLostConnectionLeavesNoLiarToSetTheRate(t *testing.T) {
	inWorld(t, func(w *world) {
		w.sim.SetFeeRate(ln.SatPerVByte(60))
		w.cfg.Servers[hubs].Independent = true
		w.link(hubs, func(c net.Conn) net.Conn { return replacing{c, ":0.0006", ":0.0600"} })
		w.delay(independent, "", time.Second)
		w.down[independent].Store(true)
		w.start()
		defer w.stop()
		w.down[independent].Store(false)
		for range 2 {
			for range 300 {
				require.LessOrEqual(w, w.client.FeeRate(), ln.SatPerVByte(60))
				time.Sleep(100 * time.Millisecond)
			}
			require.Equal(w, ln.SatPerVByte(60), w.client.FeeRate())
			w.client.servers[independent].session.end(io.EOF)
		}
	})
}

func TestABusyServerLeavesTheRateKnownButUnseconded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.Servers[hubs].Independent = true
		w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == w.cfg.Servers[hubs].Addr {
				return nil, errThrottled
			}
			return w.dial(ctx, addr)
		}
		w.start()
		sight := w.sight()
		require.False(w, sight.Unpriced || sight.Waking)
		require.True(w, sight.Caveats.Unseconded && !sight.Caveats.Unquoted)
	})
}

func TestAVerySlowServersEstimateIsKnownToBeMissing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.Servers[hubs].Independent = true
		w.delay(independent, "", 5*time.Second)
		w.start()
		defer w.stop()
		time.Sleep(quotePatience + 2*beat)
		require.True(w, w.sight().Caveats.Unquoted)
		time.Sleep(silence)
		require.False(w, w.sight().Caveats.Unquoted || w.sight().Caveats.Unseconded)
	})
}

func TestASlowServersSearchIsKnownToBeMissing(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		w.mine(1)
		w.cfg.Servers[hubs].Independent = true
		w.delay(independent, "scripthash", 4*time.Second)
		w.start()
		defer w.stop()
		f.read(3500 * time.Millisecond)
		require.False(w, w.sight().Caveats.Unquoted)
		require.True(w, w.sight().Caveats.Unsearched)
		f.read(time.Minute)
		require.False(w, w.sight().Caveats.Unsearched)
	})
}
