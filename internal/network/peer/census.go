package peer

import (
	"net"
	"net/netip"
)

// source is an IPv4 address or an IPv6 network. It is zero for a connection that has neither.
type source netip.Prefix

func sourceOf(socket net.Conn) source {
	tcp, ok := socket.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return source{}
	}
	addr := tcp.AddrPort().Addr().Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64)) // the length is in range
	return source(prefix)
}

// local reports whether a source is this host, where a proxy may speak for everybody. ::1 is in the network of zeros.
func (s source) local() bool {
	addr := netip.Prefix(s).Addr()
	return !addr.IsValid() || addr.IsLoopback() || addr.IsUnspecified()
}

// census counts something for each source, and knows at once which has the most.
type census struct {
	count map[source]int
	with  map[int]map[source]struct{} // by count
	most  int
}

func newCensus() census { return census{count: map[source]int{}, with: map[int]map[source]struct{}{}} }

// add takes 1 or -1.
func (c *census) add(s source, change int) {
	was := c.count[s]
	if delete(c.with[was], s); len(c.with[was]) == 0 {
		delete(c.with, was)
	}
	now := was + change
	if now > c.most || c.with[c.most] == nil {
		c.most = now
	}
	if now == 0 {
		delete(c.count, s)
		return
	}
	if c.with[now] == nil {
		c.with[now] = map[source]struct{}{}
	}
	c.count[s], c.with[now][s] = now, struct{}{}
}

// largest returns the zero source if nothing is counted.
func (c *census) largest() (s source) {
	for s = range c.with[c.most] {
		break
	}
	return s
}

// outnumbered reports whether the largest would still have as many as s, after giving it one.
func (c *census) outnumbered(s source) bool { return c.most > c.count[s]+1 }
