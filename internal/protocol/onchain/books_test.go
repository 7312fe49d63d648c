package onchain_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The tests of this package with whole nodes share a hub, a payer and a payee.

const (
	// stake is the amount of a test's payments. It is well above feeSlack, so that counting finds it.
	stake   ln.Sat = 200_000
	spliced ln.Sat = 700_000
	// feeSlack is more than any one node pays in fees during a test.
	feeSlack      ln.Sat = 25_000
	anchorReserve ln.Sat = 800_000
	// delay is how long a node waits for its balance after publishing its own commitment.
	delay = 720
)

type town struct {
	*rig.World
	t            *testing.T
	hub          *rig.Node
	payer, payee *rig.End

	start   int32
	opening map[*rig.Node]ln.Sat
}

func newTown(t *testing.T) *town { return newTownOf(t, rig.Options{}) }

// newTownOf gives the phones the options.
func newTownOf(t *testing.T, phone rig.Options) *town { return newTownWith(t, rig.Options{}, phone) }

func newTownWith(t *testing.T, hub, phone rig.Options) *town {
	return newMixedTown(t, hub, phone, phone)
}

func newMixedTown(t *testing.T, hub, payer, payee rig.Options) *town {
	hub.Hub, hub.Shards, hub.AnchorReserve = true, cmp.Or(hub.Shards, 2), anchorReserve
	w := &town{World: rig.New(t, 1), t: t, opening: map[*rig.Node]ln.Sat{}}
	w.hub = w.Node("hub", withFormat(t, hub))
	phones := []*rig.Node{w.Node("payer", payer), w.Node("payee", payee)}
	w.Fund([]*rig.Node{w.hub}, 3*rig.Capacity, rig.Coin, rig.Coin, rig.Coin, rig.Coin)
	w.Fund(phones, rig.Coin, rig.Coin, rig.Coin)
	ends := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), phones...)
	w.payer, w.payee, w.start = ends[0].Far, ends[1].Far, w.height()
	for _, n := range w.nodes() {
		w.opening[n] = w.worth(n)
	}
	return w
}

func (w *town) nodes() []*rig.Node { return []*rig.Node{w.hub, w.payer.Node, w.payee.Node} }

func (w *town) height() int32 { return w.Chain.Tip().Height }

// worth is a node's wallet and its share of its open channels.
func (w *town) worth(n *rig.Node) ln.Sat {
	wallet := n.Wallet()
	total := wallet.Spendable + wallet.Pending + wallet.Reserved + wallet.AnchorReserve
	for _, c := range n.Channels() {
		if c.Status == op.ChannelOpen {
			total += c.Local.Sat()
		}
	}
	return total
}

// mineUntil fails the test if done does not hold within limit blocks.
func (w *town) mineUntil(limit int, done func() bool) {
	w.t.Helper()
	for w.Run(); !done(); limit-- {
		require.Positive(w.t, limit, "at height %d:\n%+v", w.height(), w.hub.Channels())
		w.Mine(1)
	}
}

func (w *town) closeAtRisk(e *rig.End) {
	rig.Ask[op.Channel](e.Node, &op.Close{Channel: e.Alias, Force: true, AcceptRisk: true})
	w.Run()
}

func (w *town) forceClose(e *rig.End) {
	rig.Ask[op.Channel](e.Node, &op.Close{Channel: e.Alias, Force: true})
	w.Run()
}

// closedBy returns the confirmed transaction that this end names as its close.
func (w *town) closedBy(e *rig.End) *wire.MsgTx {
	w.t.Helper()
	r, found := w.Chain.Lookup(e.View().ClosingTx)
	require.True(w.t, found && r.Height != 0, "%s names no confirmed close", e.Name)
	return r.Tx
}

func (w *town) tx(id chainhash.Hash) *wire.MsgTx {
	w.t.Helper()
	r, found := w.Chain.Lookup(id)
	require.True(w.t, found, "%v was never published", id)
	return r.Tx
}

// force has the next block hold these transactions, whatever the mempool holds.
func (w *town) force(txs ...*wire.MsgTx) {
	w.t.Helper()
	for _, tx := range txs {
		require.NoError(w.t, w.Chain.Force(tx))
	}
	w.Mine(1)
}

// hold sends a payment through the hub that the payee has yet to answer, and returns the height at
// which its last HTLC expires.
func (w *town) hold(amount ln.Sat) (*rig.Payment, int32) {
	before := w.payee.View().HTLCs
	p := w.payer.Hold(w.payee, amount.Msat())
	w.Run()
	require.Equal(w.t, before+1, w.payee.View().HTLCs)
	return p, int32(rig.Last[*lnwire.UpdateAddHTLC](w.payee.Far.Out).Expiry)
}

// settle has the hub settle the waiting requests, and returns the settlement once it is broadcast.
func (w *town) settle() op.Settlement {
	w.t.Helper()
	w.Run()
	call := w.hub.Call(&op.Settle{Key: w.Key()})
	w.Advance(2 * time.Second)
	return w.settlement(rig.Answer[op.Settlements](w.World, call).Settlements[0].ID)
}

func (w *town) settlement(id uint64) op.Settlement {
	return rig.Ask[op.Settlements](w.hub, &op.ListSettlements{ID: id}).Settlements[0]
}

// bump raises a settlement's fee, and returns it once that is done.
func (w *town) bump(id uint64, rate ln.FeeRate, method op.BumpMethod) op.Settlement {
	w.t.Helper()
	rig.Ask[op.Settlement](w.hub, &op.BumpSettlement{ID: id, FeeRate: rate, Method: method})
	w.Advance(2 * time.Second)
	return w.settlement(id)
}

// spliceIn has the payee add to its channel, and returns the unconfirmed transaction.
func (w *town) spliceIn(mode op.SpliceMode) *wire.MsgTx {
	w.t.Helper()
	w.Advance(time.Second)
	if w.payee.Request(spliced, mode); mode == op.SpliceAuto {
		w.settle()
	}
	w.Run()
	return w.tx(w.payee.Splice().TxID)
}

// published lists the transactions that a node has broadcast which spend any of a channel's fundings.
func published(n *rig.Node, fundings ...wire.OutPoint) []*wire.MsgTx {
	return slices.DeleteFunc(slices.Clone(n.Broadcast), func(tx *wire.MsgTx) bool {
		return len(tx.TxIn) > 1 || !slices.Contains(fundings, tx.TxIn[0].PreviousOutPoint)
	})
}

// gains says what each node should have won from the others. The hub's forwarding fees are left out.
type gains struct{ hub, payer, payee ln.Sat }

// balance mines until nothing is closing, and then counts the coins. Each node must have its gain
// less its fees. Between them they must have every satoshi that is not a miner's or in an anchor.
func (w *town) balance(want gains) {
	w.t.Helper()
	w.mineUntil(2*delay, func() bool {
		return !slices.ContainsFunc(w.nodes(), func(n *rig.Node) bool {
			return slices.ContainsFunc(n.Channels(), func(c op.Channel) bool {
				return c.Status != op.ChannelOpen && c.Status != op.ChannelClosed || c.Status == op.ChannelOpen && c.HTLCs > 0
			})
		})
	})
	w.Mine(3)
	missing := ln.Sat(0)
	for i, gain := range []ln.Sat{want.hub, want.payer, want.payee} {
		n := w.nodes()[i]
		got := w.worth(n) - w.opening[n]
		missing -= got
		require.LessOrEqual(w.t, got, gain+100, "%s has too much", n.Name)
		require.GreaterOrEqual(w.t, got, gain-feeSlack, "%s has too little", n.Name)
		require.Zero(w.t, n.Wallet().Reserved, "%s still has coins reserved", n.Name)
	}
	// A close rounds each balance and HTLC down to a satoshi.
	require.InDelta(w.t, int64(w.burnt()), int64(missing), 4)
}

// burnt adds up the fees and the unspent anchors since the channels opened.
func (w *town) burnt() (total ln.Sat) {
	for height := w.start + 1; height <= w.height(); height++ {
		for _, tx := range w.Chain.Block(height).Txs[1:] {
			r, _ := w.Chain.Lookup(tx.ID)
			total += r.Fee
			for i, out := range tx.TxOut {
				if ln.Sat(out.Value) == bolt3.AnchorAmount && w.Chain.Output(wire.OutPoint{Hash: tx.ID, Index: uint32(i)}).Unspent {
					total += bolt3.AnchorAmount
				}
			}
		}
	}
	return total
}
