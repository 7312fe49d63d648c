package lanes

import (
	"unsafe"

	"harborlane.example/spliced/internal/crypto/curve/modular"
)

// maxWidth is the number of lanes in memory. A target may use only the first few.
const maxWidth = 8

const limbBits = 52

type (
	vector [maxWidth]uint64
	// element is a number modulo p, not always the least, in four limbs of 52 bits and one of 49.
	element [5]uint64
	// elements holds one element in each lane.
	elements [5]vector
	// point is (x/z, y/z), or infinity if z is zero.
	point  struct{ x, y, z element }
	points struct{ x, y, z elements }
	// running holds points as (x/zz, y/zzz), in which form a table's entries are added fastest.
	running struct{ x, y, zz, zzz elements }
)

var (
	one      = element{1}
	infinity = point{y: one}
)

func toElement(a modular.Int) element {
	const mask = 1<<limbBits - 1
	w0, w1, w2, w3 := a.Words()
	return element{w0 & mask, (w0>>52 | w1<<12) & mask, (w1>>40 | w2<<24) & mask, (w2>>28 | w3<<36) & mask, w3 >> 16}
}

// least returns the element's value below p.
func (e element) least() modular.Int {
	low := modular.FromWords(e[0]|e[1]<<52, e[1]>>12|e[2]<<40, e[2]>>24|e[3]<<28, e[3]>>36|e[4]<<16)
	const wrap = 0x1000003d1 // 2^256 modulo p
	return modular.P.Reduce(low.Add(modular.Small(-(e[4] >> 48) & wrap)))
}

func (v *elements) lane(l int) element {
	return element{v[0][l], v[1][l], v[2][l], v[3][l], v[4][l]}
}

func (v *elements) set(l int, e *element) {
	v[0][l], v[1][l], v[2][l], v[3][l], v[4][l] = e[0], e[1], e[2], e[3], e[4]
}

func (v *elements) fill(e element) {
	for l := range maxWidth {
		v.set(l, &e)
	}
}

func (v *points) lane(l int) point { return point{v.x.lane(l), v.y.lane(l), v.z.lane(l)} }

func (v *points) set(l int, p *point) {
	v.x.set(l, &p.x)
	v.y.set(l, &p.y)
	v.z.set(l, &p.z)
}

// prefetch starts to load a cache line. Its address must not depend on a secret.
//
//go:noescape
func prefetch(line unsafe.Pointer)

// aligned allocates a T, which must hold no pointers, at the start of a cache line. A vector that
// straddles two takes twice as long to load.
func aligned[T any]() *T {
	const line = 64
	room := make([]byte, unsafe.Sizeof(*new(T))+line)
	return (*T)(unsafe.Pointer(&room[-uintptr(unsafe.Pointer(&room[0]))%line]))
}
