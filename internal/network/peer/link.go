// Package peer keeps a node's connections: it accepts and dials, brings each peer to the machine
// that leads its shard, and turns connections into events for that shard.
//
// State machines see only this file.
package peer

import (
	"time"
	"unsafe"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/prefetch"
	"harborlane.example/spliced/internal/sys/socket"
)

// Link is one connection to a peer, after both sides' init. Links can be compared with ==.
type Link interface {
	Peer() ln.NodeID
	// Init returns the peer's init.
	Init() *lnwire.Init
	// Send queues messages for one socket write. It never blocks, and has encoded them when it
	// returns. A peer that leaves too much unread loses the link. On a full network a lone overload waits for the next write.
	Send(...lnwire.Message)
	// Silence returns how long ago anything last arrived from the peer, pings and pongs included. It may take a system call.
	Silence() time.Duration
	// RoundTrip returns the least that the link has taken, or zero while that is unknown. Unless that
	// is small, each call also has it measured again.
	RoundTrip() time.Duration
	// Probe pings the peer. A Received follows as soon as it sends anything, with no messages if need be.
	Probe()
	// Close ends the link after what is queued. Down follows.
	Close()
}

// Prefetch starts to load the memory that Send uses.
func Prefetch(link Link) {
	if s, ok := link.(*session); ok {
		s.Prefetch()
	}
}

// PrefetchSocket loads the rest, and should come a little later.
func PrefetchSocket(link Link) {
	if s, ok := link.(*session); ok {
		socket.Prefetch(s.socket)
	}
}

// PrefetchDone starts to load the little that the Done of a link's input uses.
func PrefetchDone(link Link) {
	if s, ok := link.(*session); ok {
		prefetch.Head(s, unsafe.Offsetof(s.life)+1)
	}
}

// Vouch says that a link's peer has a channel on chain with us, or is one that we dial. A full machine then never closes
// the link to make room.
func Vouch(link Link) {
	if s, ok := link.(*session); ok {
		s.noteStanding(false)
	}
}

// Up is a link's first event. If the peer has an older link, the shard closes that one.
type Up struct {
	Link Link
	// Dialled is the address at which we reached the peer, if we called it.
	Dialled string
	ticket  *ticket
}

// Handled lets another new link in. It should wait until the answer to this one has been stored.
// From then on the peer counts as a stranger, but for Vouch.
func (u *Up) Handled() {
	u.ticket.release()
	if s, ok := u.Link.(*session); ok {
		s.noteStanding(true)
	}
}

// Received carries messages in order. Init, ping, pong and unknown messages are not among them.
type Received struct {
	Link     Link
	Messages []lnwire.Message
	// Done must be called once, when the messages are handled. Until then they count against the bound
	// on the link's unread input. After it the Received and its slice are reused, and so are the messages that an lnwire.Room holds.
	Done func()
}

// Down is a link's last event.
type Down struct{ Link Link }

// Dropped closes the link, because no shard here will serve it.
func (u *Up) Dropped() { u.Link.Close() }

// Dropped closes the link, because its messages can no longer arrive in order.
func (r *Received) Dropped() {
	r.Link.Close()
	r.Done()
}

// Dialer keeps connections up. Its methods do not block.
type Dialer interface {
	// Keep dials peer at once unless it is connected, and again whenever its link ends.
	Keep(peer ln.NodeID, addrs []string)
	// Forget stops dialling, and ends a link that was dialled.
	Forget(peer ln.NodeID)
}
