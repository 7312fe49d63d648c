package base

import (
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/protocol/splice"
)

// TxWatcher keeps a shard's unconfirmed splice transactions and follows them through blocks. A
// settlement is kept and looked for once, however many of the shard's channels are in it.
type TxWatcher struct {
	store group.Store
	txs   map[chainhash.Hash]*watched
	order []*watched
	// kept is how many the last Sweep left.
	kept int
	// height is that of the last block since it was loaded.
	height int32
	// revised says that a look-up has decided something since the last call of Revised.
	revised bool
}

type watched struct {
	id     chainhash.Hash
	tx     *wire.MsgTx
	hasher *bolt3.Hasher
	fate   chain.Fate
	// viable says that a look-up has found all its inputs, since the last reorg. missingAt is the first block that was seen to lack one.
	viable    bool
	missingAt int32
	// doubted says that its conflict has come from the store, and has not been checked since. 0.6.0 stored some that no block had shown.
	doubted bool
	// askedAt is the height of the last look-up, which may have told nothing.
	askedAt int32
}

func watchKey(prefix string, id chainhash.Hash) []byte { return append([]byte(prefix), id[:]...) }

// LoadTxWatcher reads a shard's TxWatcher.
func LoadTxWatcher(store group.Store) *TxWatcher {
	t := &TxWatcher{store: store}
	store.Scan([]byte(keyspace.WatchedTxs), nil, func(key, value []byte) bool {
		tx, err := chain.DecodeTx(value)
		if err != nil {
			panic(fmt.Errorf("stored splice transaction %x: %w", key, err))
		}
		t.add(&watched{id: chainhash.Hash(key[1:]), tx: tx})
		return true
	})
	for _, w := range t.order {
		if data := store.Get(watchKey(keyspace.WatchedFates, w.id)); data != nil {
			w.fate = *codec.Stored[chain.Fate](data)
			w.doubted = w.fate.ConflictAt != 0
		}
	}
	return t
}

func (t *TxWatcher) add(w *watched) {
	if t.txs == nil {
		t.txs = map[chainhash.Hash]*watched{}
	}
	t.txs[w.id], t.order = w, append(t.order, w)
}

// Watch starts to follow an unsigned transaction, and returns its id.
func (t *TxWatcher) Watch(tx *wire.MsgTx) chainhash.Hash {
	id := tx.TxHash()
	if t.txs[id] == nil {
		t.add(&watched{id: id, tx: tx})
		t.store.Put(watchKey(keyspace.WatchedTxs, id), chain.EncodeTx(tx))
	}
	return id
}

// Tx returns a watched transaction, which the caller must not change.
func (t *TxWatcher) Tx(id chainhash.Hash) *wire.MsgTx { return t.txs[id].tx }

// Inputs lists what a watched transaction spends.
func (t *TxWatcher) Inputs(id chainhash.Hash) (inputs []wire.OutPoint) {
	for _, in := range t.Tx(id).TxIn {
		inputs = append(inputs, in.PreviousOutPoint)
	}
	return inputs
}

// Hasher returns the signature hasher of a watched transaction.
func (t *TxWatcher) Hasher(id chainhash.Hash) *bolt3.Hasher {
	w := t.txs[id]
	if w.hasher == nil {
		w.hasher = bolt3.NewHasher(w.tx)
	}
	return w.hasher
}

// Fate returns what blocks have shown of a watched transaction.
func (t *TxWatcher) Fate(id chainhash.Hash) chain.Fate { return t.txs[id].fate }

// Connect takes in a block, and reports whether it changed any fate.
func (t *TxWatcher) Connect(b *chain.Block) (changed bool) {
	reorg := b.Height <= t.height
	t.height = b.Height
	for _, w := range t.order {
		if reorg {
			w.viable, w.missingAt, w.askedAt = false, 0, 0
		}
		if w.fate.Apply(b, w.id, w.tx) {
			t.save(w)
			changed = true
		}
	}
	return changed
}

func (t *TxWatcher) save(w *watched) {
	w.doubted = false
	t.store.Put(watchKey(keyspace.WatchedFates, w.id), codec.Marshal(w.fate))
}

// Cluttered reports whether a Sweep should not wait for the next block. Aborted negotiations cost a
// peer nothing, so what they leave behind must be bounded.
func (t *TxWatcher) Cluttered() bool { return len(t.order) > t.kept+splice.MaxCandidates }

// Sweep forgets the transactions that mark does not keep.
func (t *TxWatcher) Sweep(mark func(keep func(chainhash.Hash))) {
	if len(t.order) == 0 {
		return
	}
	wanted := map[chainhash.Hash]bool{}
	mark(func(id chainhash.Hash) { wanted[id] = true })
	all := t.order
	t.txs, t.order = nil, nil
	for _, w := range all {
		if wanted[w.id] {
			t.add(w)
		} else {
			t.store.Delete(watchKey(keyspace.WatchedTxs, w.id))
			t.store.Delete(watchKey(keyspace.WatchedFates, w.id))
		}
	}
	t.kept = len(t.order)
}
