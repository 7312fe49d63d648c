package feed

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// An export tells the rows after its snapshot by their dates. But a clock can step back, and a new leader's can be behind the
// last one's. So a Feed knows its latest date. That is usually the last event's, and is stored by itself only when it is not.

var latestKey = []byte(keyspace.LatestDate)

func later(a, b time.Time) time.Time {
	if b = b.Round(0); b.After(a) { // by the wall clock
		return b
	}
	return a
}

func (f *Feed) loadLatest() {
	if data := f.env.Get(latestKey); data != nil {
		f.storedLatest = *codec.Stored[time.Time](data)
	}
	f.latest = later(f.storedLatest, f.forwards.Hour)
	if f.next > f.oldest() {
		f.latest = later(f.latest, codec.Stored[op.Event](f.env.Get(eventKey(f.next-1))).At)
	}
	f.floorDates()
}

func (f *Feed) floorDates() {
	if dated, ok := f.env.(interface{ Recall(latest time.Time) }); ok { // See blockcursor.Reader.Dated.
		dated.Recall(f.latest)
	}
}

// Exported keeps later rows out of the hours that are over, should the clock go back. It writes at most once an hour.
func (f *Feed) Exported() {
	if f == nil {
		return
	}
	if f.latest.Before(f.env.Now().Truncate(time.Hour)) {
		f.noteDate(false)
	}
	f.floorDates()
}

// noteDate goes with each row or event that is written. logged says that an event of this date is.
func (f *Feed) noteDate(logged bool) {
	now := f.env.Now()
	f.latest = later(f.latest, now)
	if f.latest.After(f.storedLatest) && (!logged || f.latest.After(now)) {
		f.storedLatest = f.latest
		f.env.Put(latestKey, codec.Marshal(&f.latest))
	}
}

// Date returns the date for a row that is booked at a reading of the clock. A group that reads the chain opens its Feed on
// a blockcursor.Reader's Dated, so that is the reading itself unless the chain proves the clock slow.
func (f *Feed) Date(clock time.Time) time.Time {
	if f == nil {
		return clock
	}
	return group.Later(clock, f.env.Now())
}

// Horizon returns a date that no row is after. Unless a clock has gone back, that is now.
func (f *Feed) Horizon() time.Time { return later(f.latest, f.env.Now()) }

// stamped gives a row that is booked now, while the clock is behind, a second date that is past every Horizon so far.
func (f *Feed) stamped(value any) any {
	if !f.latest.After(f.env.Now()) {
		return value
	}
	switch v := value.(type) {
	case *op.Payment:
		row := *v
		f.stamp(&row.Filed, v.Ended)
		return &row
	case *op.Invoice:
		row := *v
		f.stamp(&row.Filed, v.Paid)
		return &row
	case *op.Opening:
		row := *v
		f.stamp(&row.PostedAt, v.PostedAt)
		return &row
	case *ledger.Posting:
		row := *v
		f.stamp(&row.Filed, v.At)
		return &row
	}
	return value
}

func (f *Feed) stamp(filed *time.Time, booked time.Time) {
	if booked.Equal(f.env.Now()) {
		f.latest = f.latest.Add(time.Nanosecond)
		*filed = f.latest
	}
}
