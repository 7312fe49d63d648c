package simchain

import (
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// Record is a transaction that the chain accepted at some time.
type Record struct {
	Tx  *wire.MsgTx
	ID  chainhash.Hash
	Fee ln.Sat
	// Height is 0 unless it is in the best chain.
	Height    int32
	InMempool bool
	// Valid says that it is in the best chain, or that the next block could hold it.
	Valid bool
}

func (c *Chain) record(e *entry) Record {
	r := Record{Tx: e.MsgTx(), ID: e.id, Fee: e.fee, Height: e.height, InMempool: c.pool.byID[e.id] != nil, Valid: true}
	if r.Height == 0 && !r.InMempool {
		_, _, err := c.checkInputs(e.Tx)
		r.Valid = err == nil
	}
	return r
}

// Spenders lists every transaction ever accepted that spends o, replaced ones too, oldest first.
func (c *Chain) Spenders(o wire.OutPoint) []Record {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var records []Record
	for _, e := range c.history[o] {
		records = append(records, c.record(c.known[e.id]))
	}
	return records
}

// Lookup finds any transaction ever accepted.
func (c *Chain) Lookup(id chainhash.Hash) (Record, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e := c.known[id]; e != nil {
		return c.record(e), true
	}
	return Record{}, false
}

func (c *Chain) remember(e *entry) {
	if c.known[e.id] == nil {
		for _, in := range e.MsgTx().TxIn {
			c.history[in.PreviousOutPoint] = append(c.history[in.PreviousOutPoint], e)
		}
	}
	c.known[e.id] = e
	c.noteChange()
}
