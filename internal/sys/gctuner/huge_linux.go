package gctuner

import (
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime reserves its heap in arenas that adjoin. A block is two huge pages.
const block, arena = 4 << 20, 64 << 20

// In a heap of hundreds of megabytes, finding a small page takes as long as loading from it. So a busy process
// asks for huge pages. See journal/cache-misses.md.

// onHeap is some address in the heap.
var onHeap = sync.OnceValue(func() *byte { return new(byte) })

// eachArena visits the heap's arenas, until visit says that there is none at an address.
func eachArena(visit func(start uintptr) bool) {
	inside := uintptr(unsafe.Pointer(onHeap())) &^ (arena - 1)
	for at := inside; visit(at); {
		at += arena
	}
	for at := inside - arena; visit(at); {
		at -= arena
	}
}

// mapAhead has the runtime map addresses for a heap of that size, which takes no memory. It maps them only once, a block
// at a time and just before their first use, and that would discard the advice of preferHuge.
func mapAhead(bytes int) {
	trial, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil || unix.Munmap(trial) != nil {
		return // The runtime would die of that refusal.
	}
	// In pieces, since the runtime clears the whole of any piece that overlaps memory which it has used.
	percent, pieces := debug.SetGCPercent(-1), make([][]byte, bytes/block)
	for i := range pieces {
		pieces[i] = make([]byte, block)
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
}

// preferHuge says which kind of page the heap gets for memory that it has yet to touch. While that is huge, Linux may
// also refill what the runtime has given back.
func preferHuge(huge bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if huge {
		advice = unix.MADV_HUGEPAGE
	}
	eachArena(func(start uintptr) bool {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, start, arena, advice)
		return errno == 0
	})
}

// gather moves to huge pages what is already in small ones. Only what is wholly resident is gathered, so the process does not grow.
func gather() {
	resident := make([]byte, arena/os.Getpagesize())
	eachArena(func(start uintptr) bool { return gatherArena(start, resident) })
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
