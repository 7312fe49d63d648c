package feed

import (
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// Forwarded counts a payment in the row of the present hour. Flush must follow in the same Step.
func (f *Feed) Forwarded(amount, fee ln.Msat) {
	if f == nil {
		return
	}
	if !f.unflushed {
		f.forwards, f.unflushed = f.Forwards(), true
	}
	f.forwards.Count++
	f.forwards.Amount += amount
	f.forwards.Fees += fee
}

// Forwards returns the row of the present hour.
func (f *Feed) Forwards() op.Forwards {
	hour := f.env.Now().Truncate(time.Hour)
	if f.forwards.Hour.Equal(hour) {
		return f.forwards
	}
	row := op.Forwards{Hour: hour}
	if data := f.env.Get(rowKey(&row)); data != nil {
		return *codec.Stored[op.Forwards](data)
	}
	return row
}

// Flush writes the forwards of a Step, however many, as one small row.
func (f *Feed) Flush() {
	if f != nil && f.unflushed {
		f.unflushed = false
		f.File(&f.forwards)
	}
}
