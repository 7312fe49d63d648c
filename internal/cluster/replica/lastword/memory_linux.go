package lastword

import (
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Folder returns one that is only in memory, and in which only this user can write.
func Folder() (string, error) {
	dir := filepath.Join("/dev/shm", fmt.Sprint("spliced-", os.Geteuid()))
	if err := os.Mkdir(dir, 0o700); err != nil && !os.IsExist(err) {
		return "", err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return "", err
	}
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return "", err
	}
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	if !info.IsDir() || info.Mode().Perm()&0o077 != 0 || owner != os.Geteuid() || system.Type != unix.TMPFS_MAGIC {
		return "", fmt.Errorf("%s is not a private folder in memory", dir)
	}
	return dir, nil
}

// writeInMemory follows every flush. It cannot block, so Go's scheduler need not hear of it.
func writeInMemory(f vfs.File, b []byte, at int) error {
	if bits.UintSize == 64 && f.Fd() != vfs.InvalidFd {
		n, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(at), 0, 0)
		if errno == 0 && int(n) == len(b) {
			return nil
		}
	}
	_, err := f.WriteAt(b, int64(at))
	return err
}

// uptime counts a time in which the host was suspended.
func uptime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // Every kernel that Go runs on has this clock.
	return time.Duration(t.Nano())
}
