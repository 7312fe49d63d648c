package op

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
)

// GetTotals asks one shard for the Totals of its channels.
type GetTotals struct{}

// Totals adds up channels.
type Totals struct {
	// Local is our share of the open channels. Spendable is the part of it that payments can use.
	Local      ln.Msat `cbor:"1,keyasint"`
	Spendable  ln.Msat `cbor:"2,keyasint"`
	Receivable ln.Msat `cbor:"3,keyasint"`
	// Unconfirmed is the part of Local that a peer could take back, by never funding its channel.
	Unconfirmed ln.Msat `cbor:"4,keyasint,omitzero"`
	// InFlight is held by unfinished payments, in either direction.
	InFlight ln.Msat `cbor:"5,keyasint"`
	// PendingIn and PendingOut are what splices will add to and take from Local when they lock.
	PendingIn  ln.Sat `cbor:"6,keyasint"`
	PendingOut ln.Sat `cbor:"7,keyasint"`
	// Unshown has the channels'.
	Unshown []Unshown `cbor:"44,keyasint,omitzero"`
	// QueuedIn and QueuedOut are the same for requests that have no candidate yet.
	QueuedIn  ln.Sat `cbor:"8,keyasint"`
	QueuedOut ln.Sat `cbor:"9,keyasint"`
	// Opening and Closing are our share of the channels that are not yet, or no longer, open.
	Opening ln.Msat `cbor:"10,keyasint"`
	Closing ln.Msat `cbor:"11,keyasint"`
	Doubts  Doubts  `cbor:"12,keyasint"`
	// Stale says why they may not be current.
	Stale string `cbor:"13,keyasint,omitzero"`
	// A payment has one part, so it can be no larger than what one channel can send or receive.
	LargestSpendable  ln.Msat `cbor:"14,keyasint,omitzero"`
	LargestReceivable ln.Msat `cbor:"15,keyasint,omitzero"`
	// Cut is one shard's, and Add leaves it out.
	Cut Cut `cbor:"45,keyasint,omitzero"`
}

// Cut says when a phone's wallet or shard was read: at which block, and after how many letters to and from the other.
// Money moves between the two only by those, so readings with equal cuts count it once.
type Cut struct {
	Height    int32  `cbor:"1,keyasint"`
	ToShard   uint64 `cbor:"2,keyasint"`
	ToControl uint64 `cbor:"3,keyasint"`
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
		if c.Unshown != nil {
			t.Unshown = append(t.Unshown, *c.Unshown)
		}
	case ChannelOpen:
		t.Local += c.Local
		if c.Unconfirmed && !c.Opener {
			t.Unconfirmed += c.Local
		}
		t.Spendable += c.Spendable
		t.Receivable += c.Receivable
		t.LargestSpendable = max(t.LargestSpendable, c.Spendable)
		t.LargestReceivable = max(t.LargestReceivable, c.Receivable)
		t.PendingIn += c.PendingPush + max(c.Pending-c.PendingPush, 0)
		t.PendingOut += max(c.PendingPush-c.Pending, 0)
		if c.Unshown != nil {
			t.Unshown = append(t.Unshown, *c.Unshown)
		}
		t.QueuedIn += c.QueuedIn
		t.QueuedOut += c.QueuedIn - c.Queued
	case ChannelClosing, ChannelForceClosing:
		t.Closing += c.Recovering.Msat() + c.Local - c.Local.Sat().Msat() // The books drop the fraction of a satoshi when the close ends.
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
	t.LargestSpendable = max(t.LargestSpendable, o.LargestSpendable)
	t.LargestReceivable = max(t.LargestReceivable, o.LargestReceivable)
	t.InFlight += o.InFlight
	t.PendingIn += o.PendingIn
	t.PendingOut += o.PendingOut
	t.Unshown = append(t.Unshown, o.Unshown...)
	t.QueuedIn += o.QueuedIn
	t.QueuedOut += o.QueuedOut
	t.Opening += o.Opening
	t.Closing += o.Closing
	t.Doubts |= o.Doubts
	t.Stale = cmp.Or(t.Stale, o.Stale)
}

// With is all that the node owns. A splice that has a candidate counts as done, as it does in the wallet's sums.
func (t *Totals) With(w *Wallet) ln.Msat {
	return t.Local + t.Opening + t.Closing + (t.PendingIn - t.PendingOut + w.Spendable + w.Pending + w.Reserved + w.AnchorReserve).Msat()
}

// Unshown is a splice from or to the wallet whose transaction the wallet does not have, as a settlement's member never does.
type Unshown struct {
	Coins []wire.OutPoint `cbor:"1,keyasint"`
	// Change is what comes back of them, or what a splice-out pays the wallet.
	Change ln.Sat         `cbor:"2,keyasint"`
	TxID   chainhash.Hash `cbor:"3,keyasint"`
	// Share is set in place of the others for a funding of ours that is not mined. It is the channel's part of Opening.
	Share ln.Msat `cbor:"4,keyasint,omitzero"`
}

// Show has a wallet's sums count the splices as sent, and leaves out of Opening what the wallet has yet to send.
func (t *Totals) Show(w *Wallet) {
	for _, u := range t.Unshown {
		if w.Show(u); !slices.Contains(w.Sent, u.TxID) {
			t.Opening -= u.Share
		}
	}
}

// Show has the sums count such a splice as sent, unless the wallet has seen its coins go, or its output come.
func (w *Wallet) Show(u Unshown) {
	if slices.ContainsFunc(w.Coins, func(c Coin) bool { return c.OutPoint.Hash == u.TxID }) {
		return
	}
	var sum ln.Sat
	for _, at := range u.Coins {
		i := slices.IndexFunc(w.Coins, func(c Coin) bool { return c.OutPoint == at && c.ReservedBy != "" })
		if i < 0 {
			return
		}
		sum += w.Coins[i].Amount
	}
	w.Reserved, w.Pending = w.Reserved-sum, w.Pending+u.Change
}
