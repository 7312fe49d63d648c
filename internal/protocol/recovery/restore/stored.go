package restore

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	codec.Register(codec.Messages{334: &Outdated{}})
	keyspace.Declare(keyspace.Review, new(review))
	keyspace.Declare(keyspace.LastCopy, new(lastCopy))
	// These rows concern all of a shard's slots, and are joined when two shards become one.
	keyspace.DeclareMerger(keyspace.Review, keyspace.MergerOf((*review).merge))
	keyspace.DeclareMerger(keyspace.LastCopy, keyspace.MergerOf((*lastCopy).merge))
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
	awaits := r.AwaitsRetries || other.AwaitsRetries
	if other.restoredBy().After(r.restoredBy()) {
		*r = *other
	}
	r.Newest, r.Halted, r.AwaitsRetries = newest, halted, awaits
	return nil
}

func (c *lastCopy) merge(other *lastCopy) error {
	c.FirstExpiry = group.Sooner(c.FirstExpiry, other.FirstExpiry)
	return nil
}
