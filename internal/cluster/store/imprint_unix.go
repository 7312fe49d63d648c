//go:build unix

package store

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Imprint tells a file from a copy of it, even one that is written over it, since no program can choose its inode
// or its time of change. It is the same for a snapshot of the whole disk, and zero if it is unknown.
func Imprint(path string) uint64 {
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return 0
	}
	return uint64(file.Ctim.Nano()) ^ file.Ino<<32
}

// Allocated returns the bytes of disk that a file holds, whatever its length. It is zero if that is unknown.
func Allocated(path string) int64 {
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return 0
	}
	return file.Blocks * 512
}

// backdatedBy is more than a file system's clock can be off by.
const backdatedBy = 3 * time.Second

// renewImprint changes a label's imprint if a log has been put back by a tool that skips unchanged files, such as
// that label. The tool gives the newest file its old date, where our own writes leave both of its times the same.
func renewImprint(label, log string) error {
	var newest unix.Stat_t
	files, _ := os.ReadDir(log) // the log says what is wrong with it
	for _, f := range files {
		var file unix.Stat_t
		if unix.Stat(filepath.Join(log, f.Name()), &file) == nil && file.Mtim.Nano() > newest.Mtim.Nano() {
			newest = file
		}
	}
	if time.Duration(newest.Ctim.Nano()-newest.Mtim.Nano()) < backdatedBy {
		return nil
	}
	f, err := os.Open(label)
	if err != nil {
		return err
	}
	return errors.Join(os.Chtimes(label, time.Time{}, time.Now()), f.Sync(), f.Close())
}
