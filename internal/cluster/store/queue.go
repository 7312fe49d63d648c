package store

import (
	"sync"

	"harborlane.example/spliced/internal/sys/poison"
)

// queue has copies of records that are applied, and not yet in the table. Between two records of a group its table leaves the
// processor's cache, so each write would wait for memory. Taken together, most find the rows that the ones before them used.
type queue struct {
	// Each record in a block follows its length u32.
	blocks []*[]byte
	bytes  int
}

const (
	queueBlock = 64 << 10
	// longestQueued is enough writes to repay their own waits.
	longestQueued = queueBlock / 2
)

var spareBlocks = sync.Pool{New: func() any { return new(make([]byte, 0, queueBlock)) }}

func (q *queue) add(record []byte) {
	if n := len(q.blocks); n == 0 || len(*q.blocks[n-1])+4+len(record) > queueBlock {
		q.blocks, q.bytes = append(q.blocks, spareBlocks.Get().(*[]byte)), q.bytes+queueBlock
	}
	block := q.blocks[len(q.blocks)-1]
	*block = append(le.AppendUint32(*block, uint32(len(record))), record...)
}

// drain takes records that have been checked.
func (q *queue) drain(into *table) {
	for i, block := range q.blocks {
		for rest := *block; len(rest) > 0; {
			end := 4 + le.Uint32(rest)
			_ = into.add(rest[4:end])
			rest = rest[end:]
		}
		poison.Bytes(*block)
		*block, q.blocks[i] = (*block)[:0], nil
		spareBlocks.Put(block)
	}
	q.blocks, q.bytes = q.blocks[:0], 0
}
