package electrum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
)

func TestOpenBugAFloodOfTheFundingsScriptHidesItsSpend(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		for range 3 {
			w.fund(output(0))
		}
		require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
		w.mine(1)
		w.fronts[independent].MaxHistory, w.fronts[hubs].MaxHistory = 3, 3
		w.start()
		f.read(time.Minute)
		require.NotEmpty(w, w.sight().Blind)
		openbugs.Expect(w.T, "light-1", len(f.query.Read.Txs) > 0, "an honest server shows a close", w.sight().Reason)
	})
}
