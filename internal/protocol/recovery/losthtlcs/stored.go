package losthtlcs

import (
	"cmp"
	"errors"
	"fmt"

	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.PaidParts, keyspace.Bytes("a preimage"))
	keyspace.Declare(keyspace.Orphans, new(orphanage))
	keyspace.Declare(keyspace.LostForwards, new(lostForward))
	keyspace.Declare(keyspace.StaleTimeouts, new(staleTimeout))
	keyspace.Declare(keyspace.LatePushes, new(LatePush))
	keyspace.Declare(keyspace.Collections, new(collection))
	// These rows concern all of a shard's slots, and are joined when two shards become one.
	keyspace.DeclareMerger(keyspace.Orphans, keyspace.MergerOf((*orphanage).merge))
	keyspace.DeclareMerger(keyspace.LostForwards, keyspace.MergerOf((*lostForward).merge))
	keyspace.DeclareMerger(keyspace.Collections, keyspace.MergerOf((*collection).merge))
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
