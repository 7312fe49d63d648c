package wan

import (
	"cmp"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"syscall"
)

const (
	sources = 64
	// ipBindAddressNoPort is Linux's option to leave the choice of a port to connect.
	ipBindAddressNoPort = 24
)

// dialer comes from one of many addresses, if it is to reach loopback. Once one address has about 14,000
// connections to a listener, Linux takes milliseconds to find each further one a port. Like a node's own, it sends no keep-alives.
func dialer(addr string) *net.Dialer {
	if to, _ := netip.ParseAddrPort(addr); !to.Addr().Is4() || !to.Addr().IsLoopback() || runtime.GOOS != "linux" {
		return &net.Dialer{KeepAlive: -1}
	}
	return &net.Dialer{
		KeepAlive: -1,
		LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+rand.IntN(sources)))},
		Control: func(_, _ string, raw syscall.RawConn) (err error) {
			failed := raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, ipBindAddressNoPort, 1) })
			return cmp.Or(failed, err)
		},
	}
}
