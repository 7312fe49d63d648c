package onchain_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// ownCoin finds the key of an output that pays a node's wallet.
func (w *town) ownCoin(n *rig.Node, at wire.OutPoint) (wallet.Coin, bool) {
	out := w.tx(at.Hash).TxOut[at.Index]
	for i := range uint32(80) {
		path := wallet.Path{Change: i%2 == 1, Index: i / 2}
		if key := curve.Public(n.Ring.Wallet(path.Change, path.Index)); slices.Equal(bolt3.KeyOutput(key), out.PkScript) {
			return wallet.Coin{OutPoint: at, Amount: ln.Sat(out.Value), Path: path, Key: key}, true
		}
	}
	return wallet.Coin{}, false
}

// spendOwn pays a node's coin back to it, as another wallet with the same seed would.
func (w *town) spendOwn(n *rig.Node, at wire.OutPoint) *wire.MsgTx {
	return w.spendInto(n, at, 1, 1000)
}

func (w *town) spendInto(n *rig.Node, at wire.OutPoint, outputs int, fee ln.Sat) *wire.MsgTx {
	coin, ok := w.ownCoin(n, at)
	require.True(w.t, ok)
	tx := &wire.MsgTx{Version: 2, TxIn: []*wire.TxIn{{PreviousOutPoint: at}}}
	for range outputs {
		tx.AddTxOut(wire.NewTxOut(int64(coin.Amount-fee)/int64(outputs), bolt3.KeyOutput(coin.Key)))
	}
	tx.TxIn[0].Witness = wallet.Sign(curve.NewBatch(), n.Ring, bolt3.NewHasher(tx), 0, coin)
	return tx
}

// stuck returns a settlement that pays less than the market has risen to.
func (w *town) stuck(market ln.FeeRate) op.Settlement {
	w.payee.Request(spliced, op.SpliceAuto)
	s := w.settle()
	w.Chain.SetFeeRate(market)
	w.Mine(2)
	require.Zero(w.t, w.settlement(s.ID).Confirmations)
	return s
}

func TestChildBumpsASettlementWithoutItsMembers(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	s := w.stuck(5000)
	w.payee.Wire.Cut()
	first := w.bump(s.ID, 3000, op.BumpChild).Released[0]
	w.hub.Crash()
	w.Mine(1)
	require.Equal(t, first, w.bump(s.ID, 3000, op.BumpChild).Released[0], "a repeat changes nothing")
	require.Equal(t, op.Invalid, rig.Ask[op.Error](w.hub, &op.BumpSettlement{ID: s.ID, FeeRate: 3001, Method: op.BumpChild}).Code)
	require.Zero(t, w.settlement(s.ID).Confirmations)

	s = w.bump(s.ID, 5000, op.BumpChild)
	require.Len(t, s.Released, 1)
	require.Greater(t, s.Released[0].ChildFee, first.ChildFee)
	w.Mine(1)
	require.Equal(t, s.Released[0].TxID, w.settlement(s.ID).Confirmed)
	w.Chain.SetFeeRate(1250)
	w.Heal()
	w.Mine(2)
	w.balance(gains{})
	require.Equal(t, op.SpliceLocked, w.payee.Splice().Status)
}

func TestReplacementOutbidsTheHubsOwnChild(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	s := w.stuck(20_000)
	w.bump(s.ID, 10_000, op.BumpChild)
	s = w.bump(s.ID, 10_500, op.BumpReplace)
	require.Len(t, s.Released, 2)
	r, found := w.Chain.Lookup(s.Released[1].TxID)
	require.True(t, found && r.InMempool)
	w.Chain.SetFeeRate(1250)
	w.Mine(3)
	w.balance(gains{})
}

func TestPinnedSettlementGetsAChild(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	s := w.stuck(5000)
	// The member hangs a large, cheap transaction on its change.
	id := s.Released[0].TxID
	for i := range w.tx(id).TxOut {
		at := wire.OutPoint{Hash: id, Index: uint32(i)}
		if _, ok := w.ownCoin(w.payee.Node, at); ok {
			require.NoError(t, w.Chain.Submit(w.spendInto(w.payee.Node, at, 1000, 32_000)))
		}
	}
	before := w.worth(w.hub)
	s = w.bump(s.ID, 5000, op.BumpReplace)
	require.Len(t, s.Released, 2)
	require.NotZero(t, s.Released[0].Child)
	require.InDelta(t, int64(before), int64(w.worth(w.hub)), float64(feeSlack), "the wallet counts its change once")
	w.Mine(3)
	require.Equal(t, id, w.payee.Splice().TxID)
	require.Equal(t, op.SpliceLocked, w.payee.Splice().Status)
	require.Zero(t, w.hub.Wallet().Reserved)
}

func TestSettlementRefillsTheAnchorReserve(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	i := slices.IndexFunc(w.hub.Wallet().Coins, func(c op.Coin) bool { return c.ReservedBy != "" })
	w.force(w.spendInto(w.hub, w.hub.Wallet().Coins[i].OutPoint, 4, 1000))
	require.Equal(t, anchorReserve*7/8, w.hub.Wallet().AnchorReserve)
	w.spliceIn(op.SpliceAuto)
	require.Equal(t, anchorReserve*7/8, w.hub.Wallet().AnchorReserve, "a settlement takes none of it")
	w.Mine(3)
	require.Greater(t, w.hub.Wallet().AnchorReserve, anchorReserve*15/16, "eight coins again, of which one may be change")
	w.balance(gains{})
}
