package service

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"harborlane.example/spliced/internal/cluster/store"
)

// rows are the tower.Rows of one call: a batch, through which reads see its own writes.
//
// A fault of the store panics. The Tower's memory would no longer match its disk, and a restart reads that again.
type rows struct {
	batch *pebble.Batch
	// iterator is kept between scans, since a full block takes tens of thousands of them.
	iterator *pebble.Iterator
}

func must(err error) {
	if err != nil {
		panic(fmt.Errorf("the tower's store has failed: %w", err))
	}
}

func (r *rows) Get(key []byte) []byte {
	value, held, err := r.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	must(err)
	defer held.Close()
	return bytes.Clone(value)
}

func (r *rows) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	if r.iterator == nil {
		var err error
		r.iterator, err = r.batch.NewIter(nil)
		must(err)
	}
	it := r.iterator
	it.SetOptions(&pebble.IterOptions{LowerBound: prefix, UpperBound: after(prefix)}) // This also shows it the batch's later writes.
	for ok := it.SeekGE(from); ok && visit(it.Key(), it.Value()); ok = it.Next() {
	}
	must(it.Error())
}

// after returns the first key past all that have a prefix. That must not be all 0xff.
func after(prefix []byte) []byte {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

func (r *rows) Put(key, value []byte) { must(r.batch.Set(key, value, nil)) }
func (r *rows) Delete(key []byte)     { must(r.batch.Delete(key, nil)) }

// commit applies the batch, and does not wait for the disk.
func (r *rows) commit(disk *store.Standalone) {
	if r.iterator != nil {
		must(r.iterator.Close())
	}
	if !r.batch.Empty() {
		must(disk.Commit(r.batch))
	}
	must(r.batch.Close())
	*r = rows{}
}
