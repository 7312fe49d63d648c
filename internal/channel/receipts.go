package channel

import (
	"encoding/binary"
	"iter"
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
)

// A channel keeps a receipt for each payment of an invoice, in case either end loses its state. If we do, the peer can
// hold back a close that the lost state has signed, pay us, and then publish it. If the peer does, it lacks the preimages.

// receipt is an incoming HTLC that has paid an invoice, and left the commitments.
type receipt struct {
	ID       uint64
	Preimage ln.Preimage
	Amount   ln.Msat
}

// receiptList has those that left together.
type receiptList []receipt

func (l *receiptList) Walk(w *codec.Walker) {
	codec.List(w, (*[]receipt)(l), func(r *receipt, w *codec.Walker) {
		codec.Number(w, &r.ID)
		w.Array(r.Preimage[:])
		codec.Number(w, &r.Amount)
	})
}

// fork is where a channel stood when it was loaded or woken. A lost state may have gone on from there.
type fork struct {
	// Number is that of the peer's commitment, and HTLC the id of its next offer.
	Number uint64  `cbor:"1,keyasint"`
	HTLC   uint64  `cbor:"2,keyasint"`
	Ours   ln.Msat `cbor:"3,keyasint"`
	// spell is the Hearing's.
	spell int
}

// unbacked says which receipts a close lacks: those since Surely, and perhaps those since Perhaps. Either may be nil.
type unbacked struct {
	Surely  *fork `cbor:"1,keyasint"`
	Perhaps *fork `cbor:"2,keyasint"`
}

// noteFork follows the rewinding of a loaded channel. Once a cluster has gone back, its failovers count as starts too,
// so that a later loss that leaves no sign cannot reverse all that came between.
func (c *Channel) noteFork() {
	if !c.Guard.MayHaveForked() && c.Wariness.Started == nil || c.Stage >= onChain {
		return
	}
	c.moveStarted()
	if c.Guard.Restored() {
		c.Wariness.Copied = c.here()
	}
}

// noteWake counts a suspension as a start, since the process may have been resumed from a snapshot of its memory.
// It comes before each offer of the peer's, since a connection can outlast a short one.
func (c *Channel) noteWake() {
	if started := c.Wariness.Started; started != nil && started.spell != c.env.Hearing.spell {
		c.moveStarted()
	}
}

func (c *Channel) moveStarted() {
	last, here := c.Wariness.Started, c.here()
	if last != nil && last.HTLC == here.HTLC && last.Ours == here.Ours {
		last.spell = here.spell // which spares a write
		return
	}
	if last != nil {
		c.env.Store.Put(numberKey(keyspace.Forks, c.Alias, last.Number), codec.Marshal(last))
	}
	c.Wariness.Started = here
}

func (c *Channel) here() *fork {
	return &fork{Number: c.commits.AckedNumber(), HTLC: c.commits.NextIncoming(), Ours: c.commits.Paid().Ours, spell: c.env.Hearing.spell}
}

func (c *Channel) keepReceipts(removed []*commitments.HTLC) {
	var list receiptList
	for _, h := range removed {
		if h.Incoming && h.Outcome().Invoiced {
			list = append(list, receipt{ID: h.ID, Preimage: *h.Outcome().Preimage, Amount: h.Amount})
		}
	}
	if len(list) > 0 {
		key := binary.BigEndian.AppendUint64(c.prefix(keyspace.Receipts), c.commits.AckedNumber())
		c.env.Store.Create(key, c.env.record.Flatten(&list))
	}
}

// receiptsSince leaves out the HTLCs from before the fork's, which the lost state may have collected too.
func (c *Channel) receiptsSince(f *fork) iter.Seq[receipt] {
	return func(yield func(receipt) bool) {
		if f == nil {
			return
		}
		c.env.Store.Scan(aliasKey(keyspace.Receipts, c.Alias), numberKey(keyspace.Receipts, c.Alias, f.Number), func(_, value []byte) bool {
			return !slices.ContainsFunc(*codec.Stored[receiptList](value), func(r receipt) bool { return r.ID >= f.HTLC && !yield(r) })
		})
	}
}

// unbackedBy takes a cooperative close that this state has not signed. It lacks what came since the last start. A sign of
// a copy may be that of a move, with the real restore later, so what came since then is only in doubt.
func (c *Channel) unbackedBy(tx *chain.Tx) unbacked {
	u, copied := unbacked{Surely: c.Wariness.Started}, c.Wariness.Copied
	if copied != nil && copied.Number >= c.Funding.Since && (c.paysOut(tx, copied.Ours) || !c.paysOut(tx, c.commits.Paid().Ours)) {
		u.Perhaps = copied
	}
	if start := c.startPaidBy(tx); start != nil && (u.Perhaps == nil || start.HTLC < u.Perhaps.HTLC) {
		u.Perhaps = start
	}
	return u
}

// startPaidBy returns the first of the earlier starts whose balance a cooperative close pays, unless the last start explains it.
// A snapshot may have been restored there. But a lost state may also have spent just what has come since.
func (c *Channel) startPaidBy(tx *chain.Tx) (start *fork) {
	if last := c.Wariness.Started; last == nil || c.paysOut(tx, last.Ours) {
		return nil
	}
	c.env.Store.Scan(aliasKey(keyspace.Forks, c.Alias), numberKey(keyspace.Forks, c.Alias, c.Funding.Since), func(_, value []byte) bool {
		if f := codec.Stored[fork](value); c.paysOut(tx, f.Ours) {
			start = f
		}
		return start == nil
	})
	return start
}

// paysOut reports whether a cooperative close has an output for that balance of ours. Only the lost state knew its address.
func (c *Channel) paysOut(tx *chain.Tx, balance ln.Msat) bool {
	least := balance.Sat()
	if c.Opener {
		least -= c.closingFee(tx)
	}
	for _, out := range tx.TxOut {
		if paid := ln.Sat(out.Value); least <= paid && paid <= min(least+1, balance.Sat()) {
			return true
		}
	}
	return false
}

func (c *Channel) receivedSince(f *fork) (sum ln.Msat) {
	for r := range c.receiptsSince(f) {
		sum += r.Amount
	}
	return sum
}

// reverseUnbacked tells the invoices, once the close is final.
func (c *Channel) reverseUnbacked() {
	for i := range c.Closing.Shortfalls {
		u := &c.Closing.Shortfalls[i].Unbacked
		if *u == (unbacked{}) {
			continue
		}
		for r := range c.receiptsSince(u.Perhaps) {
			if r.ID < u.Surely.HTLC {
				c.raise(&events.Untold{Channel: c.Alias, ID: r.ID, Hash: r.Preimage.Hash()})
			}
		}
		for r := range c.receiptsSince(u.Surely) {
			c.raise(&events.Reversed{Hash: r.Preimage.Hash(), Amount: r.Amount})
		}
		*u, c.Wariness.Started, c.Wariness.Copied = unbacked{}, nil, nil
	}
}
