package codec

import (
	"encoding/binary"
	"sync"
)

// Append appends v to data.
func Append(data []byte, v Flat) []byte {
	w := lent.Get().(*Walker)
	w.data = data
	w.write(v)
	data, *w = w.data, Walker{}
	lent.Put(w)
	return data
}

// AppendPacked appends what Pack would return.
func AppendPacked(data []byte, v any) []byte {
	if flat, ok := v.(Flat); ok {
		return Append(binary.BigEndian.AppendUint16(data, tagFor(v)), flat)
	}
	return append(data, Pack(v)...)
}

// Borrow is Unmarshal, but v's slices point into data, which must never change.
func Borrow(data []byte, v Flat) error {
	data, err := inNewestFormat(data, v)
	if err != nil {
		return err
	}
	w := lent.Get().(*Walker)
	*w = Walker{data: data, reading: true, borrowing: true}
	v.Walk(w)
	err = w.end()
	*w = Walker{}
	lent.Put(w)
	return err
}

// lent has Walkers without memory of their own. One that is passed to a Flat cannot be on the stack.
var lent = sync.Pool{New: func() any { return new(Walker) }}
