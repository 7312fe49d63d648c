package base

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/quiesce"
)

// Host is the channel, as one of its parts may use it.
type Host interface {
	Alias() ln.ShortID
	// On addresses a message to the channel.
	On() lnwire.On
	Peer() ln.NodeID
	// Funding is the output that the channel rests on now.
	Funding() *FundingOutput
	// Conn is nil while the channel has no connection. Online reports whether it is also re-established there.
	Conn() *Conn
	Online() bool
	// Serial returns a number that the channel has never used, for a key, a request or a ticket.
	Serial() uint64
	Raise(event events.Event)
	// ViewChanged has observers shown the channel again, after a change that is not stored.
	ViewChanged()
}

// Parts is all of a channel that its parts work on directly.
type Parts struct {
	Node    *Node
	Terms   *commitments.Terms
	Commits *commitments.State
	Pause   *quiesce.Quiescer
	Purse   *Purse
	Guard   *recovery.Guard
}
