package simchain

import (
	"container/heap"
	"encoding/binary"
	"slices"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
)

// blockRoom leaves space for the header and the coinbase.
const blockRoom = blockchain.MaxBlockWeight - 4000

// bid is a transaction's ancestor feerate at some point while a block fills.
type bid struct {
	*entry
	rate float64
}

// bids is a heap, with the highest rate on top and then the earliest arrival.
type bids []bid

func (b bids) Len() int      { return len(b) }
func (b bids) Swap(i, j int) { b[i], b[j] = b[j], b[i] }
func (b bids) Less(i, j int) bool {
	return b[i].rate > b[j].rate || b[i].rate == b[j].rate && b[i].arrival < b[j].arrival
}
func (b *bids) Push(x any) { *b = append(*b, x.(bid)) }
func (b *bids) Pop() any {
	last := (*b)[len(*b)-1]
	*b = (*b)[:len(*b)-1]
	return last
}

// template is a block being filled.
type template struct {
	pool    *pool
	entries []*entry
	has     map[*entry]bool
	weight  ln.Weight
	sigOps  int
}

// bundle returns e after its ancestors that the block lacks, and their joint feerate.
func (t *template) bundle(e *entry) ([]*entry, float64) {
	all := append(t.pool.ancestors(e, t.has), e)
	fee, weight, _ := totals(all)
	return all, float64(fee) * 1000 / float64(weight)
}

func (t *template) take(bundle []*entry) bool {
	weight, sigOps := t.weight, t.sigOps
	for _, e := range bundle {
		weight, sigOps = weight+e.weight, sigOps+e.sigOps
	}
	if weight > blockRoom || sigOps > blockchain.MaxBlockSigOpsCost {
		return false
	}
	t.entries, t.weight, t.sigOps = append(t.entries, bundle...), weight, sigOps
	for _, e := range bundle {
		t.has[e] = true
	}
	return true
}

// choose fills a block: forced transactions, then the rest by ancestor feerate down to the market's.
func (c *Chain) choose() []*entry {
	t := template{pool: &c.pool, has: map[*entry]bool{}}
	waiting := c.pool.ordered()
	for _, e := range waiting {
		if e.forced {
			bundle, _ := t.bundle(e)
			t.take(bundle)
		}
	}
	var queue bids
	offer := func(entries []*entry) {
		for _, e := range entries {
			if !t.has[e] && !e.forced {
				_, rate := t.bundle(e)
				heap.Push(&queue, bid{e, rate})
			}
		}
	}
	offer(waiting)
	for len(queue) > 0 && queue[0].rate >= float64(c.feeRate) {
		top := heap.Pop(&queue).(bid)
		if t.has[top.entry] {
			continue
		}
		// A bid whose rate has moved since was offered again at the new rate.
		bundle, rate := t.bundle(top.entry)
		if rate == top.rate && !slices.ContainsFunc(bundle, c.isHeld) && t.take(bundle) {
			offer(c.pool.descendants(bundle...))
		}
	}
	return t.entries
}

func (c *Chain) isHeld(e *entry) bool {
	return slices.ContainsFunc(e.MsgTx().TxIn, func(in *wire.TxIn) bool { return c.held[in.PreviousOutPoint] })
}

// assemble builds and solves a block on the tip.
func (c *Chain) assemble(now time.Time, entries []*entry) *block {
	parent := c.tip()
	height := parent.Height + 1
	reward, _, _ := totals(entries)
	reward += ln.Sat(blockchain.CalcBlockSubsidy(height, c.network.Params))
	if height == 1 {
		reward = c.firstSubsidy
	}
	// The count of blocks ever made keeps a new branch from repeating the old one.
	tag := binary.BigEndian.AppendUint64(nil, uint64(len(c.blocks)))
	sigScript, _ := txscript.NewScriptBuilder().AddInt64(int64(height)).AddData(tag).Script() // too short to fail
	var reserved chainhash.Hash
	coinbase := wire.NewMsgTx(2)
	coinbase.AddTxIn(wire.NewTxIn(&wire.OutPoint{Index: wire.MaxPrevOutIndex}, sigScript, wire.TxWitness{reserved[:]}))
	coinbase.AddTxOut(wire.NewTxOut(int64(reward), faucetScript))

	txs := []*btcutil.Tx{btcutil.NewTx(coinbase)}
	for _, e := range entries {
		txs = append(txs, e.Tx)
	}
	witnessRoot := blockchain.CalcMerkleRoot(txs, true)
	commitment := chainhash.DoubleHashB(append(witnessRoot[:], reserved[:]...))
	coinbase.AddTxOut(wire.NewTxOut(0, slices.Concat(blockchain.WitnessMagicBytes, commitment)))

	msg := &wire.MsgBlock{Header: wire.BlockHeader{
		Version:   0x20000000,
		PrevBlock: parent.Hash,
		Timestamp: time.Unix(max(now.Unix(), parent.medianTime().Unix()+1), 0),
		Bits:      c.nextBits(),
	}}
	for _, tx := range txs {
		msg.Transactions = append(msg.Transactions, tx.MsgTx())
	}
	if c.network.Challenge != nil {
		c.sign(msg)
	}
	txs[0] = btcutil.NewTx(coinbase)
	msg.Header.MerkleRoot = blockchain.CalcMerkleRoot(txs, false)
	Solve(&msg.Header)
	work := blockchain.CalcWork(msg.Header.Bits)
	first := &entry{Tx: txs[0], id: *txs[0].Hash()}
	read := chain.NewBlock(height, msg)
	read.Price = chain.PriceOf(msg, blockchain.CalcBlockSubsidy(height, c.network.Params))
	return &block{Block: read, msg: msg, parent: parent, work: work.Add(work, parent.work), entries: append([]*entry{first}, entries...)}
}
