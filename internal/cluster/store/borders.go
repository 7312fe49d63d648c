package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// borders has the keys at which pebble ends a table. One that ran from a group to another, or on to the marks, would overlap
// all between them. Each checkpoint then made several sublevels of level 0, and so brought on a compaction.
type borders struct {
	mu   sync.Mutex
	keys [][]byte
}

// worthATable is the least checkpoint whose group gets borders. Thousands of small groups must share their tables.
const worthATable = 512 << 10

func (b *borders) enclose(group span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, key := range [][]byte{[]byte(group.start), []byte(group.end)} {
		if i, found := slices.BinarySearchFunc(b.keys, key, bytes.Compare); !found {
			b.keys = slices.Insert(b.keys, i, key)
		}
	}
}

// next is a pebble.SpanPolicyFunc.
func (b *borders) next(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	i, found := slices.BinarySearchFunc(b.keys, start, bytes.Compare)
	if found {
		i++
	}
	if i < len(b.keys) {
		end = b.keys[i]
	}
	return pebble.SpanPolicy{}, end, nil
}
