package wallet

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A splice counts only once both peers have announced its lock, and the wallet sees only confirmations. So a channel tells
// the wallet of each splice-out that may confirm, and again when its request ends. Meanwhile a coin that it pays to the
// wallet is pending. Only a close may spend that coin, since a claim cannot wait for an absent peer.

// SpliceOut is an output that a channel's request has in its signed candidates.
type SpliceOut struct {
	Channel ln.ShortID `cbor:"1,keyasint"`
	Key     string     `cbor:"2,keyasint"`
	Script  []byte     `cbor:"3,keyasint,omitzero"`
	// TxIDs is empty once the request has ended.
	TxIDs []chainhash.Hash `cbor:"4,keyasint,omitzero"`
	// Until is the height at which the wallet forgets it unless it is told again. An override can lose a request's last letter.
	Until int32 `cbor:"5,keyasint,omitzero"`
}

func (s *SpliceOut) key() []byte {
	return append(binary.BigEndian.AppendUint64([]byte(keyspace.SpliceOuts), uint64(s.Channel)), s.Key...)
}

// spliceOuts holds those that pay the wallet, by their keys.
type spliceOuts map[string]*SpliceOut

func (w *Wallet) loadSpliceOuts() {
	w.spliceOuts = spliceOuts{}
	for _, s := range group.All[SpliceOut](w.env, []byte(keyspace.SpliceOuts)) {
		w.spliceOuts[string(s.key())] = s
	}
}

// NoteSpliceOut replaces what the wallet knows of a request. It ignores one that pays somebody else.
func (w *Wallet) NoteSpliceOut(s SpliceOut) {
	w.lookAhead()
	if key := s.key(); len(s.TxIDs) > 0 && w.scripts[string(s.Script)] != nil {
		w.spliceOuts[string(key)] = &s
		w.env.Put(key, codec.Marshal(&s))
	} else {
		w.forgetSpliceOut(string(key))
	}
}

func (w *Wallet) forgetSpliceOut(key string) {
	if w.spliceOuts[key] != nil {
		delete(w.spliceOuts, key)
		w.env.Delete([]byte(key))
	}
}

// expireSpliceOuts follows each block.
func (w *Wallet) expireSpliceOuts() (changed bool) {
	for _, key := range slices.Sorted(maps.Keys(w.spliceOuts)) {
		if w.spliceOuts[key].Until <= w.state.Height {
			w.forgetSpliceOut(key)
			changed = true
		}
	}
	return changed
}

// awaitsLock reports whether a coin is a splice-out that both peers have yet to lock.
func (w *Wallet) awaitsLock(c *coin) bool {
	for _, s := range w.spliceOuts {
		if slices.Contains(s.TxIDs, c.OutPoint.Hash) && bytes.Equal(s.Script, bolt3.KeyOutput(c.Key)) {
			return true
		}
	}
	return false
}
