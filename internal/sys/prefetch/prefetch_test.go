//go:build unix

package prefetch

import (
	"os"
	"syscall"
	"testing"
)

func TestNothingBeyondAValueIsRead(t *testing.T) {
	page := os.Getpagesize()
	memory, err := syscall.Mmap(-1, 0, 3*page, syscall.PROT_NONE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	fenced := memory[page : 2*page : 2*page]
	if err := syscall.Mprotect(fenced, syscall.PROT_READ); err != nil {
		t.Fatal(err)
	}
	// A stray read would crash the test.
	allocations := testing.AllocsPerRun(1, func() {
		for n := range page {
			Slice(fenced[n:])
			Slice(fenced[:n])
			Room(fenced[n:])
			Behind(&fenced[n])
		}
		Value[int](nil)
		Behind(nil)
	})
	if allocations != 0 {
		t.Fatalf("%v allocations", allocations)
	}
}
