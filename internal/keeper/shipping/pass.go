package shipping

import (
	"bytes"
	"cmp"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/keeper/vault"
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
	// Size counts the bytes of the whole pass's slices, and Copied those of the pass under way. Format 9 counted none.
	Size   int64 `cbor:"7,keyasint,omitzero"`
	Copied int64 `cbor:"8,keyasint,omitzero"`
	// Stale is set only while Whole is zero.
	Stale *staleState `cbor:"9,keyasint,omitempty"`
	// Pruned is the last entry in which history was deleted. An earlier pass has room to give back.
	Pruned uint64 `cbor:"10,keyasint,omitzero"`
}

// sound reports whether the entries are known to have every row.
func (p *pass) sound() bool { return p.Checked != 0 && p.Whole >= p.Checked }

// keepFrom returns the first entry that a restore could need, given the newest.
func (p *pass) keepFrom(newest uint64) uint64 {
	if p.Stale != nil {
		return p.Stale.From
	}
	return cmp.Or(p.Whole, p.Began, newest)
}

// staleState is a whole state from before a vault lost entries. The entries after it do not continue it.
type staleState struct {
	From uint64         `cbor:"1,keyasint"`
	To   vault.Position `cbor:"2,keyasint"`
	// Written is as in its last header.
	Written int64 `cbor:"3,keyasint"`
}

// refill returns the pass with which a head that has gone back is filled anew. Until that is whole, a new device can have the old state.
func (h *head) refill() pass {
	switch {
	case h.Flag == left:
		return pass{}
	case h.Pass.Whole == 0:
		return pass{Stale: h.Pass.Stale}
	}
	return pass{Stale: &staleState{h.Pass.Whole, h.Position, h.Written}}
}

// sliceEnd has the key after a slice's last, which is nil at the end of its group.
type sliceEnd struct{ next []byte }

// advance takes a slice whose last byte is in the entry.
func (p *pass) advance(slice *item) {
	p.Owed, p.From = max(0, p.Owed-len(slice.writes)), slice.slice.next
	p.Copied += int64(len(slice.writes))
	switch {
	case p.From != nil:
	case p.Group+1 < groups:
		p.Group++
	default:
		*p = pass{Whole: p.Began, Checked: p.Checked, Size: p.Copied, Pruned: p.Pruned}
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
