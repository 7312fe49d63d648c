//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines hints at each cache line of a range, which need not be mapped.
func lines(from, size uintptr)

// read reads a byte of each, and does not wait for it.
//
//go:noescape
func read(from unsafe.Pointer, size uintptr)

// goroutine returns the address of the runtime's note of the caller.
func goroutine() uintptr
