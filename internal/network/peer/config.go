package peer

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"runtime"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/sys/descriptors"
)

// Config describes one machine's part of a node.
type Config struct {
	Key         curve.Scalar
	Chain       chainhash.Hash
	Coordinator bool
	// Trampoline is the price that peers are told for payments into the network, or zero.
	Trampoline ln.Policy
	// StandardOnly hides our extensions from the peers, and theirs from us.
	StandardOnly bool
	Log          *slog.Logger // nil discards
	Limits       Limits

	// Locate tells whether a peer's shard leads here, or else the peer address of the machine where
	// it does. It returns neither while no leader is known, or that machine is silent. It must be quick.
	Locate func(ln.NodeID) (here bool, addr string)
	// Moved, if set, returns a channel that is closed when the peer's shard next changes its leader.
	Moved func(ln.NodeID) <-chan struct{}
	// Heirs, if set, returns who would take over a peer's shard from this machine, or nil. The result
	// must be the same pointer until it changes, and Readvertise must be called then. It must be quick.
	Heirs func(ln.NodeID) *lnwire.Heirs
	// Announced, if set, returns the addresses that a peer has announced. They are tried after all others.
	Announced func(ln.NodeID) []string
	// Siblings is nil on a node that has one machine.
	Siblings Siblings
	// Congested, if set, reports whether this machine's network is full. It must be quick.
	Congested func() bool
	// Gossiper is nil on a node that has no graph.
	Gossiper Gossiper
	// Messenger, if set, is given the onion messages.
	Messenger Messenger
	// Deliver hands *Up, *Received or *Down to a peer's shard. A peer's events come one at a time,
	// and one link's Down comes before the next link's Up. It must not block.
	Deliver func(peer ln.NodeID, event any)
	// Route, if set, returns the Deliver for a new link. All its events then reach one shard, even if the peer moves to another.
	Route func(peer ln.NodeID) (deliver func(peer ln.NodeID, event any))
	// Panicked, if set, is told of each panic over a link's input, which then ends only that link.
	Panicked func()
	// Metered has an idle link to a hub pinged as seldom as the hub allows, at the cost of noticing a dead one later.
	Metered bool
	// FullReserve keeps the node from asking for a small channel reserve, under which no HTLC toward it is bonded.
	FullReserve bool
	// AwaitDial, if set, precedes each dial, and may hold it up or refuse it.
	AwaitDial func(ctx context.Context) error
	// Dial opens a connection. Nil means TCP.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// Tap, if set, wraps each link's messages from after init.
	Tap func(ln.NodeID, Stream) Stream
	// TapTimer, if set, is called before a link's timer acts, and may block.
	TapTimer func()
}

// Stream is a connection's decrypted messages. One goroutine reads while another writes.
type Stream interface {
	// Read returns a message in memory that becomes the caller's.
	Read() ([]byte, error)
	// Write must not keep messages after it returns.
	Write(messages [][]byte) error
	// Close interrupts Read and Write.
	Close() error
}

// Limits bound what peers can make us hold or do. A zero field takes its default.
type Limits struct {
	// Sockets is the most connections before callers are refused, and Dials how many more our own
	// calls may make. The defaults are the peers' shares of the limit on open files.
	Sockets, Dials int
	// Handshakes is the most accepted connections that have not yet sent init (1,024).
	Handshakes int
	// Handshake is how long a connection may take to send init (10 s). While others wait for its
	// place it has a fifth of that.
	Handshake time.Duration
	// Admissions is the most new links whose Up the shards have not handled (64 for each thread, and at least 128).
	Admissions int
	// Admission is how long a link counts as one of those (2 s).
	Admission time.Duration
	// LeaderWait is how long a connection waits for its shard to have a leader (2 s).
	LeaderWait time.Duration
	// Stranded is how long a peer may keep coming back to be sent to one address before it is relayed there (5 s).
	Stranded time.Duration
	// Rescue is the least time for which it is then relayed, before it is sent there once more (30 s).
	Rescue time.Duration
	// Idle is the silence after which the side that dialled pings (20 s). The other side waits half
	// as long again, so that usually only one does. A link to a hub is pinged after half of it.
	Idle time.Duration
	// Probe is how long the side that dialled lets a message go unanswered before it pings (3 s).
	// It asks a hub's other machines about an unanswered dial about as often.
	Probe time.Duration
	// Doubt is how long a hub may leave a message unanswered before it is pinged (500 ms). An answer
	// that is certain to come may be late by a quarter of that. A link that was slow lately has longer.
	Doubt time.Duration
	// Pong is how long a ping may go unanswered before the link counts as dead (8 s).
	Pong time.Duration
	// Rate is how many messages we read from a peer each second (50,000). A message counts once
	// more for each KiB.
	Rate int
	// UnreadInput is how many bytes may wait for the shard before reading pauses (1 MiB).
	UnreadInput int
	// UnreadOutput is how many bytes may wait for the socket before the link is cut (16 MiB).
	UnreadOutput int
	// AllInput is the sum of unread input past which each link has only a 64th of UnreadInput (32 MiB).
	AllInput int
	// AllOutput is the sum of unread output past which links are cut (64 MiB).
	AllOutput int
}

func (l Limits) withDefaults() Limits {
	files := descriptors.Ours()
	return Limits{
		Sockets:      cmp.Or(l.Sockets, files.Peers),
		Dials:        cmp.Or(l.Dials, files.Dials),
		Handshakes:   cmp.Or(l.Handshakes, 1024),
		Handshake:    cmp.Or(l.Handshake, 10*time.Second),
		Admissions:   cmp.Or(l.Admissions, admissionsPerThread*max(2, runtime.GOMAXPROCS(0))),
		Admission:    cmp.Or(l.Admission, 2*time.Second),
		LeaderWait:   cmp.Or(l.LeaderWait, 2*time.Second),
		Stranded:     cmp.Or(l.Stranded, 5*time.Second),
		Rescue:       cmp.Or(l.Rescue, 30*time.Second),
		Idle:         cmp.Or(l.Idle, 20*time.Second),
		Probe:        cmp.Or(l.Probe, 3*time.Second),
		Doubt:        cmp.Or(l.Doubt, 500*time.Millisecond),
		Pong:         cmp.Or(l.Pong, 8*time.Second),
		Rate:         cmp.Or(l.Rate, 50_000),
		UnreadInput:  cmp.Or(l.UnreadInput, 1<<20),
		UnreadOutput: cmp.Or(l.UnreadOutput, 16<<20),
		AllInput:     cmp.Or(l.AllInput, 32<<20),
		AllOutput:    cmp.Or(l.AllOutput, 64<<20),
	}
}

// dialTCP leaves out TCP's keep-alives. Pings do their job, and they would fill the gaps that a phone leaves to spare its hub or its battery.
func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
}
