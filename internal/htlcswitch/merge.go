package htlcswitch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
)

// This file joins the rows that concern all of a shard's slots, when two shards become one.

func init() {
	keyspace.DeclareMerger(keyspace.Review, keyspace.MergerOf((*review).merge))
	keyspace.DeclareMerger(keyspace.LastCopy, keyspace.MergerOf((*lastCopy).merge))
	keyspace.DeclareMerger(keyspace.LastOverride, keyspace.MergerOf((*lastOverride).merge))
	keyspace.DeclareMerger(keyspace.Orphans, keyspace.MergerOf((*orphanage).merge))
	keyspace.DeclareMerger(keyspace.LostForwards, keyspace.MergerOf((*lostForward).merge))
}

// merge takes only two that give their channels the same epoch.
func (r *review) merge(other *review) error {
	switch {
	case r.Rollback == 0 && !r.FromSeed, r.Rollback != other.Rollback, r.FromSeed != other.FromSeed:
		return keyspace.ErrOtherHistory
	case r.Table != 0 || other.Table != 0:
		return fmt.Errorf("%w: one is going through its payments after a restore", keyspace.ErrNotNow)
	}
	newest := slices.MaxFunc([]time.Time{r.until(), other.until()}, time.Time.Compare)
	halted := slices.MaxFunc([]time.Time{r.Halted, other.Halted}, time.Time.Compare)
	if other.restoredBy().After(r.restoredBy()) {
		*r = *other
	}
	r.Newest, r.Halted = newest, halted
	return nil
}

func (c *lastCopy) merge(other *lastCopy) error {
	c.FirstExpiry = group.Sooner(c.FirstExpiry, other.FirstExpiry)
	return nil
}

func (o *lastOverride) merge(other *lastOverride) error {
	if other.At.After(o.At) {
		o.At = other.At
	}
	return nil
}

func (o *orphanage) merge(other *orphanage) error {
	if o.busy() || other.busy() {
		return fmt.Errorf("%w: one is going through its payments after an override", keyspace.ErrNotNow)
	}
	o.Orphans, o.Watched = keyspace.Union(o.Orphans, other.Orphans), keyspace.Union(o.Watched, other.Watched)
	return nil
}

func (o *orphanage) busy() bool { return o.Seeking || len(o.Repetition.To) > 0 || len(o.Awaited) > 0 }

// merge keeps what the owner of the hash has decided.
func (f *lostForward) merge(other *lostForward) error {
	if f.Nonce == 0 && (f.Known || other.Known || f.Amount != other.Amount) {
		return errors.New("the shards have different records of the forwards that an earlier release lost")
	}
	f.Payer, f.Former, f.Collected = cmp.Or(f.Payer, other.Payer), cmp.Or(f.Former, other.Former), cmp.Or(f.Collected, other.Collected)
	if other.Postings > f.Postings {
		f.Booked, f.Postings = other.Booked, other.Postings
	}
	return nil
}
