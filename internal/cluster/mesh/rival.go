package mesh

import (
	"context"
	"errors"
	"hash/fnv"
	"time"
)

// A trial copy of a cluster has its secret, and still has the addresses of machines that were added. But it has another address for
// itself than they have for its original. That alone is no reason to refuse a machine, which may have moved, or be behind a proxy.

var errRival = errors.New("that machine is already linked from the address that it is listed at, so this may be a copy of it")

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
func (l *link) replaceInbound(in *inbound) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inbound != nil {
		l.inbound.end()
	}
	l.inbound = in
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
