package electrum

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
)

func TestASpendThatNoHistoryListsIsFoundByARumourAmongFalseOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		cheat := spend(funding, 0, 90_000)
		for range shortHistory {
			w.fund(output(0))
		}
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		mined := chain.Receipt{Height: w.sim.Tip().Height, ID: cheat.TxHash()}
		w.mine(2)
		w.fronts[independent].MaxHistory, w.fronts[hubs].MaxHistory = 3, 3
		w.start()
		for _, rumour := range []chain.Receipt{{Height: mined.Height + 1, ID: mined.ID}, {Height: mined.Height, ID: chainhash.Hash{1}}, {Height: -5}, mined} {
			f.query.Filter, f.asked = f.query.Filter.Clone(), nil
			f.query.Filter.Rumours[funding] = rumour
			f.read(time.Second)
		}
		require.Contains(w, f.query.Read.Txs, mined)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
	})
}

func TestRumoursOfUnwatchedOrUnfloodedOutputsCostNoRequest(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		other := w.fund(output(7))[0]
		w.mine(1)
		irrelevant := chain.Receipt{Height: w.sim.Tip().Height, ID: other.Hash}
		f.query.Filter.Rumours[funding], f.query.Filter.Rumours[other] = irrelevant, irrelevant
		var asked atomic.Bool
		for _, server := range []int{independent, hubs} {
			w.overrule(server, func(r *request) string {
				if strings.HasSuffix(r.Method, "get_merkle") && r.Params[0] == other.Hash.String() {
					asked.Store(true)
				}
				return ""
			})
		}
		w.start()
		f.read(time.Second)
		require.Equal(w, w.sim.Tip(), f.query.After)
		require.False(w, asked.Load())
	})
}
