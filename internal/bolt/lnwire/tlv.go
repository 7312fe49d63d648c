package lnwire

import (
	"fmt"
	"slices"
)

// Record is a TLV record that the layout does not know.
type Record struct {
	Type  uint64 `cbor:"1,keyasint"`
	Value []byte `cbor:"2,keyasint"`
	// Following has the unknown records right after this one, as they came, once maxRecords have been kept apart.
	// A Record for each would take many times the message's size. Only gossip needs them, for its signatures.
	Following []byte `cbor:"-"`
}

const maxRecords = 8

// recordState is a Coder's place in the TLV stream that ends its data.
type recordState struct {
	unknown []Record // reading: collected so far; writing: still to write
	open    bool
	last    uint64 // type of the latest record
	any     bool   // whether there has been one
	after   []byte // reading: the stream beyond the open record
	start   int    // writing: where the open record's value starts
}

// Record starts the TLV record of type t and reports whether to code its fields: when reading, if
// the stream has it; when writing, if present. Ask for types in increasing order. The record ends
// at the next call of Record or Finish.
func (c *Coder) Record(t uint64, present bool) bool {
	if c.records.open {
		c.endRecord()
	}
	if c.reading {
		return len(c.buf) > 0 && c.seek(t, false)
	}
	if len(c.records.unknown) > 0 {
		c.writeUnknown(t, false)
	}
	if present {
		c.buf = append(AppendBigSize(c.buf, t), 0) // room for a short length
		c.records.open, c.records.start = true, len(c.buf)
	}
	return present
}

// Optional is Record for a field that is nil when absent. Reading allocates it.
func Optional[T any](c *Coder, t uint64, field **T) bool {
	if !c.Record(t, *field != nil) {
		return false
	}
	if c.reading {
		*field = new(T)
	}
	return true
}

// Flag codes a record that has no value.
func (c *Coder) Flag(t uint64, v *bool) {
	if c.Record(t, *v) && c.reading {
		*v = true
	}
}

// Finish ends the TLV stream. A reader takes whatever is left as records, refuses unknown even
// ones, and returns the unknown odd ones.
func (c *Coder) Finish() (unknown []Record, err error) {
	c.endRecord()
	if c.reading {
		c.seek(0, true)
	} else {
		c.writeUnknown(0, true)
	}
	return c.records.unknown, c.err
}

// seek reads up to record t, or to the end.
func (c *Coder) seek(t uint64, toEnd bool) (found bool) {
	r := &c.records
	for earlier := len(r.unknown); len(c.buf) > 0; {
		before := c.buf
		var next, length uint64
		c.BigSize(&next)
		if c.err == nil && !toEnd && next > t {
			c.buf = before
			return false
		}
		c.BigSize(&length)
		value := c.take(length)
		switch {
		case c.err != nil:
			c.err = fmt.Errorf("TLV stream: %w", c.err)
			return false
		case r.any && next <= r.last:
			c.Fail(fmt.Errorf("TLV %d follows TLV %d", next, r.last))
			return false
		}
		r.any, r.last = true, next
		switch {
		case !toEnd && next == t:
			r.open, r.after, c.buf = true, c.buf, value
			return true
		case next%2 == 0:
			c.Fail(fmt.Errorf("TLV %d is even and unknown", next))
		case len(r.unknown) >= maxRecords && len(r.unknown) > earlier:
			last := &r.unknown[len(r.unknown)-1]
			last.Following = append(last.Following, before[:len(before)-len(c.buf)]...)
		default:
			r.unknown = append(r.unknown, Record{Type: next, Value: c.kept(value)})
		}
	}
	return false
}

// writeUnknown writes the kept records that come before t, or all of them.
func (c *Coder) writeUnknown(t uint64, toEnd bool) {
	r := &c.records
	for len(r.unknown) > 0 && (toEnd || r.unknown[0].Type < t) {
		next := r.unknown[0]
		c.buf = AppendBigSize(AppendBigSize(c.buf, next.Type), uint64(len(next.Value)))
		c.buf = append(append(c.buf, next.Value...), next.Following...)
		r.unknown = r.unknown[1:]
	}
}

func (c *Coder) endRecord() {
	r := &c.records
	if !r.open {
		return
	}
	r.open = false
	switch {
	case !c.reading:
		var room [9]byte
		length := AppendBigSize(room[:0], uint64(len(c.buf)-r.start))
		c.buf[r.start-1] = length[0]
		if len(length) > 1 {
			c.buf = slices.Insert(c.buf, r.start, length[1:]...)
		}
	case c.err != nil:
		c.err = fmt.Errorf("TLV %d: %w", r.last, c.err)
	case len(c.buf) > 0:
		c.Fail(fmt.Errorf("TLV %d: too long", r.last))
	default:
		c.buf = r.after
	}
}

// UntilEnd codes elements up to the end of the record.
func UntilEnd[T any](c *Coder, list *[]T, each func(*Coder, *T)) {
	for i := 0; i < len(*list) || c.reading && len(c.buf) > 0; i++ {
		if c.reading {
			*list = append(*list, *new(T))
			hold[T](c, 1)
		}
		each(c, &(*list)[i])
	}
}
