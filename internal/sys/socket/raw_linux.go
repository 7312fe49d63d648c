package socket

import (
	"encoding/binary"
	"net"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// None of these system calls can block, so Go's scheduler is not told of them. Telling it wakes its monitor thread,
// which then polls every 20 us for a millisecond or more. See journal/no-blocking-calls.md.

func errorOf(errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

func rawAccept(listener int) (fd int, from *net.TCPAddr, _ error) {
	var addr unix.RawSockaddrAny
	size := uint32(unix.SizeofSockaddrAny)
	accepted, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), uintptr(unsafe.Pointer(&addr)), uintptr(unsafe.Pointer(&size)),
		unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return -1, nil, errno
	}
	return int(accepted), addrOf(&addr), nil
}

func addrOf(from *unix.RawSockaddrAny) *net.TCPAddr {
	port := func(p *uint16) int { return int(binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(p))[:])) }
	switch from.Addr.Family {
	case unix.AF_INET:
		a := *(*unix.RawSockaddrInet4)(unsafe.Pointer(from))
		return &net.TCPAddr{IP: a.Addr[:], Port: port(&a.Port)}
	case unix.AF_INET6:
		a := *(*unix.RawSockaddrInet6)(unsafe.Pointer(from))
		addr := &net.TCPAddr{IP: a.Addr[:], Port: port(&a.Port)}
		if a.Scope_id != 0 {
			addr.Zone = strconv.Itoa(int(a.Scope_id))
		}
		return addr
	}
	return new(net.TCPAddr)
}

func rawNoDelay(fd int) error {
	on := int32(1)
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_NODELAY, uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
	return errorOf(errno)
}

func rawTCPInfo(fd int, info *unix.TCPInfo) error {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
	return errorOf(errno)
}

func rawReadable(fd int) bool { return rawPoll(fd)&unix.POLLIN != 0 }

// rawPoll returns POLLIN and the faults that hold now. A signal cannot hide one, since ppoll looks before it checks for that.
func rawPoll(fd int) int16 {
	asked, now := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.Timespec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	return asked.Revents
}

func rawCloseWrite(fd int) error {
	_, _, errno := unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_WR, 0)
	return errorOf(errno)
}

// rawClose is for descriptors without SO_LINGER.
func rawClose(fd int) error {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0)
	return errorOf(errno)
}
