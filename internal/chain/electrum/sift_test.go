package electrum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

func TestASpendIsSiftedFromAFloodThatASessionCannotHold(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		f.query.Filter.AddScript(output(0).PkScript)
		for range 20 * shortHistory {
			w.fund(output(0))
		}
		w.mine(1)
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.start()
		for _, one := range w.client.servers {
			one.session.bytes = floodBytes - 1 // as if most of the flood had been downloaded
		}
		f.read(time.Minute)
		require.Contains(w, f.query.Read.Txs, chain.Receipt{Height: w.sim.Tip().Height, ID: cheat.TxHash()})
		w.traffic()
		f.read(time.Hour)
		require.Less(w, w.traffic(), int64(20_000), "nothing is downloaded again")
	})
}

func TestASpendFromAScriptWithNoHistoryIsFoundByItsMarks(t *testing.T) {
	for _, markIsFlooded := range []bool{false, true} { // but still has its unspent outputs listed
		inWorld(t, func(w *world) {
			f, funding := w.watchFunding()
			f.query.Filter.AddMarks(funding, output(7).PkScript, output(1).PkScript)
			for range shortHistory {
				w.fund(output(0), output(map[bool]int{false: 7, true: 1}[markIsFlooded]))
			}
			w.mine(1)
			w.fronts[independent].MaxHistory, w.fronts[hubs].MaxHistory = 3, 3
			w.start()
			f.read(time.Minute)
			require.Contains(w, w.sight().Reason, "too long")
			cheat := spend(funding, 0, 90_000)
			require.NoError(w, w.sim.Submit(cheat))
			w.mine(2)
			for range 2 {
				f.read(time.Minute)
				f.requireOnly(cheat)
				require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
				w.client.Close()
				w.start()
			}
		})
	}
}
