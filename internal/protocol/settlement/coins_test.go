package settlement_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// takeCoin has the next block spend a coin of the hub's, as a transaction that an old disk has forgotten would.
func (h *harbor) takeCoin(at wire.OutPoint) {
	h.T.Helper()
	out := h.Chain.Output(at)
	coin := wallet.Coin{OutPoint: at, Amount: out.Amount}
	for i := uint32(0); !slices.Equal(bolt3.KeyOutput(coin.Key), out.Script); i++ {
		h.Must(i < 1000, "it is the hub's", at)
		coin.Path = wallet.Path{Change: i%2 == 1, Index: i / 2}
		coin.Key = curve.Public(h.hub.Ring.Wallet(coin.Path.Change, coin.Path.Index))
	}
	tx := chaintest.Spend([]wire.OutPoint{at}, int64(coin.Amount-1000))
	tx.TxOut[0].PkScript = out.Script
	tx.TxIn[0].Witness = wallet.Sign(curve.NewBatch(), h.hub.Ring, bolt3.NewHasher(tx), 0, coin)
	h.Must(h.Chain.Force(tx) == nil, "the double spend is valid")
}

// lastInputs returns the inputs of the hub's latest broadcast.
func (h *harbor) lastInputs() (inputs []wire.OutPoint) {
	for _, in := range h.hub.Broadcast[len(h.hub.Broadcast)-1].TxIn {
		inputs = append(inputs, in.PreviousOutPoint)
	}
	return inputs
}

// withSmallCoins leaves the hub only coins of an amount, and queues two requests.
func withSmallCoins(t *testing.T, amount ln.Sat) *harbor {
	t.Helper()
	h := newHarbor(t, 2, rig.Options{Shards: 2})
	for _, coin := range h.hub.Wallet().Coins {
		rig.Ask[op.Withdrawn](h.hub, &op.Withdraw{Key: h.Key(), Script: bolt3.KeyOutput(curve.Point{2}), Amount: coin.Amount - 1000})
	}
	h.Mine(3)
	h.Fund([]*rig.Node{h.hub}, slices.Repeat([]ln.Sat{amount}, 8)...)
	h.request(h.phones...)
	return h
}

func TestASettlementEndsIfItsFirstCoinIsSpentElsewhere(t *testing.T) {
	t.Parallel()
	h := queued(t, 2)
	h.settle(brief)
	h.takeCoin(h.lastInputs()[0])
	h.Mine(3)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementAbandoned)
	h.waiting(h.phones...)
	h.finish()
	rig.Equal(h.World, "stored refunds", len(h.hub.Control().Keys("sr")), 0)
}

func TestASettlementComesBackWithItsFirstCoin(t *testing.T) {
	t.Parallel()
	h := queued(t, 2)
	h.settle(brief)
	tx := h.hub.Broadcast[len(h.hub.Broadcast)-1]
	h.takeCoin(h.lastInputs()[0])
	h.Mine(1)
	h.Must(h.Chain.Reorg(h.Now(), 1, tx) == nil, "the settlement displaces the other spend")
	h.Mine(3)
	h.locked(h.phones...)
}

func TestASettlementReplacesALaterCoinThatIsSpentElsewhere(t *testing.T) {
	t.Parallel()
	h := withSmallCoins(t, 6000)
	h.settle(brief)
	h.takeCoin(h.lastInputs()[1])
	h.Mine(1)
	h.Advance(long)
	h.released(2, 2)
	h.Mine(3)
	h.locked(h.phones...)
}

func TestAChildReplacesACoinThatIsSpentElsewhere(t *testing.T) {
	t.Parallel()
	const dear = 6 * market
	h := withSmallCoins(t, 12_000)
	h.settle(brief)
	h.Chain.SetFeeRate(dear)
	rig.Ask[op.Settlement](h.hub, &op.BumpSettlement{ID: h.last().ID, FeeRate: dear, Method: op.BumpChild})
	h.Advance(brief)
	h.takeCoin(h.lastInputs()[1])
	h.Mine(4)
	h.locked(h.phones...)
}

func TestAnAbandonmentOutlastsTheLossOfACoin(t *testing.T) {
	t.Parallel()
	h := withSmallCoins(t, 6000)
	for _, p := range h.phones {
		p.Out.HoldAt(lnwire.TypeTxSignatures)
	}
	h.settle(long)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementAbandoned)
	coins := h.lastInputs()
	h.takeCoin(coins[1])
	h.Heal()
	h.Mine(4)
	h.Must(!h.Chain.Output(coins[0]).Unspent, "the coin that every round has is spent")
	h.waiting(h.phones...)
	rig.Equal(h.World, "stored refunds", len(h.hub.Control().Keys("sr")), 0)
}
