package codec

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"reflect"
	"sync"
	"time"
	"unsafe"
)

// Digester tells whether a stored value has changed, at a fiftieth of the cost of encoding it. It hashes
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

// A plan lists the parts of a type's memory that count.
type plan struct {
	id    uint64
	parts []part
}

// part is size plain bytes, unless it has follow.
type part struct {
	offset, size uintptr
	follow       func(data []byte, at unsafe.Pointer) []byte
}

func (p *plan) append(data []byte, base unsafe.Pointer) []byte {
	for i := range p.parts {
		part := &p.parts[i]
		if at := unsafe.Add(base, part.offset); part.follow != nil {
			data = part.follow(data, at)
		} else {
			data = append(data, unsafe.Slice((*byte)(at), part.size)...)
		}
	}
	return data
}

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
		p = &plan{id: uint64(len(plans) + 1)}
		plans[t] = p
		p.add(t, 0)
	}
	return p
}

func (p *plan) add(t reflect.Type, offset uintptr) {
	switch kind := t.Kind(); {
	case kind >= reflect.Bool && kind <= reflect.Complex128:
		p.addBytes(offset, t.Size())
	case kind == reflect.Array:
		for i := range uintptr(t.Len()) {
			p.add(t.Elem(), offset+i*t.Elem().Size())
		}
	case kind == reflect.Struct && t != reflect.TypeFor[time.Time]():
		for field := range t.Fields() {
			if field.IsExported() || field.Anonymous {
				p.add(field.Type, offset+field.Offset)
			}
		}
	default:
		p.parts = append(p.parts, part{offset: offset, follow: follower(t)})
	}
}

// addBytes joins neighbours, but never across padding, which holds anything.
func (p *plan) addBytes(offset, size uintptr) {
	if n := len(p.parts) - 1; n >= 0 && p.parts[n].follow == nil && p.parts[n].offset+p.parts[n].size == offset {
		p.parts[n].size += size
	} else {
		p.parts = append(p.parts, part{offset: offset, size: size})
	}
}

func follower(t reflect.Type) func([]byte, unsafe.Pointer) []byte {
	switch t.Kind() {
	case reflect.Struct:
		return func(data []byte, at unsafe.Pointer) []byte {
			t := (*time.Time)(at)
			return appendWord(appendWord(data, uint64(t.Unix())), uint64(t.Nanosecond()))
		}
	case reflect.String:
		return func(data []byte, at unsafe.Pointer) []byte {
			s := *(*string)(at)
			return append(appendWord(data, uint64(len(s))), s...)
		}
	case reflect.Pointer:
		elem := planFor(t.Elem())
		return func(data []byte, at unsafe.Pointer) []byte {
			if to := *(*unsafe.Pointer)(at); to != nil {
				return elem.append(append(data, 1), to)
			}
			return append(data, 0)
		}
	case reflect.Slice:
		return sliceFollower(t.Elem())
	case reflect.Interface:
		return func(data []byte, at unsafe.Pointer) []byte {
			if *(*unsafe.Pointer)(at) == nil { // its type word
				return appendWord(data, 0)
			}
			return appendPointee(data, reflect.NewAt(t, at).Elem().Elem())
		}
	case reflect.Map:
		return func(data []byte, at unsafe.Pointer) []byte {
			return append(data, Marshal(reflect.NewAt(t, at).Interface())...)
		}
	default:
		panic(fmt.Sprintf("a %v cannot be stored", t))
	}
}

func sliceFollower(t reflect.Type) func([]byte, unsafe.Pointer) []byte {
	elem, size, isBytes := planFor(t), t.Size(), t.Kind() == reflect.Uint8
	return func(data []byte, at unsafe.Pointer) []byte {
		s := *(*[]byte)(at) // every slice has this header
		if s == nil {
			return append(data, 0)
		}
		data = appendWord(append(data, 1), uint64(len(s)))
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
	data = appendWord(data, p.id)
	if v.IsNil() {
		return append(data, 0)
	}
	return p.append(append(data, 1), v.UnsafePointer())
}

func appendWord(data []byte, n uint64) []byte { return binary.LittleEndian.AppendUint64(data, n) }
