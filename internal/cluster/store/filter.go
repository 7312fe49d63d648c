package store

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Each new invoice or payment asks for keys that are absent, and pebble needs about 10 us to say so. A group that
// often asks therefore gets a Bloom filter of its keys in pebble. It is made at a checkpoint, by reading those keys,
// and is kept only in memory. See journal/absent-keys.md.
const (
	// keysPerMiss is how many keys can be read in the time of one miss. So making a filter costs no more than its lack has.
	keysPerMiss = 32
	// A filter of mostFilteredKeys takes 16 MiB.
	mostFilteredKeys = 4 << 20
	// keysPerWord makes a full filter wrong about one absent key in 200.
	keysPerWord = 4
)

// filter may be read while one goroutine adds to it.
type filter struct {
	words []atomic.Uint64
	keys  int
}

// newFilter has room for as many keys again.
func newFilter(hashes []uint64) *filter {
	f := &filter{words: make([]atomic.Uint64, 2*len(hashes)/keysPerWord+1)}
	for _, hash := range hashes {
		f.add(hash)
	}
	return f
}

func hashOf(key []byte) uint64 { return maphash.Bytes(seed, key) }

// locate keeps a key's bits in one word, so that a look-up is one cache miss.
func (f *filter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	for range 5 {
		mask, hash = mask|1<<(hash%64), hash/64
	}
	return &f.words[index], mask
}

func (f *filter) add(hash uint64) {
	word, mask := f.locate(hash)
	before := word.Or(mask)
	if before&mask != mask {
		f.keys++
	}
}

// lacks is true only of a key that was never added. A nil filter knows nothing.
func (f *filter) lacks(key []byte) bool {
	if f == nil {
		return false
	}
	word, mask := f.locate(hashOf(key))
	return word.Load()&mask != mask
}

func (f *filter) hasRoom() bool { return f != nil && f.keys < keysPerWord*len(f.words) }

// misses counts a group's look-ups of keys that pebble lacked, since its filter was made.
type misses struct {
	count int
	// tooFew is the count at the last scan that found more keys than it could afford.
	tooFew int
}

// affordableKeys returns how many keys a scan may read. It is zero until the count has doubled, which bounds all failed scans together.
func (m misses) affordableKeys() int {
	if m.count < 2*m.tooFew {
		return 0
	}
	return min(m.count, mostFilteredKeys/keysPerMiss) * keysPerMiss
}

// readFilter returns nil if the space has more than most keys.
func (db *DB) readFilter(s space, most int) (*filter, error) {
	prefix := s.key(nil, nil)
	stored, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: s.next().key(nil, nil)})
	if err != nil {
		return nil, err
	}
	var hashes []uint64
	pacer := db.newPacer(false)
	for stored.First(); stored.Valid() && len(hashes) <= most; stored.Next() {
		hashes = append(hashes, hashOf(stored.Key()[len(prefix):]))
		if len(hashes)%cellsPerPause == 0 {
			pacer.pause()
		}
	}
	if err := stored.Close(); err != nil || len(hashes) > most {
		return nil, err
	}
	return newFilter(hashes), nil
}
