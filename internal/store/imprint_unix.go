//go:build unix

package store

import "golang.org/x/sys/unix"

// Imprint tells a file from a copy of it, even one that is written over it, since no program can choose its inode
// or its time of change. It is the same for a snapshot of the whole disk, and zero if it is unknown.
func Imprint(path string) uint64 {
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return 0
	}
	return uint64(file.Ctim.Nano()) ^ file.Ino<<32
}
