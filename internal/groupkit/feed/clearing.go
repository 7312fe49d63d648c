package feed

import (
	"encoding/binary"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/sys/flatmap"
)

// The two halves of a payment are booked in different slots, and an override can take back just one. So each slot has a row
// with the money that has crossed its border, which moves and goes back with it. The sums that stay with a group have one more.

// clearingRow is one of those, with a sum for each period.
type clearingRow struct {
	Sums op.Clearings
	// room is where Sums usually lies, so that a row is one cache line.
	room          [1]op.Clearing
	slot          slot.Slot
	loaded, dirty bool
	_             [12]byte
}

func (r *clearingRow) Walk(w *codec.Walker) {
	codec.List(w, &r.Sums, func(c *op.Clearing, w *codec.Walker) {
		codec.Number(w, &c.Since)
		negative, size := c.Amount < 0, max(c.Amount, -c.Amount) // A negative number would take ten bytes.
		w.Flags(&c.Unmatched, &negative)
		codec.Number(w, &size)
		if c.Amount = size; negative {
			c.Amount = -size
		}
	})
}

// clearingPage has the rows of some slots in a row. A shard's slots lie together.
type clearingPage [8]clearingRow

// clearing has the rows that have been read.
type clearing struct {
	pages   flatmap.Map[slot.Slot, *clearingPage] // by the first slot
	staying clearingRow
	dirty   []*clearingRow
	key     [8]byte
}

// keyOf is good until the next call.
func (cl *clearing) keyOf(row *clearingRow) []byte {
	if row == &cl.staying {
		return append(cl.key[:0], keyspace.GroupClearing...)
	}
	return binary.BigEndian.AppendUint16(append(cl.key[:0], keyspace.SlotClearing...), uint16(row.slot))
}

func (f *Feed) loaded(row *clearingRow) *clearingRow {
	if !row.loaded {
		if data := f.env.Get(f.clearing.keyOf(row)); data != nil {
			codec.StoredIn(data, row)
		}
		row.loaded, row.Sums = true, append(row.room[:0], row.Sums...)
	}
	return row
}

func (f *Feed) staying() *clearingRow { return f.loaded(&f.clearing.staying) }

// Clear counts money that has entered a slot, or left it if that is negative. Flush must follow in the same Step.
func (f *Feed) Clear(at slot.Slot, c op.Clearing) {
	if c.Amount == 0 {
		return
	}
	within := at % slot.Slot(len(clearingPage{}))
	page := f.clearing.pages.Get(at - within)
	if page == nil {
		page = new(clearingPage)
		f.clearing.pages.Set(at-within, page)
	}
	row := &page[within]
	row.slot = at
	f.clearing.add(f.loaded(row), c)
}

// ClearSums is Clear for the sums that stay with the group. An amount of zero only notes the period.
func (f *Feed) ClearSums(c op.Clearing) { f.clearing.add(f.staying(), c) }

func (cl *clearing) add(row *clearingRow, c op.Clearing) {
	periods := len(row.Sums)
	row.Sums.Add(c)
	if !row.dirty && (c.Amount != 0 || len(row.Sums) > periods) {
		row.dirty, cl.dirty = true, append(cl.dirty, row)
	}
}

func (f *Feed) flushClearing() {
	for _, row := range f.clearing.dirty {
		row.dirty = false
		f.env.Put(f.clearing.keyOf(row), f.record.Flatten(row))
	}
	f.clearing.dirty = f.clearing.dirty[:0]
}

// Clearings adds up the rows of a shard.
func (f *Feed) Clearings() (all op.Clearings) {
	f.flushClearing()
	all.Add(f.staying().Sums...)
	f.env.Scan([]byte(keyspace.SlotClearing), nil, func(_, value []byte) bool {
		all.Add(codec.Stored[clearingRow](value).Sums...)
		return true
	})
	return all
}

// Entered is what this Feed's postings and forwards have added to the channels' account since it was opened.
func (f *Feed) Entered() ln.Msat { return f.entered }
