package channel

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// A channel keeps a receipt for each payment of an invoice, in case either end loses its state. If we do, the peer can
// hold back a close that the lost state has signed, pay us, and then publish it. If the peer does, it lacks the preimages.
// So a hub also keeps one for each forward that another hub has tagged.

// receipt is an incoming HTLC that we were paid for, and that has left the commitments.
type receipt struct {
	ID       uint64
	Preimage ln.Preimage
	Amount   ln.Msat
	Source   ln.SourceTag
	// Forwarded says that it has paid no invoice of ours. Such a one has a Source.
	Forwarded bool
}

func (r receipt) tagged() bool { return r.Source != ln.SourceTag{} }

// receiptList has those that left together.
type receiptList []receipt

func (l *receiptList) Walk(w *codec.Walker) {
	codec.List(w, (*[]receipt)(l), func(r *receipt, w *codec.Walker) {
		codec.Number(w, &r.ID)
		w.Array(r.Preimage[:])
		codec.Number(w, &r.Amount)
	})
	if !w.More(slices.ContainsFunc(*l, receipt.tagged)) {
		return
	}
	for i := range *l {
		w.Array((*l)[i].Source[:])
		w.Flags(&(*l)[i].Forwarded)
	}
}

// receiptBook is what the store has of one channel's past: its receipts, and where it stood at its earlier starts.
type receiptBook struct {
	store group.Store
	alias ln.ShortID
}

func receiptsOf(c *Channel) receiptBook { return receiptBook{c.env.Store, c.Alias} }

func (b receiptBook) keepFork(f *recovery.Fork) {
	b.store.Put(numberKey(keyspace.Forks, b.alias, f.Number), codec.Marshal(f))
}

// forks lists those from a commitment number on.
func (b receiptBook) forks(since uint64) iter.Seq[*recovery.Fork] {
	return func(yield func(*recovery.Fork) bool) {
		b.store.Scan(aliasKey(keyspace.Forks, b.alias), numberKey(keyspace.Forks, b.alias, since), func(_, value []byte) bool {
			return yield(codec.Stored[recovery.Fork](value))
		})
	}
}

func (c *Channel) keepReceipts(removed []*commitments.HTLC) {
	list := c.env.receipts[:0]
	for _, h := range removed {
		if o := h.Outcome(); h.Incoming && o.Preimage != nil && (o.Invoiced || h.Source != ln.SourceTag{}) {
			list = append(list, receipt{ID: h.ID, Preimage: *o.Preimage, Amount: h.Amount, Source: h.Source, Forwarded: !o.Invoiced})
		}
	}
	if len(list) > 0 {
		key := binary.BigEndian.AppendUint64(c.prefix(keyspace.Receipts), c.commits.AckedNumber())
		c.env.receipts = list
		c.env.Store.Create(key, c.env.record.Flatten(&c.env.receipts))
	}
}

// ReceiptLife is how many blocks receipts outlast their funding. A payee cannot know when its payer's HTLC expires, so this is
// the furthest expiry that a hub accepts, and a claim window.
const ReceiptLife = htlc.MaxExpiry + bolt3.ClaimWindow

// owesReceipts reports whether a restored hub may still need those of a channel that closed at a height.
func (c *Channel) owesReceipts(closedAt int32) bool {
	peerIsWallet := c.env.Coordinator && c.Settles
	return !peerIsWallet && c.env.Height < closedAt+ReceiptLife && receiptsOf(c).hasBelow(allHistory)
}

func (b receiptBook) hasBelow(number uint64) (has bool) {
	b.store.Scan(aliasKey(keyspace.Receipts, b.alias), nil, func(key, _ []byte) bool {
		has = bytes.Compare(key, numberKey(keyspace.Receipts, b.alias, number)) < 0
		return false
	})
	return has
}

// since leaves out the HTLCs from before the fork's, which the lost state may have collected too.
func (b receiptBook) since(f *recovery.Fork) iter.Seq[receipt] {
	return func(yield func(receipt) bool) {
		if f == nil {
			return
		}
		b.store.Scan(aliasKey(keyspace.Receipts, b.alias), numberKey(keyspace.Receipts, b.alias, f.Number), func(_, value []byte) bool {
			return !slices.ContainsFunc(*codec.Stored[receiptList](value), func(r receipt) bool { return r.ID >= f.HTLC && !yield(r) })
		})
	}
}

// invoicedSince is since without the forwards.
func (b receiptBook) invoicedSince(f *recovery.Fork) iter.Seq[receipt] {
	return func(yield func(receipt) bool) {
		b.since(f)(func(r receipt) bool { return r.Forwarded || yield(r) })
	}
}

// page returns whole rows from a commitment number on, and the number of the next row, or zero if there is none.
func (b receiptBook) page(from uint64, most int) (page []receipt, next uint64) {
	prefix := aliasKey(keyspace.Receipts, b.alias)
	b.store.Scan(prefix, numberKey(keyspace.Receipts, b.alias, from), func(key, value []byte) bool {
		row := *codec.Stored[receiptList](value)
		if len(page) > 0 && len(page)+len(row) > most {
			next = binary.BigEndian.Uint64(key[len(prefix):])
			return false
		}
		page = append(page, row...)
		return true
	})
	return page, next
}

func (b receiptBook) sumSince(f *recovery.Fork) (sum ln.Msat) {
	for r := range b.invoicedSince(f) {
		sum += r.Amount
	}
	return sum
}

// reverseUnbacked tells the invoices, once the close is final.
func (r *resolver) reverseUnbacked() {
	c := r.c
	for i := range r.Shortfalls {
		u := &r.Shortfalls[i].Unbacked
		if *u == (recovery.Unbacked{}) {
			continue
		}
		for paid := range receiptsOf(c).invoicedSince(u.Perhaps) {
			if paid.ID < u.Surely.HTLC {
				c.raise(&events.Untold{Channel: c.Alias, ID: paid.ID, Hash: paid.Preimage.Hash()})
			}
		}
		for paid := range receiptsOf(c).invoicedSince(u.Surely) {
			c.raise(&events.Reversed{Hash: paid.Preimage.Hash(), Amount: paid.Amount})
		}
		*u, c.Doubts.Started, c.Doubts.Copied = recovery.Unbacked{}, nil, nil
	}
}

// doubtUnfunded tells the invoices that were paid over a funding which was never mined. They are not known to be
// lost, since an honest opener repays the balance by a new channel, whose push names none of them.
func (r *resolver) doubtUnfunded() {
	c := r.c
	if c.Opener {
		return
	}
	for paid := range receiptsOf(c).invoicedSince(&recovery.Fork{}) {
		c.raise(&events.Untold{Channel: c.Alias, ID: paid.ID, Hash: paid.Preimage.Hash()})
	}
	for _, h := range c.commits.HTLCs() {
		if o := h.Outcome(); h.Incoming && o != nil && o.Invoiced {
			c.raise(&events.Untold{Channel: c.Alias, ID: h.ID, Hash: h.Hash})
		}
	}
}
