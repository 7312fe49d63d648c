package switchkit

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// A letter with a preimage takes money from one slot's books to another's. Both slots count it, so what an override
// takes from only one of them shows in their sums. See journal/one-shard-goes-back.md.

// Voucher goes with such a letter. The zero value is that of a node which does not count, or did not yet.
type Voucher struct {
	Counted bool `cbor:"1,keyasint,omitzero"`
	// Era is the latest override that the sender knew of, as in an op.Clearing.
	Era uint64 `cbor:"2,keyasint,omitzero"`
	// Worth is what the sender has paid or booked. It is zero in a repeat.
	Worth ln.Msat `cbor:"3,keyasint,omitzero"`
}

// walkLast ends a flat letter with it.
func (v *Voucher) walkLast(w *codec.Walker) {
	if v.Counted = w.More(v.Counted); v.Counted {
		codec.Number(w, &v.Era)
		codec.Number(w, &v.Worth)
	}
}

// Clearer keeps those counts.
type Clearer struct {
	shard *Shard
	era   uint64
	// received adds up the incoming HTLCs that have been settled and the payments of ours that have succeeded, since the start.
	received ln.Msat
}

func (c *Clearer) Counts() bool {
	return c.shard.Replicated && c.shard.Feed != nil
}

// Learn stores the date of an override, since the group that had it may lose that in another.
func (c *Clearer) Learn(era uint64) {
	if era > c.era && c.Counts() {
		c.era = era
		c.shard.Feed.ClearSums(op.Clearing{Since: era})
	}
}

// Repeat is the voucher for a preimage that the sender has not paid for, or has counted before.
func (c *Clearer) Repeat() Voucher {
	if !c.Counts() {
		return Voucher{}
	}
	c.Learn(c.shard.Box.LatestEra())
	return Voucher{Counted: true, Era: c.era}
}

// Remit counts money that leaves a slot.
func (c *Clearer) Remit(from slot.Slot, worth ln.Msat) Voucher {
	v := c.Repeat()
	if v.Counted {
		v.Worth = worth
		c.count(from, op.Clearing{Since: v.Era, Amount: -worth})
	}
	return v
}

// Fold counts an entry that is booked in the group's sums, and so will not move with its slot.
func (c *Clearer) Fold(from slot.Slot, entered ln.Msat) {
	if v := c.Remit(from, -entered); v.Counted {
		c.shard.Feed.ClearSums(op.Clearing{Since: v.Era, Amount: v.Worth})
	}
}

func (c *Clearer) count(at slot.Slot, sum op.Clearing) {
	if c.shard.Slots.Owns(at) {
		c.shard.Feed.Clear(at, sum)
	} else { // an offer that named no channel
		c.shard.Feed.ClearSums(sum)
	}
}

// Redeem has an outcome applied in a slot, and counts its voucher. After an override, a preimage may find its HTLC gone or
// a repeat may settle one, so it also counts what the slot has taken in beyond the voucher. id names any payment in parts.
func (c *Clearer) Redeem(v Voucher, at slot.Slot, id htlc.PaymentID, apply func()) {
	if !v.Counted {
		apply()
		return
	}
	c.Learn(max(v.Era, c.shard.Box.LatestEra()))
	c.count(at, op.Clearing{Since: v.Era, Amount: v.Worth})
	if c.era == 0 {
		apply()
		return
	}
	before := c.takenIn(id)
	apply()
	hour := c.shard.Date().Truncate(time.Hour)
	c.count(at, op.Clearing{Since: uint64(hour.UnixMilli()), Unmatched: true, Amount: c.takenIn(id) - before - v.Worth})
}

// Paid takes a payment of ours that has succeeded, with its fee.
func (c *Clearer) Paid(amount ln.Msat) { c.received += amount }

func (c *Clearer) takenIn(id htlc.PaymentID) ln.Msat {
	return c.received + c.shard.Unbooked(id) - c.shard.Feed.Entered()
}
