package socket

import (
	"errors"
	"math"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// onSocket runs f on the descriptor of a connection that one of our pollers watches.
func onSocket(conn net.Conn, f func(fd int) error) error {
	switch c := conn.(type) {
	case *Driven:
		if t, ok := c.Wire.(*tcp); ok {
			return t.control(f)
		}
	case *plain:
		return onSocket(c.Conn, f)
	case interface{ NetConn() net.Conn }: // a wrapper, as in package tls
		return onSocket(c.NetConn(), f)
	}
	return errors.ErrUnsupported
}

func (t *tcp) control(f func(fd int) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fd < 0 {
		return net.ErrClosed
	}
	return f(t.fd)
}

// Count returns the counts of an adopted connection.
func Count(conn net.Conn) (Segments, error) {
	var info unix.TCPInfo
	err := onSocket(conn, func(fd int) error { return rawTCPInfo(fd, &info) })
	return Segments{Carried: info.Delivered + info.Data_segs_in, Lost: info.Total_retrans - info.Dsack_dups + info.Rcv_ooopack}, err
}

// RetryPromptly keeps an adopted connection that has little in flight from doubling its wait after each lost packet.
func RetryPromptly(conn net.Conn) error {
	return onSocket(conn, func(fd int) error {
		return os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1))
	})
}

// HoldUntilClose has an adopted connection send what is next written in one packet with its end.
func HoldUntilClose(conn net.Conn) error {
	return onSocket(conn, func(fd int) error {
		return os.NewSyscallError("setsockopt", unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_CORK, 1))
	})
}

// Thin has a listener from Listen answer only a share of the SYNs that come, drawn at random. The callers' kernels repeat the others.
// The connections that it accepts meanwhile leave their first acknowledgements to their answers.
func Thin(l net.Listener, share float64) error {
	if wrapper, ok := l.(interface{ NetListener() net.Listener }); ok {
		return Thin(wrapper.NetListener(), share)
	}
	polled, ok := l.(listener)
	if !ok {
		return errors.ErrUnsupported
	}
	return polled.socket.control(func(fd int) error {
		quick := 0
		if share >= 1 {
			quick = 1
		}
		if err := unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, quick); err != nil {
			return os.NewSyscallError("setsockopt", err)
		}
		if share >= 1 { // Accepted connections inherit a filter, and would run it for each packet.
			if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); !errors.Is(err, unix.ENOENT) {
				return os.NewSyscallError("setsockopt", err)
			}
			return nil
		}
		filter := synFilter(uint32(share * math.MaxUint32))
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		return os.NewSyscallError("setsockopt", unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	})
}

// synFilter drops a SYN unless a random number is under a bound. A TCP socket's filter reads from the TCP header on.
func synFilter(bound uint32) []unix.SockFilter {
	const (
		flagsAt, syn, ack = 13, 0x02, 0x10
		randomAt          = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	)
	return []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: flagsAt},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: syn | ack},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: syn, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomAt},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: bound, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
}
