package electrum

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"
)

// watchFlooded is watchFunding with a mark, and servers that refuse the histories of both scripts.
func (w *world) watchFlooded() (*follower, wire.OutPoint) {
	f, funding := w.watchFunding()
	f.query.Filter.AddMarks(funding, output(1).PkScript)
	for range 4 {
		w.fund(output(0), output(1))
	}
	w.fronts[independent].MaxHistory, w.fronts[hubs].MaxHistory = 3, 3
	return f, funding
}

func (w *world) cheatAndSweep(funding wire.OutPoint) *wire.MsgTx {
	cheat := spend(funding, 0, 90_000)
	require.NoError(w, w.sim.Submit(cheat))
	require.NoError(w, w.sim.Submit(spend(wire.OutPoint{Hash: cheat.TxHash()}, 1, 80_000)))
	w.mine(1)
	return cheat
}

func (w *world) fill(txs int) {
	for range txs {
		w.fund(output(9))
	}
}

func refusingUnspent(r *request) string {
	return map[bool]string{true: refusedForSize}[strings.HasSuffix(r.Method, "listunspent")]
}

func asElectrumX(r *request) string {
	return map[bool]string{true: `"result":["ElectrumX 1.16.0","1.4"]`}[r.Method == "server.version"]
}

func (r *request) scans() bool {
	return strings.HasSuffix(r.Method, "id_from_pos") && r.Params[2] == false
}

// countScans counts the blocks that a server is asked for.
func (w *world) countScans(server int) *atomic.Int32 {
	blocks := new(atomic.Int32)
	w.overrule(server, func(r *request) string {
		if r.scans() && r.Params[1] == 0.0 {
			blocks.Add(1)
		}
		return ""
	})
	return blocks
}

func TestASpendThatNoListHasIsFoundInItsBlock(t *testing.T) {
	for _, listsUnspent := range []bool{false, true} {
		inWorld(t, func(w *world) {
			f, funding := w.watchFlooded()
			if !listsUnspent {
				w.behind(refusingUnspent)
			}
			scanned := w.countScans(independent)
			w.fill(3 * scanBatch)
			cheat := w.cheatAndSweep(funding)
			w.mine(200)
			for range 2 {
				w.start()
				f.read(time.Minute)
				f.requireOnly(cheat)
				require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
				require.EqualValues(w, 201, scanned.Load())
				w.stop()
				w.mine(1)
			}
		})
	}
}

func TestShortRunsOfAScanAddUp(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFlooded()
		cheat := w.cheatAndSweep(funding)
		w.mine(100)
		w.behind(func(r *request) string {
			if r.scans() {
				time.Sleep(time.Second)
			}
			return ""
		})
		for range 5 {
			w.start()
			f.read(30 * time.Second)
			w.stop()
		}
		f.requireOnly(cheat)
	})
}

func TestAScanReadsTheBlocksOfAReorgAndNoneBeforeTheFunding(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFlooded()
		w.behind(refusingUnspent)
		scanned := w.countScans(independent)
		w.mine(3)
		w.start()
		f.read(time.Hour)
		require.EqualValues(w, 4, scanned.Load())
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		require.NoError(w, w.sim.Reorg(time.Now(), 2))
		f.read(time.Minute)
		f.requireOnly(cheat)
	})
}

func TestNoBlockIsScannedWithoutNeed(t *testing.T) {
	for name, set := range map[string]func(*world, *follower, wire.OutPoint){
		"the funding is listed as unspent": func(*world, *follower, wire.OutPoint) {},
		"only the hub's server will not list it": func(w *world, _ *follower, _ wire.OutPoint) {
			w.overrule(hubs, refusingUnspent)
		},
		"the marks have histories": func(w *world, f *follower, funding wire.OutPoint) {
			w.behind(refusingUnspent)
			f.query.Filter.AddMarks(funding, output(7).PkScript)
		},
		"a splice was never published": func(_ *world, f *follower, _ wire.OutPoint) {
			candidate := wire.OutPoint{Hash: chainhash.Hash{1}}
			f.query.Filter.AddOutput(candidate, output(0))
			f.query.Filter.AddMarks(candidate, output(1).PkScript)
		},
	} {
		inWorld(t, func(w *world) {
			f, funding := w.watchFlooded()
			set(w, f, funding)
			ours, theirs := w.countScans(independent), w.countScans(hubs)
			w.mine(2)
			w.start()
			f.read(time.Hour)
			require.Equal(w, w.sim.Tip(), f.query.After, name)
			require.Zero(w, ours.Load()+theirs.Load(), name)
		})
	}
}

func TestALiarCannotHaveABlockPassForRead(t *testing.T) {
	for _, withheld := range []string{"id", "transaction"} {
		inWorld(t, func(w *world) {
			f, funding := w.watchFlooded()
			cheat := w.cheatAndSweep(funding)
			position := w.sim.Block(w.sim.Tip().Height).Tx(cheat.TxHash()).Index
			w.behind(func(r *request) string {
				hides := map[string]bool{"id": r.scans() && r.Params[1] == float64(position), "transaction": r.is("transaction.get", cheat.TxHash())}
				return map[bool]string{true: `"error":"No such transaction"`}[hides[withheld]]
			})
			w.start()
			f.read(time.Minute)
			require.Empty(w, f.query.Read.Txs)
			w.stop()
			w.cfg.Servers = []Server{{Addr: fmt.Sprint(hubs), Independent: true}}
			w.start()
			f.read(time.Minute)
			f.requireOnly(cheat)
		})
	}
}

func TestAnIDByPositionMayBeWrapped(t *testing.T) {
	want := chainhash.Hash{1}
	for _, form := range []string{`"%v"`, `{"tx_hash":"%v"}`, `{"tx_id":"%v"}`} {
		var got positioned
		require.NoError(t, json.Unmarshal(fmt.Appendf(nil, form, want), &got))
		require.Equal(t, want, got.hash)
	}
}
