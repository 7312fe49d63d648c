package codec

import (
	"encoding/binary"
	"reflect"
	"slices"
)

// Unpacker is Unpack for a caller that reads many messages, and is done with each before the next.
type Unpacker struct {
	walker Walker
	// values has one of each type that it has read. They are few.
	values []taggedFlat
}

type taggedFlat struct {
	tag   uint16
	value Flat
}

// Unpack allocates next to nothing for a Flat: the value is overwritten by the next of its type, and its
// slices point into data, which must never change.
func (u *Unpacker) Unpack(data []byte) (any, error) {
	if len(data) < 2 {
		return Unpack(data)
	}
	tag := binary.BigEndian.Uint16(data)
	at := slices.IndexFunc(u.values, func(v taggedFlat) bool { return v.tag == tag })
	if at < 0 {
		first, err := Unpack(data)
		if flat, ok := first.(Flat); ok {
			u.values = append(u.values, taggedFlat{tag, flat})
		}
		return first, err
	}
	v := u.values[at].value
	body, err := inNewestFormat(data[2:], v)
	if err != nil {
		return nil, err
	}
	reflect.ValueOf(v).Elem().SetZero()
	u.walker = Walker{data: body, reading: true, borrowing: true}
	v.Walk(&u.walker)
	return v, u.walker.end()
}

// Pack is the function of that name in w's own memory, which the next call overwrites.
func (w *Walker) Pack(v Flat) []byte {
	w.data = binary.BigEndian.AppendUint16(w.data[:0], tagFor(v))
	w.write(v)
	return w.data
}

// FirstNumber returns the first field of a packed Flat, if that is a Number. Otherwise the result means nothing.
func FirstNumber(packed []byte) uint64 {
	n, _ := binary.Uvarint(packed[min(2, len(packed)):])
	return n
}
