package electrum

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/lab/simchain"
)

// onMainnet gives the world costly blocks, and two independent servers.
func (w *world) onMainnet() {
	network := chaintest.Miniature(consensus.Mainnet)
	network.MaxTarget = network.PowLimit
	w.sim, w.cfg.Network, w.cfg.Servers[hubs].Independent = simchain.NewOn(network, time.Now()), network, true
	for i := range w.fronts {
		w.fronts[i] = simchain.NewElectrum(w.sim)
	}
}

// minePaying mines a block for each rate, with the fees of a full one. The last is the market's.
func (w *world) minePaying(rates ...float64) {
	for _, rate := range rates {
		w.sim.SetFeeRate(ln.SatPerVByte(rate))
		fees := int64(ln.SatPerVByte(rate).Fee(blockchain.MaxBlockWeight))
		require.NoError(w, w.sim.Submit(spend(w.fund(wire.NewTxOut(fees+1000, output(0).PkScript))[0], 0, 1000)))
		w.mine(1)
	}
}

func (w *world) estimating(server int, satPerVByte float64, refused string) {
	w.overrule(server, func(r *request) string {
		return map[string]string{
			"blockchain.estimatefee": fmt.Sprintf(`"result":%f`, satPerVByte/1e5),
			refused:                  `"error":{"code":1,"message":"no"}`,
		}[r.Method]
	})
}

func TestOnMainnetTheLastBlocksBoundAnEstimate(t *testing.T) {
	for name, c := range map[string]struct {
		blocks       []float64
		lie, dearest float64
		refused      string
		alone        bool
	}{
		"a high one in a calm market":    {blocks: []float64{5, 5, 5}, lie: 5000, dearest: 50},
		"a high one in a spike":          {blocks: []float64{5, 5, 100}, lie: 5000, dearest: 400},
		"a high one that is alone":       {blocks: []float64{5, 5, 5}, lie: 5000, dearest: 50, alone: true},
		"a high one with no proof":       {blocks: []float64{5, 5, 5}, lie: 5000, dearest: 50, refused: "blockchain.transaction.id_from_pos"},
		"a high one with no coinbase":    {blocks: []float64{5, 5, 5}, lie: 5000, dearest: 50, refused: "blockchain.transaction.get"},
		"a low one beside a true spike":  {blocks: []float64{5, 5, 1000}, lie: 1, dearest: 1000},
		"a low one that is alone":        {blocks: []float64{60, 60, 60}, lie: 1, dearest: 60, alone: true},
		"one that is alone after a blip": {blocks: []float64{5, 900, 5}, lie: 6, dearest: 6, alone: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.onMainnet()
				w.minePaying(c.blocks...)
				w.estimating(hubs, c.lie, c.refused)
				w.down[independent].Store(c.alone)
				w.delay(independent, "", 200*time.Millisecond)
				w.delay(hubs, "", 20*time.Millisecond)
				w.start()
				defer w.stop()
				var highest ln.FeeRate
				for range 1000 {
					highest = max(highest, w.sight().Dearest)
					time.Sleep(10 * time.Millisecond)
				}
				require.InEpsilon(w, c.dearest, highest.SatPerVByte(), 0.01)
				require.Equal(w, highest, w.sight().Dearest)
			})
		})
	}
}

func TestTheBlocksStandInForAServerThatGoesOff(t *testing.T) {
	inWorld(t, func(w *world) {
		w.onMainnet()
		w.minePaying(60, 60, 60)
		w.estimating(hubs, 1, "")
		w.start()
		w.fronts[independent].Tell(simchain.Stall)
		for range 5 {
			w.minePaying(60)
			time.Sleep(time.Minute)
			require.GreaterOrEqual(w, w.sight().Dearest, ln.SatPerVByte(60))
		}
		require.True(w, w.sight().Caveats.Unseconded)
	})
}

func TestALoneEstimateWithNoProofIsNone(t *testing.T) {
	inWorld(t, func(w *world) {
		w.onMainnet()
		w.minePaying(60, 60, 60)
		w.estimating(hubs, 1, "blockchain.transaction.id_from_pos")
		w.down[independent].Store(true)
		w.start()
		time.Sleep(silence)
		require.True(w, w.sight().Guessing)
	})
}

func TestOneRefusedProofSilencesNoServer(t *testing.T) {
	inWorld(t, func(w *world) {
		w.onMainnet()
		w.minePaying(200, 200, 200)
		w.estimating(hubs, 1, "blockchain.transaction.id_from_pos")
		var refused atomic.Bool
		w.overrule(independent, func(r *request) string {
			if r.Method == "blockchain.transaction.id_from_pos" && !refused.Swap(true) {
				return `"error":{"code":1,"message":"no"}`
			}
			return ""
		})
		w.start()
		time.Sleep(time.Second)
		require.Equal(w, ln.SatPerVByte(200), w.sight().Dearest)
	})
}
