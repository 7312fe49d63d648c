//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func lines(_, _ uintptr) {}

func read(unsafe.Pointer, uintptr) {}

func goroutine() uintptr { return 0 }
