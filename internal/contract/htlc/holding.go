package htlc

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// ErrNoChannel refuses an Offer that names no channel of ours.
var ErrNoChannel = op.Errorf(op.NotFound, "there is no such channel")

// ErrOverQuota refuses a forward whose payer or payee already holds its share of a public channel.
var ErrOverQuota = op.Errorf(op.Busy, "the payer or the payee has its share of a public channel in flight")

// ErrAbsent refuses an Offer whose payee has not come in time.
func ErrAbsent(channel ln.ShortID) *op.Error {
	return op.Errorf(op.PeerOffline, "the peer of channel %v is offline or does not answer", channel)
}

// Router is the switch as it is seen by whoever has held an Offer back.
type Router interface {
	// AddHTLC tries it again.
	AddHTLC(*Outgoing)
	// Resolved ends it.
	Resolved(offered *Outgoing, o Outcome)
}
