package mesh

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"net"
	"time"
)

// A trial copy of a cluster has its secret, and still has the addresses of machines that were added. But it has another address for
// itself than they have for its original. So does a machine behind a proxy. The two are told apart by a ticket, which each machine sends
// only to the address that it lists, and which only the process that answers there can show.

var (
	errRival     = errors.New("that machine is already linked from the address that it is listed at, so this may be a copy of it")
	errElsewhere = errors.New("it does not answer at the address that this machine lists for it, so it may be a copy; " +
		"if it has moved, put its new address in this machine's settings")
)

// admit decides whether a connection speaks for the link's machine.
func (l *link) admit(h hello) error {
	l.proof.Store(h.Ticket)
	switch listed := addressTag(l.addr.Load()); {
	case listed == 0 || h.Address == listed || h.Proof == l.ticket:
		return nil
	case h.Ticket != 0:
		return fmt.Errorf("machine %d: %w", l.machine, errElsewhere)
	case l.hasRival(h.Address): // Releases up to 0.5.0 have no tickets.
		return errRival
	}
	return nil
}

// addressTag is zero for no address, as it is in the hello of 0.4.0.
func addressTag(addr *string) uint64 {
	if addr == nil || *addr == "" {
		return 0
	}
	h := fnv.New64a()
	h.Write([]byte(*addr))
	return h.Sum64() | 1
}

// hasRival reports whether a connection that gives one address for itself must give way to a live one that gave the listed address.
func (l *link) hasRival(address uint64) bool {
	listed := addressTag(l.addr.Load())
	l.mu.Lock()
	defer l.mu.Unlock()
	in := l.inbound
	return address != 0 && address != listed && in != nil && in.address == listed && in.ctx.Err() == nil &&
		time.Since(l.mesh.born)-time.Duration(in.lastRead.Load()) < patience
}

// replaceInbound ends the machine's previous connection to us, which it has given up.
func (l *link) replaceInbound(in *inbound, raw net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inbound != nil {
		l.inbound.end()
	}
	l.inbound, l.gauge.in = in, counter{conn: raw}
	l.hungUp.Store(false)
}

// loseInbound follows the end of a connection from the machine, whose context tells if it was replaced.
func (l *link) loseInbound(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ctx.Err() == nil {
		l.hungUp.Store(true)
	}
}
