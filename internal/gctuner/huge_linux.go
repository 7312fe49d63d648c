package gctuner

import (
	"bytes"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime reserves its heap in arenas that adjoin.
const hugePage, arena = 2 << 20, 64 << 20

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
	pages := len(resident) / (arena / hugePage)
	for from := 0; from < len(resident); {
		full := bytes.IndexByte(resident[from:], 0)
		if full < 0 {
			full = len(resident) - from
		}
		full -= full % pages
		if full > 0 {
			// A refusal, as from a kernel before 6.1, leaves the pages as they are.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start+uintptr(from*os.Getpagesize()), uintptr(full*os.Getpagesize()), unix.MADV_COLLAPSE)
		}
		from += full + pages
	}
	return true
}
