package electrum

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestTwoMonthsAreReadInRunsThatEndAtASpend(t *testing.T) {
	inWorld(t, func(w *world) {
		w.fronts[hubs].Tell(simchain.Hide)
		w.start()
		f, funding := w.watchFunding()
		f.read(time.Second)
		w.client.Close()

		w.mine(7000)
		tx := spend(funding, 0, 90_000)
		require.NoError(t, w.sim.Force(tx))
		w.mine(1640)
		w.start()
		f.read(time.Minute)
		f.requireOnly(tx)
		require.Zero(t, f.replays)
		require.LessOrEqual(t, f.answers, 8640/maxEmptyRun+2)
	})
}

func TestADialWithNoWaitHasTheStoredTipAndIsBlind(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		w.client.Close()
		w.cfg.Offline = &chain.Offline{}
		w.cfg.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		began := time.Now()
		w.start()
		require.Equal(t, began, time.Now())
		require.Equal(t, w.sim.Tip(), w.client.Tip())
		require.True(t, w.sight().Waking)
		w.client.Close()

		// Servers that refuse are not waited for.
		w.cfg.Dial = w.dial
		w.down[independent].Store(true)
		w.down[hubs].Store(true)
		w.start()
		synctest.Wait()
		require.Equal(t, chain.Silent, w.sight().ChainUnsynced)
	})
}

func TestARunEndsWhereAServersSearchHasEnded(t *testing.T) {
	inWorld(t, func(w *world) {
		w.start()
		f, _ := w.watchFunding()
		f.read(time.Second)
		w.mine(10)
		searched := w.sim.Tip()
		w.fronts[independent].Tell(simchain.Stall)
		w.mine(10)
		require.Equal(t, w.sim.Tip(), w.client.Tip())

		f.query.After = (<-f.blocks).Cursor
		f.take(await(func(done func(*chain.Block)) { w.client.NextMatching(f.query, done) }))
		require.Equal(t, searched, f.query.After)
	})
}
