package op

import (
	"cmp"

	"harborlane.example/spliced/internal/ln"
)

// GetTotals asks one shard for the Totals of its channels.
type GetTotals struct{}

// Totals adds up channels.
type Totals struct {
	// Local is our share of the open channels. Spendable is the part of it that payments can use.
	Local, Spendable, Receivable ln.Msat
	// Unconfirmed is the part of Local that a peer could take back, by never funding its channel.
	Unconfirmed ln.Msat `cbor:",omitzero"`
	// InFlight is held by unfinished payments, in either direction.
	InFlight ln.Msat
	// PendingIn and PendingOut are what splices will add to and take from Local when they lock.
	PendingIn, PendingOut ln.Sat
	// QueuedIn and QueuedOut are the same for requests that have no candidate yet.
	QueuedIn, QueuedOut ln.Sat
	// Opening and Closing are our share of the channels that are not yet, or no longer, open.
	Opening, Closing ln.Msat
	Doubts           Doubts
	// Stale says why they may not be current.
	Stale string `cbor:",omitzero"`
}

// Count adds one channel.
func (t *Totals) Count(c *Channel) {
	if c.Unproven {
		return
	}
	//exhaustive:enforce
	switch c.Status {
	case ChannelOpening:
		t.Opening += c.Local
	case ChannelOpen:
		t.Local += c.Local
		if c.Unconfirmed && !c.Opener {
			t.Unconfirmed += c.Local
		}
		t.Spendable += c.Spendable
		t.Receivable += c.Receivable
		t.PendingIn += max(c.Pending, 0)
		t.PendingOut += max(-c.Pending, 0)
		t.QueuedIn += max(c.Queued, 0)
		t.QueuedOut += max(-c.Queued, 0)
	case ChannelClosing, ChannelForceClosing:
		t.Closing += c.Recovering.Msat()
		return
	case ChannelClosed:
		return
	}
	t.InFlight += c.InFlight
}

// Add adds the totals of other channels.
func (t *Totals) Add(o *Totals) {
	t.Local += o.Local
	t.Unconfirmed += o.Unconfirmed
	t.Spendable += o.Spendable
	t.Receivable += o.Receivable
	t.InFlight += o.InFlight
	t.PendingIn += o.PendingIn
	t.PendingOut += o.PendingOut
	t.QueuedIn += o.QueuedIn
	t.QueuedOut += o.QueuedOut
	t.Opening += o.Opening
	t.Closing += o.Closing
	t.Doubts |= o.Doubts
	t.Stale = cmp.Or(t.Stale, o.Stale)
}
