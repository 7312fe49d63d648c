package electrum

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"os"
	"sync"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/fxamacker/cbor/v2"
)

const (
	maxCachedBytes   = 16 << 20
	maxCachedOutputs = 8192
)

// txCache holds the transactions that one server has given. It is safe for concurrent use. No other server's session may use
// them: a txid does not cover witnesses, so that session would be charged for their padding, and blamed for their forgery.
type txCache struct {
	mu    sync.Mutex
	byID  txSet
	bytes int
}

// get returns a transaction whose witnesses may be false, or nil.
func (c *txCache) get(id chainhash.Hash) *wire.MsgTx {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.byID[id]
}

func (c *txCache) add(id chainhash.Hash, tx *wire.MsgTx) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byID == nil || c.bytes > maxCachedBytes {
		c.byID, c.bytes = txSet{}, 0
	}
	c.byID[id], c.bytes = tx, c.bytes+footprint(tx)
}

// cache is what all sessions share. Only the node's own questions add to it. It is safe for concurrent use.
type cache struct {
	mu      sync.Mutex
	outputs map[wire.OutPoint]knownOutput
	// order has their keys, oldest first.
	order []wire.OutPoint
	// unsaved says that outputs has changed. They are kept in a file, since the transaction of one may be a whole settlement.
	unsaved bool
	// sent has what the node has broadcast, by the outputs that it spends. Any of a series of replacements may be mined.
	sent map[wire.OutPoint]txSet
}

// knownOutput is what an outpoint stands for, spent or not.
type knownOutput struct {
	_   struct{} `cbor:",toarray"`
	At  wire.OutPoint
	Out *wire.TxOut
	// Certain says that it is from its transaction or the node's own records, and not from a server's list.
	Certain bool
	// Mined says that a server has once listed its transaction in a block.
	Mined bool
}

func newCache() *cache {
	return &cache{outputs: map[wire.OutPoint]knownOutput{}, sent: map[wire.OutPoint]txSet{}}
}

func (c *cache) addSent(tx *wire.MsgTx) {
	id := tx.TxHash()
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.sent) > maxCachedOutputs { // What is unmined is sent again at the next block.
		clear(c.sent)
	}
	for _, in := range tx.TxIn {
		if c.sent[in.PreviousOutPoint] == nil {
			c.sent[in.PreviousOutPoint] = txSet{}
		}
		c.sent[in.PreviousOutPoint][id] = tx
	}
}

func (c *cache) sentFrom(at wire.OutPoint) txSet {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.sent[at])
}

func (c *cache) output(at wire.OutPoint) knownOutput {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.outputs[at]
}

func (c *cache) addOutput(o knownOutput) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch old, known := c.outputs[o.At]; {
	case old.Certain:
		return
	case !known:
		c.order = append(c.order, o.At)
	}
	if len(c.order) > maxCachedOutputs {
		delete(c.outputs, c.order[0])
		c.order = c.order[1:]
	}
	// The script may be a slice of all its transaction's.
	o.Out = wire.NewTxOut(o.Out.Value, bytes.Clone(o.Out.PkScript))
	c.outputs[o.At], c.unsaved = o, true
}

func (c *cache) markMined(at wire.OutPoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if o, known := c.outputs[at]; known && !o.Mined {
		o.Mined = true
		c.outputs[at], c.unsaved = o, true
	}
}

func (c *cache) load(path string) {
	var outputs []knownOutput
	if !readChecked(path, &outputs) {
		return
	}
	for _, o := range outputs {
		c.outputs[o.At], c.order = o, append(c.order, o.At)
	}
}

func (c *cache) save(path string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.unsaved {
		return nil
	}
	c.unsaved = false
	outputs := make([]knownOutput, len(c.order))
	for i, at := range c.order {
		outputs[i] = c.outputs[at]
	}
	return writeChecked(path, outputs)
}

// readChecked reports whether the file is whole.
func readChecked(path string, into any) bool {
	data, err := os.ReadFile(path)
	return err == nil && len(data) >= sha256.Size && [sha256.Size]byte(data) == sha256.Sum256(data[sha256.Size:]) && cbor.Unmarshal(data[sha256.Size:], into) == nil
}

func writeChecked(path string, value any) error {
	data, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(data)
	return os.WriteFile(path, append(sum[:], data...), 0o600)
}
