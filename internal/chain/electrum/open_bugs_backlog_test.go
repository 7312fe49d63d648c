package electrum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// Each chain.FeeTarget blocks past the backlog let a disputed bid rise fourfold.
func TestOpenBugALoneServerPassesOldBlocksOffAsNew(t *testing.T) {
	var fresh int32
	inWorld(t, func(w *world) {
		w.cfg.Servers[hubs].Independent = true
		w.down[independent].Store(true)
		before := time.Now()
		time.Sleep(time.Hour)
		w.start()
		defer w.stop()
		time.Sleep(backlogPatience / 2)
		for range 5 {
			for range chain.FeeTarget {
				w.sim.Mine(before)
			}
			time.Sleep(time.Second)
		}
		sight := w.sight()
		require.True(w, sight.Caveats.Unseconded)
		require.Equal(w, w.sim.Tip(), w.client.Tip())
		fresh = w.sim.Tip().Height - sight.Caveats.Backlog
	})
	openbugs.Expect(t, "auction-3", fresh < 2*chain.FeeTarget, "old blocks that one server shows within five seconds count as one step at most", fresh)
}
