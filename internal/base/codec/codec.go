// Package codec encodes stored records and the messages between a node's machines: as CBOR,
// unless the type is Flat. A struct's fields are numbered by tags such as `cbor:"3,keyasint"`, so no name is
// stored, and a field that the reader does not know is an error. docs/internals/storage.md has the rules for changing a type.
package codec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

var (
	// Sorted maps make equal values encode alike, which replays and digests rely on.
	encoder = must(cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339NanoUTC}.UserBufferEncMode())
	// Text from peers and users is stored as it came, valid UTF-8 or not.
	decoder = must(cbor.DecOptions{
		MaxArrayElements: 1 << 24, UTF8: cbor.UTF8DecodeInvalid,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField, DupMapKey: cbor.DupMapKeyEnforcedAPF,
	}.DecMode())
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Marshal encodes v. Only a type that CBOR cannot hold fails, and that is a bug, so it panics.
// A Flat must be passed as a pointer.
func Marshal(v any) []byte { return appendValue(nil, v) }

// appendValue returns head followed by v, in new memory.
func appendValue(head []byte, v any) []byte {
	if flat, ok := v.(Flat); ok {
		return flatten(head, flat)
	}
	buf := buffers.Get().(*bytes.Buffer)
	defer recycle(buf)
	buf.Write(head)
	if err := encoder.MarshalToBuffer(v, buf); err != nil {
		panic(err)
	}
	return inActiveFormat(bytes.Clone(buf.Bytes()), len(head), v)
}

// buffers let a value be allocated once, at its size.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// keptBuffer is the largest that is used again.
const keptBuffer = 256 << 10

func recycle(buf *bytes.Buffer) {
	if buf.Cap() <= keptBuffer {
		buf.Reset()
		buffers.Put(buf)
	}
}

// Unmarshal decodes data into v.
func Unmarshal(data []byte, v any) error {
	data, err := inNewestFormat(data, v)
	if err != nil {
		return err
	}
	if flat, ok := v.(Flat); ok {
		return unflatten(data, flat)
	}
	return decoder.Unmarshal(data, v)
}

// ErrUnreadable marks the panic of Stored.
var ErrUnreadable = errors.New("record is unreadable")

// Stored decodes a record that this program wrote and the store has checksummed. Carrying on
// without such a record could lose money, so a failure panics with ErrUnreadable.
func Stored[T any](data []byte) *T {
	v := new(T)
	StoredIn(data, v)
	return v
}

// StoredIn is Stored for a value that exists.
func StoredIn[T any](data []byte, v *T) {
	if err := Unmarshal(data, v); err != nil {
		panic(fmt.Errorf("stored %T %w: %w", *v, ErrUnreadable, err))
	}
}

// CatchUnreadable is deferred, and turns a panic with ErrUnreadable into an error.
func CatchUnreadable(into *error) {
	p := recover()
	if err, _ := p.(error); errors.Is(err, ErrUnreadable) {
		*into = err
	} else if p != nil {
		panic(p)
	}
}

var (
	tagOf  = map[reflect.Type]uint16{}
	typeOf = map[uint16]reflect.Type{}
)

// Messages gives pointer types their numbers. Letters and events are stored under theirs, so a number that a
// release has used is never given to another type.
type Messages map[uint16]any

// Register makes messages known to Pack and Unpack. Call it from init.
func Register(messages Messages) {
	for tag, pointer := range messages {
		t := reflect.TypeOf(pointer)
		if _, known := tagOf[t]; known || typeOf[tag] != nil || t.Kind() != reflect.Pointer {
			panic(fmt.Sprintf("cannot register %v as message %d", t, tag))
		}
		tagOf[t], typeOf[tag] = tag, t.Elem()
	}
}

// Registered returns the type of each message by its number.
func Registered() map[uint16]reflect.Type { return maps.Clone(typeOf) }

// Pack encodes a pointer of a registered type, with its number in front.
func Pack(v any) []byte {
	var head [2]byte
	binary.BigEndian.PutUint16(head[:], tagFor(v))
	return appendValue(head[:], v)
}

func tagFor(v any) uint16 {
	tag, ok := tagOf[reflect.TypeOf(v)]
	if !ok {
		panic(fmt.Sprintf("%T is not a registered message", v))
	}
	return tag
}

// Unpack reverses Pack.
func Unpack(data []byte) (any, error) {
	if len(data) < 2 {
		return nil, errors.New("message has no type")
	}
	tag := binary.BigEndian.Uint16(data)
	t := typeOf[tag]
	if t == nil {
		return nil, fmt.Errorf("unknown message type %d", tag)
	}
	v := reflect.New(t).Interface()
	return v, Unmarshal(data[2:], v)
}
