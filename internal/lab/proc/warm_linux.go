package proc

import (
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// Warm touches so much free memory, and frees it again. A virtual machine's host may back each page only at its first use,
// which can cost sixty times as much as any later one, and shows as CPU that the host withholds.
func Warm(bytes int64) error {
	const piece = 64 << 20
	room, err := unix.Mmap(-1, 0, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	_ = unix.Madvise(room, unix.MADV_HUGEPAGE) // Small pages only take longer.
	var all errgroup.Group
	all.SetLimit(runtime.NumCPU())
	for start := 0; start < len(room); start += piece {
		all.Go(func() error {
			for at := start; at < min(start+piece, len(room)); at += unix.Getpagesize() {
				room[at] = 1
			}
			return nil
		})
	}
	_ = all.Wait() // None fails.
	return unix.Munmap(room)
}
