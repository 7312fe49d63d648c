package electrum

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/simchain"
)

// disowning is a link to a server that says it does not have one transaction.
type disowning struct {
	net.Conn
	id chainhash.Hash
}

func (d disowning) Write(data []byte) (int, error) {
	return d.Conn.Write(bytes.ReplaceAll(data, []byte(d.id.String()), []byte(chainhash.Hash{}.String())))
}

func TestWithholdingAnOutputGetsNoFalseWitnessPastTheCheck(t *testing.T) {
	for _, byParent := range []bool{false, true} {
		for liar, addr := range []string{"0", "1"} {
			inWorld(t, func(w *world) {
				f, funding := w.watchFunding()
				f.query.Filter = chain.NewFilter()
				if byParent {
					f.query.Filter.AddParent(funding.Hash)
				} else {
					f.query.Filter.AddOutput(funding, nil)
				}
				f.query.Filter.AddScript(output(1).PkScript)
				claim := spend(funding, 0, 90_000)
				require.NoError(w, w.sim.Submit(claim))
				w.mine(1)
				w.fronts[liar].Tell(simchain.ForgeWitnesses)
				w.cfg.Dial = func(ctx context.Context, to string) (net.Conn, error) {
					link, err := w.dial(ctx, to)
					if to == addr {
						return disowning{link, funding.Hash}, err
					}
					time.Sleep(2 * stragglerPatience)
					return link, err
				}
				w.start()
				f.read(time.Minute)
				f.requireOnly(claim)
			})
		}
	}
}

func TestOfTwoCopiesTheOneWithCheckedWitnessesIsDelivered(t *testing.T) {
	sound, forged := spend(wire.OutPoint{}, 0, 1), spend(wire.OutPoint{}, 0, 1)
	clear(forged.TxIn[0].Witness)
	honest := &result{txs: []minedTx{{Tx: &chain.Tx{MsgTx: sound}, witnessed: spentOutputs{{}: output(0)}}}}
	lying := &result{txs: []minedTx{{Tx: &chain.Tx{MsgTx: forged}}}}
	require.Same(t, sound, minedAt(0, []*result{honest, lying})[0].MsgTx)
	require.Same(t, sound, minedAt(0, []*result{lying, honest})[0].MsgTx)
}

func TestNoRhythmOfAnswersHoldsUpBlocksForLong(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, each := range []int{1, 50, 290, 1000} {
		one, now, waited := new(server), time.Now(), time.Duration(0)
		c := &Client{servers: []*server{one}}
		for i := range 6000 {
			now = now.Add(step)
			c.chargeStragglers(now)
			one.holding = i%(each+1) > 0 && !one.late()
			if one.holding {
				waited += step
			}
		}
		require.InDelta(t, 5, waited.Seconds(), 2, "of a minute")
	}
}

func TestASpendOf64BytesIsRead(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		tiny := spend(funding, 0, 90_000)
		tiny.TxOut[0].PkScript = []byte{txscript.OP_RETURN, 2, 0, 0}
		require.Equal(w, 64, tiny.SerializeSizeStripped())
		require.NoError(w, w.sim.Force(tiny))
		w.mine(1)
		w.start()
		f.read(time.Minute)
		f.requireOnly(tiny)
	})
}

func TestAFloodOfLargeTransactionsHidesNoOtherScripts(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		f.query.Filter.AddScript(output(10).PkScript)
		for range 2 * shortHistory {
			w.fund(output(10))
		}
		cheat := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(cheat))
		w.mine(1)
		w.start()
		for _, one := range w.client.servers {
			one.session.bytes = floodBytes + 1 // as if most of the flood had been downloaded
		}
		f.read(time.Minute)
		require.Contains(w, f.query.Read.Txs, chain.Receipt{Height: w.sim.Tip().Height, ID: cheat.TxHash()})
		require.Contains(w, w.sight().Reason, errFlooded.Error())
	})
}

// bulk is the size of a transaction from mineBulky.
const bulk = 3 << 20

func (w *world) mineBulky(out *wire.TxOut) {
	anyone := append([]byte{txscript.OP_2, 2}, 1, 1)
	coin := w.fund(wire.NewTxOut(2*out.Value, anyone))[0]
	w.mine(1)
	require.NoError(w, w.sim.Force(&wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{wire.NewTxIn(&coin, nil, wire.TxWitness{make([]byte, bulk)})}, TxOut: []*wire.TxOut{out}}))
	w.mine(1)
}

func TestWhatASessionHasReadIsNoFlood(t *testing.T) {
	inWorld(t, func(w *world) {
		f, _ := w.watchFunding()
		f.query.Filter.AddScript(output(10).PkScript)
		w.start()
		for _, one := range w.client.servers {
			one.session.bytes = floodBytes - bulk/2 // so that one transaction fills the budget
		}
		w.mineBulky(output(10))
		for range shortHistory + 1 {
			f.read(time.Minute)
			w.fund(output(10))
			w.mine(1)
		}
		f.read(time.Minute)
		require.Len(w, f.query.Read.Txs, shortHistory+2)
		require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
	})
}

func TestAFullCacheKeepsTheNewestOutputs(t *testing.T) {
	c := newCache()
	for n := range uint32(maxCachedOutputs + 10) {
		c.addOutput(knownOutput{At: wire.OutPoint{Index: n}, Out: output(0)})
	}
	require.Nil(t, c.output(wire.OutPoint{Index: 9}).Out)
	require.NotNil(t, c.output(wire.OutPoint{Index: 10}).Out)
}

func TestAForeignWitnessIsCheckedThoughItsSearchIsPutOff(t *testing.T) {
	for _, byParent := range []bool{false, true} {
		inWorld(t, func(w *world) {
			foreign := w.fund(output(10))[0]
			f, funding := w.watchFunding()
			if byParent {
				f.query.Filter.AddParent(foreign.Hash)
			} else {
				f.query.Filter.AddWitnessed(foreign)
			}
			claim := spend(funding, 0, 190_000)
			claim.AddTxIn(spend(foreign, 10, 0).TxIn[0])
			require.NoError(w, w.sim.Submit(claim))
			w.mine(1)
			w.cfg.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				link, err := w.dial(ctx, addr)
				return choking{link, hashScript(output(10).PkScript)}, err
			}
			w.start()
			forged := claim.Copy()
			clear(forged.TxIn[1].Witness)
			w.plant(forged)
			f.read(time.Minute)
			f.requireOnly(claim)
		})
	}
}

// The hub's server could otherwise show two old transactions by turns, and keep the phone from ever reaching a later block.
func TestAReplayForTheHubsServerWaitsUntilTheTip(t *testing.T) {
	inWorld(t, func(w *world) {
		f, funding := w.watchFunding()
		old := spend(funding, 0, 90_000)
		require.NoError(w, w.sim.Submit(old))
		w.mine(2)
		f.query.After, f.query.Read.Since = w.sim.Tip(), f.query.After.Height
		w.mine(1)
		w.fronts[independent].Tell(simchain.Hide)
		w.start()
		next := await(func(done func(*chain.Block)) { w.client.NextMatching(f.query, done) })
		require.Equal(w, w.sim.Tip(), next.Cursor)
		f.read(time.Minute)
		f.requireOnly(old)
	})
}
