package codec

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"
)

// Flat is a type that every payment encodes, so that CBOR's reflection would cost too much. It is
// stored as its fields in turn, without names. That holds only where it is encoded by itself, and not
// inside a CBOR value.
type Flat interface {
	// Walk passes each field to w, which either writes it or fills it in.
	Walk(w *Walker)
}

// Walker writes or reads the fields of a Flat, so that one method describes both.
type Walker struct {
	// data is what has been written, or what is left to read.
	data            []byte
	reading, broken bool
	// borrowing has the slices that are read point into data.
	borrowing bool
}

var errMalformed = errors.New("malformed record")

var walkers = sync.Pool{New: func() any { return new(Walker) }}

// maxKeptBuffer keeps one large value from pinning its memory in the pool.
const maxKeptBuffer = 1 << 20

// flatten returns head followed by v, in memory of just that size.
func flatten(head []byte, v Flat) []byte {
	w := walkers.Get().(*Walker)
	w.data = append(w.data[:0], head...)
	w.write(v)
	out := append([]byte(nil), w.data...)
	if cap(w.data) <= maxKeptBuffer {
		walkers.Put(w)
	}
	return out
}

// Flatten encodes v in w's own memory, which the next call overwrites.
func (w *Walker) Flatten(v Flat) []byte {
	w.data = w.data[:0]
	w.write(v)
	return w.data
}

// write appends a value that is encoded by itself.
func (w *Walker) write(v Flat) {
	start := len(w.data)
	v.Walk(w)
	w.data = inActiveFormat(w.data, start, v)
}

func unflatten(data []byte, v Flat) error {
	w := &Walker{data: data, reading: true}
	v.Walk(w)
	return w.end()
}

func (w *Walker) end() error {
	if w.broken || len(w.data) > 0 {
		return errMalformed
	}
	return nil
}

// Reading reports whether the fields are being filled in.
func (w *Walker) Reading() bool { return w.reading }

// Zero walks a byte that is always zero.
func (w *Walker) Zero() { w.Flags() }

// SkipRest has a reader ignore the remaining fields.
func (w *Walker) SkipRest() { w.data = nil }

// More reports whether a last, optional field follows. A writer says so with present.
func (w *Walker) More(present bool) bool {
	if w.reading {
		return len(w.data) > 0
	}
	return present
}

func (w *Walker) take(n uint64) []byte {
	if n > uint64(len(w.data)) {
		w.data, w.broken = nil, true
		return nil
	}
	taken := w.data[:n]
	w.data = w.data[n:]
	return taken
}

// Number walks an integer. A negative one takes ten bytes.
func Number[T ~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](w *Walker, field *T) {
	if !w.reading {
		w.data = binary.AppendUvarint(w.data, uint64(*field))
		return
	}
	n, size := binary.Uvarint(w.data)
	*field = T(n)
	if size <= 0 || uint64(*field) != n {
		w.data, w.broken = nil, true
		return
	}
	w.data = w.data[size:]
}

// Flags walks up to 64 booleans. A flag that the reader does not know is an error.
func (w *Walker) Flags(fields ...*bool) {
	var bits uint64
	for i, field := range fields {
		if *field {
			bits |= 1 << i
		}
	}
	Number(w, &bits)
	if w.reading {
		w.broken = w.broken || bits>>len(fields) != 0
		for i, field := range fields {
			*field = bits>>i&1 == 1
		}
	}
}

// Array walks a field of fixed length.
func (w *Walker) Array(field []byte) {
	if w.reading {
		copy(field, w.take(uint64(len(field))))
	} else {
		w.data = append(w.data, field...)
	}
}

// Sparse walks a field of fixed length that is often all zero.
func (w *Walker) Sparse(field *[32]byte) {
	set := *field != [32]byte{}
	w.Flags(&set)
	if set {
		w.Array(field[:])
	}
}

// Bytes walks a string or a slice of bytes. An empty slice reads back as nil.
func Bytes[T ~string | ~[]byte](w *Walker, field *T) {
	n := uint64(len(*field))
	Number(w, &n)
	if !w.reading {
		w.data = append(w.data, *field...)
	} else if n > 0 && w.borrowing {
		*field = T(slices.Clip(w.take(n)))
	} else if n > 0 {
		*field = T(append([]byte(nil), w.take(n)...))
	}
}

// Packed walks a pointer of any registered type.
func (w *Walker) Packed(field *any) {
	var data []byte
	if !w.reading {
		data = Pack(*field)
	}
	if Bytes(w, &data); w.reading {
		var err error
		*field, err = Unpack(data)
		w.broken = w.broken || err != nil
	}
}

// Time walks an instant. It reads back in UTC.
func (w *Walker) Time(field *time.Time) {
	set := !field.IsZero()
	w.Flags(&set)
	if !set {
		return
	}
	seconds, nanos := field.Unix(), int64(field.Nanosecond())
	Number(w, &seconds)
	Number(w, &nanos)
	if w.reading {
		*field = time.Unix(seconds, nanos).UTC()
	}
}

// Present walks whether a pointer is set, and reports it. The caller then walks what it points to.
func Present[T any](w *Walker, field **T) bool {
	set := *field != nil
	w.Flags(&set)
	if set && w.reading {
		*field = new(T)
	}
	return set
}

// List walks a slice, each of whose elements must take at least a byte.
func List[S ~[]T, T any](w *Walker, field *S, walk func(*T, *Walker)) { list(w, field, nil, walk) }

// ReusedList is List, but a reader overwrites the slice's memory if that is large enough.
func ReusedList[S ~[]T, T any](w *Walker, field *S, walk func(*T, *Walker)) {
	if w.reading {
		*field = (*field)[:0]
	}
	list(w, field, *field, walk)
}

func list[S ~[]T, T any](w *Walker, field *S, room S, walk func(*T, *Walker)) {
	n := uint64(len(*field))
	Number(w, &n)
	if w.reading && n > 0 {
		if n > uint64(len(w.data)) {
			w.data, w.broken = nil, true
			return
		}
		if n <= uint64(cap(room)) {
			*field = room[:n]
			clear(*field)
		} else {
			*field = make(S, n)
		}
	}
	for i := range *field {
		walk(&(*field)[i], w)
	}
}
