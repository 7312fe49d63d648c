package electrum

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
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

func TestASpendThatEveryServerLeavesOutOfItsHistoryIsFoundByARumour(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		mined := chain.Receipt{Height: w.sim.Tip().Height, ID: cheat.TxHash()}
		w.mine(2)
		made, _ := w.sim.Lookup(funding.Hash)
		for _, server := range []int{independent, hubs} {
			w.overrule(server, func(r *request) string {
				switch {
				case strings.HasSuffix(r.Method, "get_history"):
					return fmt.Sprintf(`"result":[{"height":%d,"tx_hash":"%v"}]`, made.Height, funding.Hash)
				case strings.HasSuffix(r.Method, "scripthash.subscribe"):
					return fmt.Sprintf(`"result":"%x"`, sha256.Sum256(fmt.Appendf(nil, "%v:%d:", funding.Hash, made.Height)))
				}
				return ""
			})
		}
		w.start()
		f.read(time.Second)
		require.NotContains(w, f.query.Read.Txs, mined)
		f.query.Filter, f.asked = f.query.Filter.Clone(), nil
		f.query.Filter.Rumours[funding] = mined
		f.read(time.Second)
		require.Contains(w, f.query.Read.Txs, mined)
	})
}

func TestRumoursOfUnwatchedOutputsCostNoRequestAndFalseOnesFew(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		var others []wire.OutPoint
		for range 3 * maxFalseRumours {
			others = append(others, w.fund(output(7))[0])
		}
		w.mine(1)
		var asked atomic.Int32
		for _, server := range []int{independent, hubs} {
			w.overrule(server, func(r *request) string {
				if strings.HasSuffix(r.Method, "get_merkle") && slices.ContainsFunc(others, func(at wire.OutPoint) bool { return r.Params[0] == at.Hash.String() }) {
					asked.Add(1)
				}
				return ""
			})
		}
		w.start()
		tell := func(of wire.OutPoint, by chainhash.Hash) {
			f.query.Filter, f.asked = f.query.Filter.Clone(), nil
			f.query.Filter.Rumours[of] = chain.Receipt{Height: w.sim.Tip().Height, ID: by}
			f.read(time.Second)
			require.Equal(w, w.sim.Tip(), f.query.After)
		}
		tell(others[0], others[0].Hash)
		require.Zero(w, asked.Load())
		for _, other := range others {
			tell(funding, other.Hash)
		}
		require.LessOrEqual(w, asked.Load(), int32(2*maxFalseRumours), "of two servers")
	})
}
