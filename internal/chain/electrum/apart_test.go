package electrum

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// These tests have one server try to spoil the work of another's session.

const refusedForSize = `"error":"response too large"`

func giving(tx *wire.MsgTx) string { return fmt.Sprintf(`"result":"%x"`, chain.EncodeTx(tx)) }

// overrule puts one server behind a rule. It must come before start.
func (w *world) overrule(server int, apply rule) {
	w.link(server, apply.before)
}

// trickling is a link on which the requests for one method are never answered, though the server is not silent.
type trickling struct {
	net.Conn
	method string
}

func (t trickling) Write(data []byte) (int, error) {
	if strings.Contains(string(data), t.method) {
		return len(data), nil
	}
	return t.Conn.Write(data)
}

func (trickling) SetReadDeadline(time.Time) error { return nil }

func (w *world) trickle(server int, method string) {
	w.link(server, func(c net.Conn) net.Conn { return trickling{c, method} })
}

func TestOneServersPaddingUsesUpNoOthersBudget(t *testing.T) {
	const padding = 100_000
	for name, budget := range map[string]int{"a flood": floodBytes, "all that it can hold": maxProvedBytes} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				f, funding := w.watchFunding()
				padded := map[any]string{}
				for range map[int]int{floodBytes: 2 * shortHistory, maxProvedBytes: 1}[budget] {
					coin := w.fund(wire.NewTxOut(200_000, []byte{txscript.OP_2, 2, 1, 1}))[0]
					dust := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{wire.NewTxIn(&coin, nil, wire.TxWitness{{1}})}, TxOut: []*wire.TxOut{output(0)}}
					require.NoError(w, w.sim.Force(dust.Copy()))
					dust.TxIn[0].Witness[0] = make([]byte, padding)
					padded[dust.TxID()] = giving(dust)
				}
				if budget == floodBytes {
					w.mine(1)
				}
				cheat := spend(funding, 0, 90_000)
				require.NoError(w, w.sim.Submit(cheat))
				w.mine(1)
				padded[cheat.TxID()] = refusedForSize
				w.overrule(hubs, func(r *request) string {
					if strings.HasSuffix(r.Method, "transaction.get") {
						return padded[r.Params[0]]
					}
					return ""
				})
				w.delay(independent, "get_merkle", time.Second)
				w.start()
				defer w.stop()
				w.client.servers[independent].session.bytes = budget - padding/2
				w.down[independent].Store(true) // A new session would lack that head start.
				f.read(time.Minute)
				f.requireOnly(cheat)
				require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
			})
		})
	}
}

func TestAForgedCopyOfWhatAnotherServerFindsTooLargeEndsOnlyTheForgersSession(t *testing.T) {
	inWorld(t, func(w *world) {
		other := w.fund(output(10))[0]
		f, funding := w.watchFunding()
		f.query.Filter.AddOutput(other, output(10))
		large, cheat := spend(other, 10, 90_000), spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(large))
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.fronts[hubs].Tell(simchain.ForgeWitnesses)
		w.overrule(independent, func(r *request) string {
			return map[bool]string{true: refusedForSize}[r.is("transaction.get", large.TxHash())]
		})
		w.delay(independent, "get_merkle", time.Second)
		w.start()
		defer w.stop()
		f.read(time.Minute)
		f.requireOnly(cheat)
	})
}

func TestWhatOneServerFindsTooLargeIsNoGapOnceAnotherHasGivenIt(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		large := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(large))
		w.mine(1)
		w.overrule(independent, func(r *request) string {
			return map[bool]string{true: refusedForSize}[r.is("transaction.get", large.TxHash())]
		})
		w.delay(hubs, "get_merkle", time.Second)
		w.start()
		defer w.stop()
		f.read(5 * time.Second)
		f.requireOnly(large)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
		require.Empty(w, w.client.Lookout().Duty(time.Now()))
	})
}

func TestAFalseScriptFromADraftHidesNoSpend(t *testing.T) {
	for name, watch := range map[string]func(*chain.Filter, wire.OutPoint){
		"ours":      func(f *chain.Filter, at wire.OutPoint) { f.AddOutput(at, nil) },
		"witnessed": (*chain.Filter).AddWitnessed,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				f, htlc := w.watchFunding()
				w.cfg.Servers[hubs].Independent = true
				w.overrule(hubs, func(r *request) string {
					listed := fmt.Sprintf(`"result":[{"tx_hash":"%v","tx_pos":%d,"height":1,"value":1}]`, htlc.Hash, htlc.Index)
					return map[bool]string{true: listed}[strings.HasSuffix(r.Method, "listunspent")]
				})
				w.fronts[hubs].Tell(simchain.Hide)
				w.down[independent].Store(true)
				w.start()
				require.Equal(w, 1, w.lookUpForPeer([]wire.OutPoint{htlc}, 99))
				w.client.Close()

				claim := spend(htlc, 0, 90_000)
				require.NoError(w, w.sim.Submit(claim))
				w.mine(1)
				w.down[independent].Store(false)
				f.query.Filter = chain.NewFilter()
				watch(f.query.Filter, htlc)
				w.start()
				f.read(time.Minute)
				f.requireOnly(claim)
			})
		})
	}
}

func TestAServerThatTricklesHoldsUpNoOthersSecondTry(t *testing.T) {
	for _, listedAsIndependent := range []bool{false, true} {
		inWorld(t, func(w *world) {
			_, funding := w.watchFunding()
			require.NoError(w, w.sim.Submit(spend(funding, 0, 90_000)))
			w.cfg.Servers[hubs].Independent = listedAsIndependent
			w.trickle(hubs, "get_history")
			var failed atomic.Bool
			w.overrule(independent, func(r *request) string {
				return map[bool]string{true: `"error":"daemon error"`}[strings.HasSuffix(r.Method, "get_history") && !failed.Swap(true)]
			})
			w.start()
			began := time.Now()
			require.Len(w, await(func(done func([]*wire.MsgTx)) { w.client.Mempool([]wire.OutPoint{funding}, done) }), 1)
			require.Less(w, time.Since(began), 2*lookUpPatience)
		})
	}
}

func TestAServerThatTricklesHoldsUpNoOthersVerdicts(t *testing.T) {
	inWorld(t, func(w *world) {
		w.trickle(hubs, "broadcast")
		w.start()
		began := time.Now()
		require.Error(w, await(func(done func(error)) { w.client.Broadcast(spend(wire.OutPoint{Index: 1}, 0, 1000), done) }))
		require.LessOrEqual(w, time.Since(began), silence+beat)
	})
}

func TestAServerThatLeadsAReaderPastALargeHistoryEndsNoOthersSession(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		f.query.Filter = chain.NewFilter() // as a wallet's, which has no channel
		f.query.Filter.AddScript(output(10).PkScript)
		const deposits = 20
		for range deposits {
			w.fund(output(10))
			w.mine(2)
		}
		w.fronts[hubs].Tell(simchain.Hide)
		w.delay(independent, "get_merkle", 2*stragglerPatience)
		w.start()
		defer w.stop()
		w.client.servers[independent].session.bytes = maxProvedBytes - 2000 // so that it can hold a few
		w.down[independent].Store(true)
		f.read(10 * time.Minute)
		require.Len(w, f.query.Read.Txs, deposits)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
	})
}
