package channel

import (
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/group"
)

// Ledger keeps a shard's unconfirmed splice transactions and follows them through blocks. A
// settlement is kept and looked for once, however many of the shard's channels are in it.
type Ledger struct {
	store group.Store
	txs   map[chainhash.Hash]*watched
	order []*watched
	// kept is how many the last Sweep left.
	kept int
}

type watched struct {
	id     chainhash.Hash
	tx     *wire.MsgTx
	hasher *commit.Hasher
	fate   chain.Fate
}

func ledgerKey(kind byte, id chainhash.Hash) []byte { return append([]byte{kind}, id[:]...) }

// LoadLedger reads a shard's Ledger.
func LoadLedger(store group.Store) *Ledger {
	l := &Ledger{store: store}
	store.Scan([]byte{txPrefix}, nil, func(key, value []byte) bool {
		tx, err := chain.DecodeTx(value)
		if err != nil {
			panic(fmt.Errorf("stored splice transaction %x: %w", key, err))
		}
		l.add(&watched{id: chainhash.Hash(key[1:]), tx: tx})
		return true
	})
	for _, w := range l.order {
		if data := store.Get(ledgerKey(fatePrefix, w.id)); data != nil {
			w.fate = *codec.Stored[chain.Fate](data)
		}
	}
	return l
}

func (l *Ledger) add(w *watched) {
	if l.txs == nil {
		l.txs = map[chainhash.Hash]*watched{}
	}
	l.txs[w.id], l.order = w, append(l.order, w)
}

// Watch starts to follow an unsigned transaction, and returns its id.
func (l *Ledger) Watch(tx *wire.MsgTx) chainhash.Hash {
	id := tx.TxHash()
	if l.txs[id] == nil {
		l.add(&watched{id: id, tx: tx})
		l.store.Put(ledgerKey(txPrefix, id), chain.EncodeTx(tx))
	}
	return id
}

// Tx returns a watched transaction, which the caller must not change.
func (l *Ledger) Tx(id chainhash.Hash) *wire.MsgTx { return l.txs[id].tx }

// Hasher returns the signature hasher of a watched transaction.
func (l *Ledger) Hasher(id chainhash.Hash) *commit.Hasher {
	w := l.txs[id]
	if w.hasher == nil {
		w.hasher = commit.NewHasher(w.tx)
	}
	return w.hasher
}

// Fate returns what blocks have shown of a watched transaction.
func (l *Ledger) Fate(id chainhash.Hash) chain.Fate { return l.txs[id].fate }

// Connect takes in a block, and reports whether it changed any fate.
func (l *Ledger) Connect(b *chain.Block) (changed bool) {
	for _, w := range l.order {
		if w.fate.Apply(b, w.id, w.tx) {
			l.store.Put(ledgerKey(fatePrefix, w.id), codec.Marshal(w.fate))
			changed = true
		}
	}
	return changed
}

// Cluttered reports whether a Sweep should not wait for the next block. Aborted negotiations cost a
// peer nothing, so what they leave behind must be bounded.
func (l *Ledger) Cluttered() bool { return len(l.order) > l.kept+maxCandidates }

// Sweep forgets the transactions that mark does not keep.
func (l *Ledger) Sweep(mark func(keep func(chainhash.Hash))) {
	if len(l.order) == 0 {
		return
	}
	wanted := map[chainhash.Hash]bool{}
	mark(func(id chainhash.Hash) { wanted[id] = true })
	all := l.order
	l.txs, l.order = nil, nil
	for _, w := range all {
		if wanted[w.id] {
			l.add(w)
		} else {
			l.store.Delete(ledgerKey(txPrefix, w.id))
			l.store.Delete(ledgerKey(fatePrefix, w.id))
		}
	}
	l.kept = len(l.order)
}
