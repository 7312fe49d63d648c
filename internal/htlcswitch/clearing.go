package htlcswitch

import (
	"time"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/slot"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// A letter with a preimage takes money from one slot's books to another's. Both slots count it, so what an override
// takes from only one of them shows in their sums. See journal/one-shard-goes-back.md.

// voucher goes with such a letter. The zero value is that of a node which does not count, or did not yet.
type voucher struct {
	Counted bool `cbor:"1,keyasint,omitzero"`
	// Era is the latest override that the sender knew of, as in an op.Clearing.
	Era uint64 `cbor:"2,keyasint,omitzero"`
	// Worth is what the sender has paid or booked. It is zero in a repeat.
	Worth ln.Msat `cbor:"3,keyasint,omitzero"`
}

// walkLast ends a flat letter with it.
func (v *voucher) walkLast(w *codec.Walker) {
	if v.Counted = w.More(v.Counted); v.Counted {
		codec.Number(w, &v.Era)
		codec.Number(w, &v.Worth)
	}
}

// clearer keeps those counts.
type clearer struct {
	sw  *Switch
	era uint64
	// received adds up the incoming HTLCs that have been settled and the payments of ours that have succeeded, since the start.
	received ln.Msat
}

func (c *clearer) counts() bool {
	return c.sw.cfg.Replicated && c.sw.cfg.Feed != nil && format.Active() >= 8
}

// learn stores the date of an override, since the group that had it may lose that in another.
func (c *clearer) learn(era uint64) {
	if era > c.era && c.counts() {
		c.era = era
		c.sw.cfg.Feed.ClearSums(op.Clearing{Since: era})
	}
}

// repeat is the voucher for a preimage that the sender has not paid for, or has counted before.
func (c *clearer) repeat() voucher {
	if !c.counts() {
		return voucher{}
	}
	c.learn(c.sw.box.LatestEra())
	return voucher{Counted: true, Era: c.era}
}

// remit counts money that leaves a slot.
func (c *clearer) remit(from slot.Slot, worth ln.Msat) voucher {
	v := c.repeat()
	if v.Counted {
		v.Worth = worth
		c.count(from, op.Clearing{Since: v.Era, Amount: -worth})
	}
	return v
}

// fold counts an entry that is booked in the group's sums, and so will not move with its slot.
func (c *clearer) fold(from slot.Slot, entered ln.Msat) {
	if v := c.remit(from, -entered); v.Counted {
		c.sw.cfg.Feed.ClearSums(op.Clearing{Since: v.Era, Amount: v.Worth})
	}
}

func (c *clearer) count(at slot.Slot, sum op.Clearing) {
	if c.sw.cfg.Slots.Owns(at) {
		c.sw.cfg.Feed.Clear(at, sum)
	} else { // an offer that named no channel
		c.sw.cfg.Feed.ClearSums(sum)
	}
}

// redeem has an outcome applied in a slot, and counts its voucher. After an override, a preimage may find its HTLC gone or
// a repeat may settle one, so it also counts what the slot has taken in beyond the voucher. id names any payment in parts.
func (c *clearer) redeem(v voucher, at slot.Slot, id htlc.PaymentID, apply func()) {
	if !v.Counted {
		apply()
		return
	}
	c.learn(max(v.Era, c.sw.box.LatestEra()))
	c.count(at, op.Clearing{Since: v.Era, Amount: v.Worth})
	if c.era == 0 {
		apply()
		return
	}
	before := c.takenIn(id)
	apply()
	hour := c.sw.env.Now().Truncate(time.Hour)
	c.count(at, op.Clearing{Since: uint64(hour.UnixMilli()), Unmatched: true, Amount: c.takenIn(id) - before - v.Worth})
}

func (c *clearer) takenIn(id htlc.PaymentID) ln.Msat {
	return c.received + c.sw.payer.UnbookedOf(id) - c.sw.cfg.Feed.Entered()
}

// resolve is the only way in which the Switch answers an incoming HTLC.
func (sw *Switch) resolve(channel ln.ShortID, id uint64, o htlc.Outcome) (untold *htlc.Settled) {
	collected, untold := sw.channels.Resolve(channel, id, o)
	sw.clearer.received += collected
	return untold
}

func (sw *Switch) slotOf(channel ln.ShortID) slot.Slot {
	at, _ := sw.cfg.Slots.OfID(channel)
	return at
}
