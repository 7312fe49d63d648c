package feed

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// runningKey holds the latest hour's row. Every Step that forwards rewrites it, so it is small, and goes into
// the table only when its hour is over or the table is read.
var runningKey = []byte(keyspace.RunningForwards)

type running op.Forwards

func (r *running) Walk(w *codec.Walker) {
	w.Time(&r.Hour)
	codec.Number(w, &r.Count)
	codec.Number(w, &r.Amount)
	codec.Number(w, &r.Fees)
}

// Forwarded counts a payment in the row of the present hour. Flush must follow in the same Step.
func (f *Feed) Forwarded(amount, fee ln.Msat) {
	if f == nil {
		return
	}
	if !f.unflushed && !f.forwards.Hour.Equal(f.hour()) {
		f.fileForwards()
		f.forwards = f.Forwards()
		f.latest = later(f.latest, f.forwards.Hour)
	}
	f.unflushed = true
	f.forwards.Count++
	f.forwards.Amount += amount
	f.forwards.Fees += fee
	f.entered += fee
}

func (f *Feed) hour() time.Time { return f.env.Now().Truncate(time.Hour) }

func (f *Feed) fileForwards() {
	if f.forwards.Count > 0 {
		f.File(&f.forwards)
	}
}

// Forwards returns the row of the present hour.
func (f *Feed) Forwards() op.Forwards {
	if f.forwards.Hour.Equal(f.hour()) {
		return f.forwards
	}
	row := op.Forwards{Hour: f.hour()}
	if data := f.env.Get(rowKey(&row)); data != nil {
		return *codec.Stored[op.Forwards](data)
	}
	return row
}

// Flush writes the forwards of a Step, however many, as one small record, and the clearing rows that it has changed.
func (f *Feed) Flush() {
	if f == nil {
		return
	}
	f.flushClearing()
	if f.unflushed {
		f.unflushed = false
		f.env.Put(runningKey, f.record.Flatten((*running)(&f.forwards)))
	}
}

// ForwardingFees reads a group's rows, and adds up the fees of all hours.
func ForwardingFees(s group.Store) ln.Msat {
	var latest running
	if data := s.Get(runningKey); data != nil {
		codec.StoredIn(data, &latest)
	}
	sum := latest.Fees
	for _, row := range group.All[op.Forwards](s, []byte(keyspace.ForwardRows)) {
		if !row.Hour.Equal(latest.Hour) {
			sum += row.Fees
		}
	}
	return sum
}
