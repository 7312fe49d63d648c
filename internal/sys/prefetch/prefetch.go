// Package prefetch asks the processor to start loading memory that is about to be used, so that the
// waits for it overlap. It changes no result. See journal/cache-misses.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	// A processor drops hints once some twenty are waiting, so more than hinted bytes are really read.
	hinted = 1024
	// most bounds one request, since the processor finds the rest of a long run by itself.
	most = 6144
)

func load(from unsafe.Pointer, size uintptr) {
	if size <= hinted {
		lines(uintptr(from), size)
	} else {
		read(from, min(size, most))
	}
}

// Value loads what p points to, unless it is nil.
func Value[T any](p *T) { Head(p, most) }

// Head is Value for no more than the first so many bytes.
func Head[T any](p *T, size uintptr) {
	if p != nil {
		load(unsafe.Pointer(p), min(unsafe.Sizeof(*p), size))
	}
}

// First loads only the start of it. That looks up its page, for a Value that follows after others'.
func First[T any](p *T) { lines(uintptr(unsafe.Pointer(p)), 1) }

// Slice loads the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		load(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// All loads what each of a list points to, which must not be nil. Being read and not hinted at,
// none is dropped however many they are.
func All[T any](list []*T) { Heads(list, most) }

// Heads is All for no more than the first so many bytes of each.
func Heads[T any](list []*T, size uintptr) {
	for _, p := range list {
		read(unsafe.Pointer(p), 1) // so that their pages are looked up side by side
	}
	for _, p := range list {
		read(unsafe.Pointer(p), min(unsafe.Sizeof(*p), size))
	}
}

// Room loads the elements of s and the place of the next, for a slice that is about to be appended to.
func Room[T any](s []T) { Slice(s[:min(len(s)+1, cap(s))]) }

// Behind loads the start of what the pointer in an interface points to.
func Behind(p any) {
	const guess = 128
	if v := reflect.ValueOf(p); v.Kind() == reflect.Pointer {
		lines(v.Pointer(), guess)
	}
}

// Closure loads what a function has captured. F must be a function type.
func Closure[F any](f *F) { lines(*(*uintptr)(unsafe.Pointer(f)), 1) }

// Goroutine is where one has stopped. If its stack has moved since, Load is only useless.
type Goroutine struct{ stack, state uintptr }

// Mark notes the caller's place.
func (g *Goroutine) Mark() {
	var here byte
	g.stack, g.state = uintptr(unsafe.Pointer(&here)), goroutine()
}

// Load loads the frames around the mark, and the runtime's note of the goroutine.
func (g *Goroutine) Load() {
	const below, above, state = 256, 640, 256
	if g.stack != 0 {
		lines(g.state, state)
		lines(g.stack-below, below+above)
	}
}
