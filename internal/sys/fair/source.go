// Package fair shares a server's places and time between its callers, so that the greediest gives way first.
package fair

import (
	"net"
	"net/netip"
)

// Source is an IPv4 address or an IPv6 network. It is zero for a connection that has neither.
type Source netip.Prefix

// SourceOf returns where a connection comes from.
func SourceOf(conn net.Conn) Source {
	tcp, ok := conn.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return Source{}
	}
	return SourceAt(tcp.AddrPort().Addr())
}

// SourceAt returns the Source that has an address.
func SourceAt(addr netip.Addr) Source {
	addr = addr.Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64)) // the length is in range
	return Source(prefix)
}

// Local reports whether a source is this host, where a proxy may speak for everybody. ::1 is in the network of zeros.
func (s Source) Local() bool {
	addr := netip.Prefix(s).Addr()
	return !addr.IsValid() || addr.IsLoopback() || addr.IsUnspecified()
}
