package gctuner

import (
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime reserves its heap in arenas that adjoin. A block is two huge pages.
const block, arena = 4 << 20, 64 << 20

// gather asks Linux to back the heap with huge pages. In a heap of hundreds of megabytes, finding a small page
// takes as long as loading from it. Only what is wholly resident is gathered, so the process does not grow.
// See journal/cache-misses.md.
func gather() {
	resident := make([]byte, arena/os.Getpagesize())
	inside := uintptr(unsafe.Pointer(&resident[0])) &^ (arena - 1)
	for at := inside; gatherArena(at, resident); {
		at += arena
	}
	for at := inside - arena; gatherArena(at, resident); {
		at -= arena
	}
}

// gatherArena returns false if there is none at that address.
func gatherArena(start uintptr, resident []byte) bool {
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, arena, uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
		return false
	}
	for pages := range slices.Chunk(resident, block/os.Getpagesize()) {
		if !slices.Contains(pages, 0) {
			collapse(start)
		}
		start += block
	}
	return true
}

// collapse rests so that it takes a hundredth of a thread. At full speed it stalls a process whose heap is growing.
func collapse(at uintptr) {
	began := time.Now()
	// A refusal, as from a kernel before 6.1, leaves the pages as they are.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, block, unix.MADV_COLLAPSE)
	time.Sleep(min(100*time.Since(began), time.Second))
}
