package main

import (
	"errors"
	"sync"
	"sync/atomic"
)

// errNoHandle has the code that package mobile gives for a stopped node.
var errNoHandle = errors.New(`{"code":"stopped","field":"","message":"the handle is unknown, or has been ended","retryable":false}`)

// handles numbers the values that C holds. Unlike with cgo.Handle, a stale number does not crash the app.
type handles[T any] struct {
	last   atomic.Uint64
	values sync.Map
}

// add returns zero for nil.
func (h *handles[T]) add(value *T) uint64 {
	if value == nil {
		return 0
	}
	handle := h.last.Add(1)
	h.values.Store(handle, value)
	return handle
}

func (h *handles[T]) get(handle uint64) *T {
	found, _ := h.values.Load(handle)
	value, _ := found.(*T)
	return value
}

func (h *handles[T]) remove(handle uint64) *T {
	found, _ := h.values.LoadAndDelete(handle)
	value, _ := found.(*T)
	return value
}
