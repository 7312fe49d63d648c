package shipping

import (
	"bytes"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// A run may be too short to upload a snapshot. So slices of rows travel among the records, each as of the record before
// it. Once a pass has been over all keys, the entries from its first slice on give the whole state, and earlier ones go.

const (
	// A slice is as large as the records since the last, within these bounds.
	minSlice, maxSlice = 4 << 10, 48 << 10
	// maxCursor keeps a header within its limit. A shortened cursor only repeats some rows.
	maxCursor = 400
	// entryCost is about what an entry takes besides its items.
	entryCost = 500
)

// pass is the progress of the copying of all rows.
type pass struct {
	// Whole is the entry in which the last finished pass began, or zero if the vault lacks some rows.
	Whole uint64 `cbor:"1,keyasint,omitzero"`
	// Began is the same for the pass under way, or zero between two.
	Began uint64 `cbor:"2,keyasint,omitzero"`
	// The next slice is of Group, from the key From.
	Group group.Index `cbor:"3,keyasint,omitzero"`
	From  []byte      `cbor:"4,keyasint,omitempty"`
	// Owed counts the bytes of records that no slice has matched yet.
	Owed int `cbor:"5,keyasint,omitzero"`
	// Checked is the first entry of format 10, or zero. An earlier slice may have left out the rows after a failed read.
	Checked uint64 `cbor:"6,keyasint,omitzero"`
}

// sound reports whether the entries are known to have every row.
func (p *pass) sound() bool { return p.Checked != 0 && p.Whole >= p.Checked }

func (p *pass) keepFrom() uint64 {
	if p.Whole == 0 {
		return p.Began
	}
	return p.Whole
}

// sliceSize is zero unless a slice is due.
func (p *pass) sliceSize() int {
	switch {
	case !p.sound():
		return maxSlice
	case p.Owed < minSlice:
		return 0
	}
	return min(p.Owed, maxSlice)
}

// sliceEnd has the key after a slice's last, which is nil at the end of its group.
type sliceEnd struct{ next []byte }

// advance takes a slice whose last byte is in the entry.
func (p *pass) advance(slice *item) {
	p.Owed, p.From = max(0, p.Owed-len(slice.writes)), slice.slice.next
	switch {
	case p.From != nil:
	case p.Group+1 < groups:
		p.Group++
	default:
		*p = pass{Whole: p.Began, Checked: p.Checked}
	}
}

// cutSlice reads about size bytes of rows. It leaves out the journal, which is one device's own.
func cutSlice(env group.Env, from []byte, size int) *item {
	rows, end := store.NewDraft(nil), new(sliceEnd)
	env.Scan(nil, from, func(key, value []byte) bool {
		switch {
		case bytes.HasPrefix(key, []byte(keyspace.Vault)):
		case size <= 0:
			end.next = bytes.Clone(key[:min(len(key), maxCursor)])
		default:
			rows.Put(key, value)
			size -= len(key) + len(value)
		}
		return end.next == nil
	})
	return &item{group: env.Self(), writes: rows.Seal(), slice: end}
}
