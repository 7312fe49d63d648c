package electrum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

func TestAVerySlowClockHidesNoClose(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		w.start()
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.sim.Mine(time.Now().Add(72 * time.Hour))
		f.read(time.Minute)
		f.requireOnly(cheat)
		require.Contains(w, w.sight().Reason, "clock is slow")
	})
}

func TestShortRunsTellAFastClockFromAStall(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.MaxTipAge, w.cfg.Dir = 3*time.Hour, w.TempDir()
		for i, run := range []struct {
			after time.Duration
			// age is that of a new block by our clock, or zero if there is none.
			age  time.Duration
			want chain.UnsyncedCause
		}{
			{9 * time.Hour, 8 * time.Hour, chain.Stale},
			{time.Hour, 0, chain.Stale},
			{24 * time.Hour, 8*time.Hour + 20*time.Minute, ""},
			{time.Hour, 8 * time.Hour, ""},
			{4 * time.Hour, 0, chain.Stale},
			{24 * time.Hour, time.Minute, ""}, // The clock has been set.
			{24 * time.Hour, 8 * time.Hour, chain.Stale},
		} {
			if time.Sleep(run.after); run.age != 0 {
				w.sim.Mine(time.Now().Add(-run.age))
			}
			w.start()
			require.Equal(w, run.want, w.sight().ChainUnsynced, "run %d", i)
			w.stop()
		}
	})
}

func TestOldBlocksInSmallStepsDoNotPassForAFastClock(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cfg.MaxTipAge, w.cfg.Dir = 3*time.Hour, w.TempDir()
		dated := time.Now()
		time.Sleep(8 * 24 * time.Hour)
		w.start()
		for range 10 {
			dated = dated.Add(160 * time.Minute)
			w.sim.Mine(dated)
			time.Sleep(2 * time.Second)
			require.True(w, w.sight().Caveats.OldTip)
		}
		w.stop()
		w.start()
		require.Equal(w, chain.Stale, w.sight().ChainUnsynced)
	})
}
