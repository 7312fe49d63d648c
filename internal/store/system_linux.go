//go:build amd64 || arm64

package store

import (
	"io/fs"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// System is the operating system's files.
//
// Go takes a system call for short until it has seen it last, which takes up to 20 ms, and meanwhile runs
// nothing in its place. A busy machine's log is flushing for a fifth of the time, and so left a tenth of its
// two cores idle. These files say beforehand that they will wait. See journal/filling-the-cores.md.
var System vfs.FS = systemFS{vfs.Default}

type systemFS struct{ vfs.FS }

func (s systemFS) Unwrap() vfs.FS { return s.FS }

func (s systemFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return systemFile{f, name}, nil
}

func (s systemFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return systemFile{f, name}, nil
}

// systemFile must not be closed during a call.
type systemFile struct {
	vfs.File
	name string
}

func (f systemFile) SyncData() error {
	_, err := f.await("sync", unix.SYS_FDATASYNC, nil, 0)
	return err
}

// WriteAt waits for the disk if the file is written directly.
func (f systemFile) WriteAt(p []byte, offset int64) (written int, _ error) {
	for written < len(p) {
		n, err := f.await("write", unix.SYS_PWRITE64, p[written:], offset+int64(written))
		if err != nil {
			return written, err
		}
		written += n
	}
	return written, nil
}

func (f systemFile) await(op string, call uintptr, p []byte, offset int64) (int, error) {
	for {
		n, errno := blockingCall(call, f.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), uintptr(offset))
		runtime.KeepAlive(p)
		runtime.KeepAlive(f.File)
		if errno == 0 {
			return int(n), nil
		} else if errno != unix.EINTR {
			return 0, &fs.PathError{Op: op, Path: f.name, Err: errno}
		}
	}
}

//go:uintptrescapes
//go:nosplit
//go:norace
func blockingCall(call, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(call, a, b, c, d, 0, 0)
	exitsyscall()
	return n, errno
}

// The runtime promises to keep both: go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
