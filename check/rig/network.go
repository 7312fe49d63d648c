package rig

import (
	"net"
	"slices"
	"sync"
	"time"
)

// Route is a kind of traffic.
type Route int

// The kinds of traffic that pass through proxies. API calls do not.
const (
	Mesh Route = 1 << iota
	Peers
	Blocks
)

// Cut is a break in the network.
type Cut struct {
	Around *Process
	Other  *Process // if set, only the traffic with this process
	Routes Route
	Reset  bool // close connections; otherwise their bytes wait, as behind a pulled cable
	Deaf   bool // hold only what is sent to Around
	// Delay, if set, holds each read of up to 32 KiB for that long, and breaks nothing.
	Delay time.Duration
}

// Network is a set of TCP proxies that can be cut.
type Network struct {
	mu        sync.Mutex
	changed   *sync.Cond
	cuts      []*Cut
	links     map[*link]bool
	listeners []net.Listener
	closed    bool
}

type link struct {
	route          Route
	caller, callee *Process // either is nil while unknown
	socket         string   // the caller's, by which it can be found
	in, out        net.Conn
	ended          bool
}

func newNetwork() *Network {
	n := &Network{links: map[*link]bool{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// proxy passes a listener's connections on to target.
func (n *Network) proxy(listener net.Listener, route Route, caller, callee *Process, target string) {
	go func() {
		for {
			in, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serve(&link{route: route, caller: caller, callee: callee, in: in}, target)
		}
	}()
}

func (n *Network) serve(l *link, target string) {
	var err error
	if l.caller == nil {
		l.socket, err = callersSocket(l.in)
	}
	if err == nil {
		l.out, err = net.Dial("tcp", target)
	}
	if err != nil {
		l.in.Close()
		return
	}
	n.mu.Lock()
	n.links[l] = true
	cuts, unknown := slices.Clone(n.cuts), l.caller == nil
	n.mu.Unlock()
	for _, c := range cuts {
		if unknown {
			n.identify(c.Around)
		}
	}
	go n.pump(l, l.in, l.out, true)
	n.pump(l, l.out, l.in, false)
}

// identify finds which links to shared addresses come from p. The hub redirects every phone to the
// same addresses, so only the owner of the socket tells them apart. A hub machine elsewhere has its
// host to itself.
func (n *Network) identify(p *Process) {
	files := p.files()
	n.mu.Lock()
	defer n.mu.Unlock()
	for l := range n.links {
		if l.caller == nil && (files[l.socket] || p.Elsewhere && l.in.RemoteAddr().(*net.TCPAddr).IP.String() == p.ip) {
			l.caller = p
		}
	}
}

func (n *Network) pump(l *link, from, to net.Conn, outward bool) {
	buffer := make([]byte, 32<<10)
	for n.pass(l, outward) {
		size, err := from.Read(buffer)
		time.Sleep(n.delay(l, outward))
		if !n.pass(l, outward) || err != nil {
			break
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			break
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.end(l)
}

// pass waits while a cut holds one direction of a link, and reports whether the link still stands.
func (n *Network) pass(l *link, outward bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for !l.ended && !n.closed {
		i := slices.IndexFunc(n.cuts, func(c *Cut) bool { return c.Delay == 0 && c.stops(l, outward) })
		if i < 0 || n.cuts[i].Reset {
			return i < 0
		}
		n.changed.Wait()
	}
	return false
}

func (n *Network) delay(l *link, outward bool) (d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.cuts {
		if c.stops(l, outward) {
			d += c.Delay
		}
	}
	return d
}

func (c *Cut) stops(l *link, outward bool) bool {
	from, to := l.caller, l.callee
	if !outward {
		from, to = to, from
	}
	if c.Routes&l.route == 0 || c.Other != nil && from != c.Other && to != c.Other {
		return false
	}
	return to == c.Around || from == c.Around && !c.Deaf
}

func (n *Network) end(l *link) {
	l.ended = true
	l.in.Close()
	l.out.Close()
	delete(n.links, l)
	n.changed.Broadcast()
}

// Cut breaks the network until heal is called.
func (n *Network) Cut(c Cut) (heal func()) {
	n.mu.Lock()
	n.cuts = append(n.cuts, &c)
	n.mu.Unlock()
	n.identify(c.Around)
	n.mu.Lock()
	defer n.mu.Unlock()
	for l := range n.links {
		if c.Reset && (c.stops(l, true) || c.stops(l, false)) {
			n.end(l)
		}
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *Cut) bool { return other == &c })
		n.changed.Broadcast()
	}
}

func (n *Network) close() {
	for _, listener := range n.listeners {
		listener.Close()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	for l := range n.links {
		n.end(l)
	}
}
