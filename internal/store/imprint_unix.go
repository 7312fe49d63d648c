//go:build unix

package store

import "golang.org/x/sys/unix"

// Imprint tells the directory from a copy of it, even one that is written over it, since no program can choose
// a file's inode or its time of change. It is the same for a snapshot of the whole disk, and zero if it is unknown.
func (d *Directory) Imprint() uint64 {
	var label unix.Stat_t
	if unix.Stat(d.files.PathJoin(d.path, labelName), &label) != nil {
		return 0
	}
	return uint64(label.Ctim.Nano()) ^ label.Ino<<32
}
