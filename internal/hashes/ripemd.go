package hashes

import (
	"hash"
	"sync"

	"golang.org/x/crypto/ripemd160" //nolint:staticcheck // It is deprecated for new uses, and Bitcoin's scripts are defined with it.
)

// ripemd has room for the input and output, since whatever is passed to a hash.Hash escapes to the heap.
type ripemd struct {
	hash.Hash
	room [32]byte
}

var ripemds = sync.Pool{New: func() any { return &ripemd{Hash: ripemd160.New()} }}

// RIPEMD160 hashes a SHA-256 digest, which is all that Bitcoin ever gives it.
func RIPEMD160(digest [32]byte) [20]byte {
	h := ripemds.Get().(*ripemd)
	defer ripemds.Put(h)
	h.Reset()
	h.room = digest
	h.Write(h.room[:])
	return [20]byte(h.Sum(h.room[:0]))
}
