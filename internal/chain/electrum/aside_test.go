package electrum

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestAFloodOfTheFundingsScriptHidesNothingFromAServerThatFindsOutpoints(t *testing.T) {
	for name, flood := range map[string]func(w *world){
		"the history is refused": func(w *world) { w.fronts[independent].MaxHistory, w.fronts[hubs].MaxHistory = 3, 3 },
		"it is too large to download": func(w *world) {
			for range floodBytes/bulk + 2 {
				w.mineBulky(output(0))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				f, funding := w.watchFunding()
				for range shortHistory {
					w.fund(output(0))
				}
				flood(w)
				w.mine(1)
				w.fronts[independent].Outpoints = true
				w.start()
				f.read(time.Minute)
				require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
				cheat := spend(funding, 0, 90_000)
				require.NoError(w, w.sim.Submit(cheat))
				w.mine(1)
				f.read(time.Minute)
				f.requireOnly(cheat)
				require.Empty(w, w.sight().ChainUnsynced, w.sight().Reason)
			})
		})
	}
}

var busyKey, busyPoint = btcec.PrivKeyFromBytes([]byte{1})

func busyOutput() *wire.TxOut {
	return wire.NewTxOut(100_000, bolt3.KeyOutput(curve.Point(busyPoint.SerializeCompressed())))
}

// watchBusyAddress pays an address more often than its servers will list.
func (w *world) watchBusyAddress() (f *follower, coins []wire.OutPoint) {
	f, _ = w.watchFunding()
	f.query.Filter.AddScript(busyOutput().PkScript)
	for range 4 {
		coins = append(coins, w.fund(busyOutput())[0])
		f.query.Filter.AddOutput(coins[len(coins)-1], busyOutput())
	}
	w.mine(1)
	w.fronts[independent].MaxHistory, w.fronts[hubs].MaxHistory = 3, 3
	return f, coins
}

func sweepOf(w *world, coin wire.OutPoint) *wire.MsgTx {
	from := busyOutput()
	tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{wire.NewTxIn(&coin, nil, nil)}, TxOut: []*wire.TxOut{wire.NewTxOut(90_000, output(20).PkScript)}}
	hashes := txscript.NewTxSigHashes(tx, txscript.NewCannedPrevOutputFetcher(from.PkScript, from.Value))
	var err error
	tx.TxIn[0].Witness, err = txscript.WitnessSignature(tx, hashes, 0, from.Value, from.PkScript, txscript.SigHashAll, busyKey, true)
	require.NoError(w, err)
	return tx
}

func TestDepositsToABusyAddressAreFound(t *testing.T) {
	inWorld(t, func(w *world) {
		f, coins := w.watchBusyAddress()
		w.start()
		f.read(time.Minute)
		require.Len(w, f.query.Read.Txs, len(coins))
		w.fund(busyOutput())
		w.mine(1)
		f.read(time.Minute)
		require.Len(w, f.query.Read.Txs, len(coins)+1)
		require.Zero(w, f.replays)
		require.Contains(w, w.sight().Omission, "more coins")
	})
}

func TestOurOwnSpendFromABusyAddressIsFound(t *testing.T) {
	for _, minedFirst := range []bool{false, true} {
		inWorld(t, func(w *world) {
			f, coins := w.watchBusyAddress()
			sweep := sweepOf(w, coins[0])
			if minedFirst { // while the phone was off
				require.NoError(w, w.sim.Submit(sweep))
				w.mine(5)
			}
			w.start()
			f.read(time.Minute)
			w.client.Broadcast(sweep, nil)
			f.read(time.Second)
			w.mine(1)
			f.read(time.Minute)
			mined, _ := w.sim.Lookup(sweep.TxHash())
			require.Len(w, f.txs[mined.Height], 1)
			require.Equal(w, mined.ID, f.txs[mined.Height][0].ID)
		})
	}
}

func TestAnothersSpendFromABusyAddressIsFoundByItsOutpoint(t *testing.T) {
	inWorld(t, func(w *world) {
		f, coins := w.watchBusyAddress()
		w.fronts[independent].Outpoints = true
		w.start()
		f.read(time.Minute)
		require.NoError(w, w.sim.Submit(sweepOf(w, coins[0])))
		w.mine(1)
		f.read(time.Minute)
		require.Len(w, f.query.Read.Txs, len(coins)+1)
	})
}
