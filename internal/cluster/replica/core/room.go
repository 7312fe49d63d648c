package core

import (
	"math/bits"
	"slices"
	"sync"

	"harborlane.example/spliced/internal/sys/poison"
)

// room is the memory of one log's records. It fills blocks in turn, and gives each back once the log has forgotten all its records.
type room struct{ blocks []*block }

type block struct {
	data []byte
	// last is the highest index that a record in it has had.
	last uint64
	home *sync.Pool
}

// A block has at least 2^leastBlockBits bytes, which hold about ten records of a busy shard. A record
// that needs over 2^mostBlockBits is left to the collector.
const leastBlockBits, mostBlockBits = 16, 20

// spareBlocks has those of 2^i bytes at i.
var spareBlocks [mostBlockBits + 1]sync.Pool

func newBlock(size int) *block {
	class := max(bits.Len(uint(size-1)), leastBlockBits)
	if b, ok := spareBlocks[class].Get().(*block); ok {
		return b
	}
	return &block{data: make([]byte, 0, 1<<class), home: &spareBlocks[class]}
}

// copy returns the record in memory that is good until its index is released.
func (r *room) copy(record []byte, index uint64) []byte {
	if len(record) == 0 || len(record) > 1<<mostBlockBits {
		return slices.Clone(record)
	}
	if n := len(r.blocks); n == 0 || len(r.blocks[n-1].data)+len(record) > cap(r.blocks[n-1].data) {
		r.blocks = append(r.blocks, newBlock(len(record)))
	}
	b := r.blocks[len(r.blocks)-1]
	start := len(b.data)
	b.data, b.last = append(b.data, record...), max(b.last, index)
	return slices.Clip(b.data[start:])
}

// release says that no record up to an index is needed.
func (r *room) release(index uint64) {
	n := 0
	for ; n < len(r.blocks) && r.blocks[n].last <= index; n++ {
		b := r.blocks[n]
		poison.Bytes(slices.Clip(b.data))
		b.data, b.last = b.data[:0], 0
		b.home.Put(b)
	}
	r.blocks = slices.Delete(r.blocks, 0, n)
}
