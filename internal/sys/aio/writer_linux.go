package aio

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"harborlane.example/spliced/internal/sys/socket"
)

// ErrRefused means that the kernel would not do a write without blocking. The disk has not failed, and an ordinary write may follow.
var ErrRefused = errors.New("an asynchronous write was refused")

// request is Linux's struct iocb, as a little-endian processor has it.
type request struct {
	serial              uint64
	_, writeFlags       uint32
	opcode, _           uint16
	fd                  uint32
	buffer, size        uint64
	offset, _           int64
	flags, completionFd uint32
}

// completion is struct io_event.
type completion struct {
	serial, _ uint64
	result, _ int64
}

const (
	opWrite          = 1 // IOCB_CMD_PWRITE
	flagCompletionFd = 1 // IOCB_FLAG_RESFD
)

// Writer does one write at a time.
type Writer struct {
	context   uintptr
	completed *socket.Event
	request   request
	pinned    runtime.Pinner
}

// NewWriter fails where the kernel or a sandbox allows no asynchronous writes, or no more of them.
func NewWriter() (*Writer, error) {
	if cpu.IsBigEndian {
		return nil, errors.ErrUnsupported
	}
	completed, err := socket.NewEvent()
	if err != nil {
		return nil, err
	}
	w := &Writer{completed: completed}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&w.context)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup", errno), completed.Close())
	}
	return w, nil
}

// WriteDurably returns how much of p is on stable storage, as after a write and fdatasync.
// The file must have O_DIRECT, without which the kernel does the whole write inside the call that should only begin it.
func (w *Writer) WriteDurably(fd uintptr, p []byte, offset int64) (int, error) {
	if flags, _, errno := unix.RawSyscall(unix.SYS_FCNTL, fd, unix.F_GETFL, 0); errno != 0 || flags&unix.O_DIRECT == 0 {
		return 0, ErrRefused
	}
	buffer := unsafe.SliceData(p)
	w.pinned.Pin(buffer)
	defer w.pinned.Unpin()
	w.request = request{
		serial: w.request.serial + 1, opcode: opWrite, writeFlags: unix.RWF_DSYNC | unix.RWF_NOWAIT,
		fd: uint32(fd), buffer: uint64(uintptr(unsafe.Pointer(buffer))), size: uint64(len(p)), offset: offset,
		flags: flagCompletionFd, completionFd: uint32(w.completed.Fd()),
	}
	list := [1]*request{&w.request}
	// Despite RWF_NOWAIT this can block, on a frozen file system or a stalled journal. As a raw call it would then stop
	// the whole process at the next collection, and with it the watch for hung disks.
	if n, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.context, 1, uintptr(unsafe.Pointer(&list))); errno != 0 || n != 1 {
		return 0, ErrRefused
	}
	result, err := w.await()
	switch errno := unix.Errno(-result); {
	case err != nil:
		return 0, err
	case result >= 0:
		return int(result), nil
	case errno == unix.EAGAIN, errno == unix.EOPNOTSUPP, errno == unix.EINTR:
		return 0, ErrRefused
	default:
		return 0, errno
	}
}

// Extend makes a file longer, which an asynchronous write cannot. The new part reads as zeros.
func (*Writer) Extend(fd uintptr, from, to int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(int(fd), 0, from, to-from))
}

// await returns the result of the request under way. The event only says when to look for it.
func (w *Writer) await() (int64, error) {
	for {
		var (
			done  completion
			n     uintptr
			errno unix.Errno
		)
		if w.completed.Wait() == nil {
			var now unix.Timespec
			n, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.context, 0, 1, uintptr(unsafe.Pointer(&done)), uintptr(unsafe.Pointer(&now)), 0)
		} else {
			n, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, w.context, 1, 1, uintptr(unsafe.Pointer(&done)), 0, 0)
		}
		switch {
		case errno == unix.EINTR, errno == 0 && n == 0:
		case errno != 0:
			return 0, os.NewSyscallError("io_getevents", errno)
		case done.serial != w.request.serial:
			return 0, fmt.Errorf("write %d completed in place of write %d", done.serial, w.request.serial)
		default:
			return done.result, nil
		}
	}
}

// Close must not overlap a write.
func (w *Writer) Close() error {
	context := w.context
	w.context = 0
	// This takes tens of milliseconds, and cannot fail.
	go func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) }()
	return w.completed.Close()
}
