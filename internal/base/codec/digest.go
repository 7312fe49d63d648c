package codec

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"
	"unsafe"
)

// Digester tells whether a stored value has changed, at a small part of the cost of encoding it. It hashes
// the memory of the exported and embedded fields, through pointers, slices and interfaces. The zero
// Digester is ready for use.
type Digester struct{ data []byte }

// The seed is secret, so nobody can choose two values with one digest.
var digestSeed = maphash.MakeSeed()

// Digest sums up what v points to. It holds within this process only.
func (d *Digester) Digest(v any) uint64 {
	d.data = appendPointee(d.data[:0], reflect.ValueOf(v))
	return maphash.Bytes(digestSeed, d.data)
}

// A plan says what counts in a type's memory.
type plan struct {
	id uint64
	// mask clears padding, addresses and unexported fields.
	mask   []byte
	blocks []block
	// references are the fields whose first word, unless it is nil, leads to more.
	references []reference
}

const blockSize = 16

// block is for that many bytes of a value. Its key is secret, like the seed.
type block struct{ mask, key [2]uint64 }

type reference struct {
	offset uintptr
	follow func(data []byte, field unsafe.Pointer) []byte
}

func (p *plan) append(data []byte, base unsafe.Pointer) []byte {
	// The whole blocks go through NH, the universal hash of UMAC, with one multiplication each.
	var high, low uint64
	for i := range p.blocks {
		b, at := &p.blocks[i], (*[blockSize]byte)(unsafe.Add(base, i*blockSize))
		h, l := bits.Mul64(le.Uint64(at[:])&b.mask[0]+b.key[0], le.Uint64(at[8:])&b.mask[1]+b.key[1])
		var carry uint64
		low, carry = bits.Add64(low, l, 0)
		high, _ = bits.Add64(high, h, carry)
	}
	data = le.AppendUint64(le.AppendUint64(data, high), low)
	for i := len(p.blocks) * blockSize; i < len(p.mask); i++ {
		data = append(data, *(*byte)(unsafe.Add(base, i))&p.mask[i])
	}
	for _, r := range p.references {
		if field := unsafe.Add(base, r.offset); *(*unsafe.Pointer)(field) != nil {
			data = r.follow(le.AppendUint32(append(data, 1), uint32(r.offset)), field)
		}
	}
	return append(data, 0)
}

var le = binary.LittleEndian

var (
	finishedPlans sync.Map // by reflect.Type
	// plans also has those that are being made, for types that refer to themselves.
	plans    = map[reflect.Type]*plan{}
	planning sync.Mutex
)

func finishedPlan(t reflect.Type) *plan {
	if p, ok := finishedPlans.Load(t); ok {
		return p.(*plan)
	}
	planning.Lock()
	defer planning.Unlock()
	p := planFor(t)
	finishedPlans.Store(t, p)
	return p
}

func planFor(t reflect.Type) *plan {
	p := plans[t]
	if p == nil {
		p = &plan{id: uint64(len(plans) + 1), mask: make([]byte, t.Size())}
		plans[t] = p
		p.add(t, 0)
		for mask := p.mask; len(mask) >= blockSize; mask = mask[blockSize:] {
			p.blocks = append(p.blocks, block{[2]uint64{le.Uint64(mask), le.Uint64(mask[8:])}, [2]uint64{rand.Uint64(), rand.Uint64()}})
		}
	}
	return p
}

func (p *plan) add(t reflect.Type, offset uintptr) {
	switch kind := t.Kind(); {
	case kind >= reflect.Bool && kind <= reflect.Complex128:
		for i := range t.Size() {
			p.mask[offset+i] = 0xff
		}
	case kind == reflect.Array:
		for i := range uintptr(t.Len()) {
			p.add(t.Elem(), offset+i*t.Elem().Size())
		}
	case kind == reflect.Struct:
		for field := range t.Fields() {
			// A time is stored without its location.
			if field.IsExported() || field.Anonymous || t == reflect.TypeFor[time.Time]() && field.Type.Kind() != reflect.Pointer {
				p.add(field.Type, offset+field.Offset)
			}
		}
	default:
		p.references = append(p.references, reference{offset, follower(t)})
	}
}

func follower(t reflect.Type) func([]byte, unsafe.Pointer) []byte {
	switch t.Kind() {
	case reflect.String:
		return func(data []byte, field unsafe.Pointer) []byte {
			s := *(*string)(field)
			return append(le.AppendUint64(data, uint64(len(s))), s...)
		}
	case reflect.Pointer:
		elem := planFor(t.Elem())
		return func(data []byte, field unsafe.Pointer) []byte { return elem.append(data, *(*unsafe.Pointer)(field)) }
	case reflect.Slice:
		return sliceFollower(t.Elem())
	case reflect.Interface:
		return func(data []byte, field unsafe.Pointer) []byte {
			return appendPointee(data, reflect.NewAt(t, field).Elem().Elem())
		}
	case reflect.Map:
		return func(data []byte, field unsafe.Pointer) []byte {
			return append(data, Marshal(reflect.NewAt(t, field).Interface())...)
		}
	default:
		panic(fmt.Sprintf("a %v cannot be stored", t))
	}
}

func sliceFollower(t reflect.Type) func([]byte, unsafe.Pointer) []byte {
	elem, size, isBytes := planFor(t), t.Size(), t.Kind() == reflect.Uint8
	return func(data []byte, field unsafe.Pointer) []byte {
		s := *(*[]byte)(field) // every slice has this header
		data = le.AppendUint64(data, uint64(len(s)))
		if isBytes {
			return append(data, s...)
		}
		for i := range uintptr(len(s)) {
			data = elem.append(data, unsafe.Add(unsafe.Pointer(unsafe.SliceData(s)), i*size))
		}
		return data
	}
}

// appendPointee appends a value of a type that is known only now.
func appendPointee(data []byte, v reflect.Value) []byte {
	if v.Kind() != reflect.Pointer {
		held := reflect.New(v.Type())
		held.Elem().Set(v)
		v = held
	}
	p := finishedPlan(v.Type().Elem())
	data = le.AppendUint64(data, p.id)
	if v.IsNil() {
		return append(data, 0)
	}
	return p.append(append(data, 1), v.UnsafePointer())
}
