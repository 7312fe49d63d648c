// Package simchain is a Bitcoin regtest chain, or a signet, for the lab and for tests. It checks transactions
// with btcd's consensus, script and standardness code, keeps a mempool with replacement, mines by
// ancestor feerate, and reorganises on command. It differs from regtest in one rule: block 1 pays
// twenty million bitcoin to a faucet.
//
// Chain has no clock or sockets. NewServer puts it behind bitcoind's JSON-RPC, and NewElectrum behind the Electrum protocol.
package simchain

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
)

// StartHeight is the height of a new regtest chain: the faucet's coin has just matured.
const StartHeight = 101

// entry is a transaction that was accepted at some time.
type entry struct {
	*btcutil.Tx
	id     chainhash.Hash
	fee    ln.Sat
	weight ln.Weight
	sigOps int
	// arrival orders the mempool, parents before children.
	arrival uint64
	// height is 0 unless the transaction is in the best chain.
	height int32
	// forced transactions go in the next block, and only another forced one replaces them.
	forced bool
	faucet bool
}

func (e *entry) vsize() int64 { return (int64(e.weight) + 3) / 4 }

// block is a block of any branch.
type block struct {
	*chain.Block
	msg     *wire.MsgBlock
	parent  *block
	work    *big.Int // of the chain up to it
	entries []*entry // the coinbase first
	spent   []spentOutput
}

type spentOutput struct {
	at     wire.OutPoint
	output *blockchain.UtxoEntry
}

// medianTime is the clock that timelocks in the following block are judged by.
func (b *block) medianTime() time.Time {
	var times []time.Time
	for ; b != nil && len(times) < 11; b = b.parent {
		times = append(times, b.msg.Header.Timestamp)
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// Chain is the chain, its mempool and its miner. It is safe for concurrent use, and the same calls
// in the same order give the same blocks.
type Chain struct {
	network *consensus.Network

	mu      sync.RWMutex
	best    []*block
	blocks  map[chainhash.Hash]*block
	utxos   map[wire.OutPoint]*blockchain.UtxoEntry
	pool    pool
	known   map[chainhash.Hash]*entry
	history map[wire.OutPoint][]*entry
	held    map[wire.OutPoint]bool
	feeRate ln.FeeRate
	policy  Policy
	minFee  ln.FeeRate
	faucet  wire.OutPoint
	waiting []waiter
	changed chan struct{}
	// firstSubsidy is what block 1 pays.
	firstSubsidy ln.Sat
}

// New returns a chain of StartHeight blocks, stamped now, with a market feerate of 5 sat/vB.
func New(now time.Time) *Chain { return newChain(consensus.Regtest, now, faucetSubsidy) }

func newChain(network *consensus.Network, now time.Time, firstSubsidy ln.Sat) *Chain {
	genesis := &block{Block: chain.NewBlock(0, network.GenesisBlock), msg: network.GenesisBlock, work: blockchain.CalcWork(network.GenesisBlock.Header.Bits)}
	c := &Chain{
		network: network,
		best:    []*block{genesis},
		blocks:  map[chainhash.Hash]*block{genesis.Hash: genesis},
		utxos:   map[wire.OutPoint]*blockchain.UtxoEntry{},
		pool:    newPool(),
		known:   map[chainhash.Hash]*entry{},
		history: map[wire.OutPoint][]*entry{},
		held:    map[wire.OutPoint]bool{},
		feeRate: ln.SatPerVByte(5),
		policy:  Core28,

		firstSubsidy: firstSubsidy,
	}
	for range c.startHeight() {
		c.connect(c.assemble(now, nil))
	}
	c.faucet = wire.OutPoint{Hash: c.best[1].Txs[0].ID}
	return c
}

func (c *Chain) startHeight() int { return int(c.network.CoinbaseMaturity) + 1 }

func (c *Chain) tip() *block { return c.best[len(c.best)-1] }

func (c *Chain) onBest(b *block) bool { return int(b.Height) < len(c.best) && c.best[b.Height] == b }

// Tip returns the best block's place.
func (c *Chain) Tip() chain.Cursor {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.tip().Cursor
}

// Block returns the best chain's block at a height, or nil.
func (c *Chain) Block(height int32) *chain.Block {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if height < 0 || int(height) >= len(c.best) {
		return nil
	}
	return c.best[height].Block
}

// Wire returns a copy of the best chain's block at a height that it has, with its header.
func (c *Chain) Wire(height int32) *wire.MsgBlock {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.best[height].msg.Copy()
}

// Header returns that of a block of any branch.
func (c *Chain) Header(hash chainhash.Hash) *wire.BlockHeader {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return new(c.blocks[hash].msg.Header)
}

// Output looks an output up in the best chain, ignoring the mempool.
func (c *Chain) Output(o wire.OutPoint) chain.Output {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.describe(c.utxos[o])
}

func (c *Chain) describe(u *blockchain.UtxoEntry) chain.Output {
	if u == nil {
		return chain.Output{}
	}
	return chain.Output{
		Unspent: true, Amount: ln.Sat(u.Amount()), Script: u.PkScript(), Coinbase: u.IsCoinBase(),
		Confirmations: chain.Depth(u.BlockHeight(), c.tip().Height),
	}
}

// FeeRate returns the market feerate.
func (c *Chain) FeeRate() ln.FeeRate {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.feeRate
}

// SetFeeRate sets the market feerate. Cheaper transactions wait in the mempool.
func (c *Chain) SetFeeRate(rate ln.FeeRate) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.feeRate = rate
}

// Hold makes miners ignore transactions that spend any of the outpoints, and their descendants.
func (c *Chain) Hold(outpoints ...wire.OutPoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range outpoints {
		c.held[o] = true
	}
}

// Release undoes Hold.
func (c *Chain) Release(outpoints ...wire.OutPoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range outpoints {
		delete(c.held, o)
	}
}

// Held reports whether Hold keeps a transaction of the mempool out of blocks, itself or through an ancestor.
func (c *Chain) Held(id chainhash.Hash) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	e := c.pool.byID[id]
	return e != nil && slices.ContainsFunc(append(c.pool.ancestors(e, nil), e), c.isHeld)
}

// Mine adds one block.
func (c *Chain) Mine(now time.Time) *chain.Block {
	defer c.notify()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.connect(c.assemble(now, c.choose()))
	return c.tip().Block
}

// Reorg replaces the last depth blocks with as many empty ones and then a new tip. The displaced
// transactions return to the mempool, and the tip holds the given ones, as if by Force, and the
// best of the rest. After an error nothing has changed.
func (c *Chain) Reorg(now time.Time, depth int, tip ...*wire.MsgTx) error {
	defer c.notify()
	c.mu.Lock()
	defer c.mu.Unlock()
	if most := int(c.tip().Height) - c.startHeight(); depth < 1 || depth > most {
		return fmt.Errorf("depth: must be from 1 to the %d blocks mined so far, not %d", most, depth)
	}
	fork := len(c.best) - depth
	old, waiting := slices.Clone(c.best[fork:]), c.pool.ordered()
	var displaced []*entry
	for _, b := range old {
		displaced = append(displaced, b.entries[1:]...)
	}

	c.rewind(fork)
	for range depth {
		c.connect(c.assemble(now, nil))
	}
	c.refill(append(displaced, waiting...))
	var admitted []*entry
	for _, tx := range tip {
		e, evicted, err := c.check(tx, asMiner)
		if err != nil {
			c.rewind(fork)
			for _, b := range old {
				c.connect(b)
			}
			c.refill(waiting)
			return err
		}
		c.pool.replace(evicted, e)
		admitted = append(admitted, e)
	}
	for _, e := range admitted {
		c.remember(e)
		e.forced = true
	}
	c.connect(c.assemble(now, c.choose()))
	return nil
}

func (c *Chain) connect(b *block) {
	b.spent = nil
	for i, e := range b.entries {
		c.pool.remove(e)
		c.known[e.id] = e
		// The faucet's payments form one chain, which no reorg may leave stuck.
		e.height, e.forced = b.Height, e.faucet
		if i > 0 {
			for _, in := range e.MsgTx().TxIn {
				b.spent = append(b.spent, spentOutput{in.PreviousOutPoint, c.utxos[in.PreviousOutPoint]})
				delete(c.utxos, in.PreviousOutPoint)
			}
		}
		for n, out := range e.MsgTx().TxOut {
			if !txscript.IsUnspendable(out.PkScript) {
				c.utxos[wire.OutPoint{Hash: e.id, Index: uint32(n)}] = blockchain.NewUtxoEntry(out, b.Height, i == 0)
			}
		}
	}
	c.best = append(c.best, b)
	c.blocks[b.Hash] = b
	c.noteChange()
}

// rewind disconnects blocks until length are left.
func (c *Chain) rewind(length int) {
	for len(c.best) > length {
		b := c.tip()
		for _, s := range b.spent {
			c.utxos[s.at] = s.output
		}
		for _, e := range b.entries {
			e.height = 0
			for n := range e.MsgTx().TxOut {
				delete(c.utxos, wire.OutPoint{Hash: e.id, Index: uint32(n)})
			}
		}
		c.best = c.best[:len(c.best)-1]
	}
}

// refill rebuilds the mempool from those of entries that the next block could still hold.
func (c *Chain) refill(entries []*entry) {
	c.pool = newPool()
	for _, e := range entries {
		if _, _, err := c.checkInputs(e.Tx); err == nil {
			c.pool.add(e)
		}
	}
}

// Mempool lists the waiting transactions, parents before children.
func (c *Chain) Mempool() []chainhash.Hash {
	c.mu.RLock()
	defer c.mu.RUnlock()
	ids := []chainhash.Hash{}
	for _, e := range c.pool.ordered() {
		ids = append(ids, e.id)
	}
	return ids
}

// Submit offers a transaction to the mempool. A refusal is a *chain.RPCError with bitcoind's code
// and reason. As in bitcoind, one that is already waiting is accepted, and one that is already
// mined gets chain.CodeAlreadyInChain.
func (c *Chain) Submit(tx *wire.MsgTx) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.admit(tx, asRelay)
	return err
}

// Force puts a transaction in the next block that has room, as a miner could: it need only obey
// consensus, however cheap, replaced or held it is. It evicts its conflicts.
func (c *Chain) Force(tx *wire.MsgTx) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, err := c.admit(tx, asMiner)
	if errors.Is(err, errMined) {
		return nil
	}
	if err == nil {
		e.forced = true
	}
	return err
}

func (c *Chain) admit(tx *wire.MsgTx, by rules) (*entry, error) {
	e, evicted, err := c.check(tx, by)
	if err != nil {
		return nil, err
	}
	c.pool.replace(evicted, e)
	c.remember(e)
	return e, nil
}
