package store

import (
	"encoding/binary"
	"errors"
)

// A record is one or more runs of writes. A channel's keys begin alike, so within a run each key
// says how much it shares with the one before.
//
//	run:   a zero byte, writes
//	write: 2 * (length of the key's rest + 1), plus 1 if the key was absent before;
//	       length of the shared part, in one byte; the rest; length of the value; value
//
// Other numbers are uvarints. An empty value deletes its key. Format 4 had no runs: a write began with
// twice the length of its whole key, which was never zero.
const (
	runStart  = 0
	maxShared = 255
)

var errBadRecord = errors.New("malformed record")

// writer adds to a record.
type writer struct {
	record []byte
	last   []byte // the key before, in this run
	inRun  bool
}

func (w *writer) write(key, value []byte, created bool) {
	if !w.inRun {
		w.record, w.last, w.inRun = append(w.record, runStart), w.last[:0], true
	}
	shared := 0
	for most := min(len(key), len(w.last), maxShared); shared < most && key[shared] == w.last[shared]; {
		shared++
	}
	rest := key[shared:]
	head := 2 * uint64(len(rest)+1)
	if created {
		head++
	}
	record := append(append(binary.AppendUvarint(w.record, head), byte(shared)), rest...)
	w.record = append(binary.AppendUvarint(record, uint64(len(value))), value...)
	w.last = append(w.last[:shared], rest...)
}

// reader goes through a record's writes. The one that it is on is in its other fields.
type reader struct {
	record        []byte
	offset        int
	inRun, broken bool

	shared  int
	rest    []byte
	value   []byte // nil for a deletion, and otherwise it ends at offset
	created bool
}

// next returns false at the end, or if the record is broken.
func (r *reader) next() bool {
	before := r.shared + len(r.rest)
	for r.offset < len(r.record) && r.record[r.offset] == runStart {
		r.offset, r.inRun, before = r.offset+1, true, 0
	}
	if r.offset == len(r.record) {
		return false
	}
	head := r.number()
	length := head / 2
	r.shared, r.created = 0, head%2 == 1
	if r.inRun {
		length--
		if shared := r.take(1); shared != nil {
			r.shared = int(shared[0])
		}
	}
	r.rest = r.take(length)
	r.value = r.take(r.number())
	r.broken = r.broken || r.shared > before
	return !r.broken
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.record[r.offset:])
	if size <= 0 {
		r.broken = true
		return 0
	}
	r.offset += size
	return n
}

// take returns nil for no bytes.
func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.record)-r.offset) {
		r.broken = true
	}
	if n == 0 || r.broken {
		return nil
	}
	r.offset += int(n)
	return r.record[r.offset-int(n) : r.offset : r.offset]
}

func (r *reader) err() error {
	if r.broken {
		return errBadRecord
	}
	return nil
}

// EachWrite visits a record's writes in order. A nil value deletes its key. visit must copy a key that it keeps.
func EachWrite(record []byte, visit func(key, value []byte)) error {
	r, key := reader{record: record}, []byte{}
	for r.next() {
		key = append(key[:r.shared], r.rest...)
		visit(key, r.value)
	}
	return r.err()
}
