package losthtlcs

import (
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// An override takes back one group, which may lose a payment's offer or its result while the other shard has
// dropped the letter. Nothing would then end that payment, so those that were pending get a deadline.

// orphanAfter is how many blocks past its expiry such a payment waits for its result.
const orphanAfter = 144

// orphanage is stored under keyspace.Orphans.
type orphanage struct {
	// Seeking says that the payments' rows have been read only up to After.
	Seeking bool     `cbor:"1,keyasint"`
	After   []byte   `cbor:"2,keyasint"`
	Orphans []orphan `cbor:"3,keyasint"`
	// Repetition is the carrier's work after an override.
	Repetition repetition `cbor:"4,keyasint,omitzero"`
	// Awaited has the HTLCs whose forwards lostOffers has yet to repeat, and Watched those whose outgoing channel is unknown.
	Awaited []awaited              `cbor:"5,keyasint,omitzero"`
	Watched []switchkit.IncomingID `cbor:"6,keyasint,omitzero"`
}

func (o *orphanage) isEmpty() bool {
	return !o.Seeking && len(o.Orphans) == 0 && len(o.Awaited) == 0 && len(o.Watched) == 0 && len(o.Repetition.To) == 0
}

type orphan struct {
	Attempt switchkit.AttemptID `cbor:"1,keyasint"`
	Until   int64               `cbor:"2,keyasint"`
}

// Overridden says that this shard's group has begun a new era.
func (rec *Recovery) Overridden() {
	rec.shard.TellAll(&overridden{Slots: rec.shard.Slots.Mine(), Asks: true})
}

// MayBeRestored says that this shard or another may have lost records, once the channels can take offers.
func (rec *Recovery) MayBeRestored() { rec.payer.Doubt() }

func (rec *Recovery) beginSeeking() {
	if rec.shard.Feed != nil {
		o := &rec.orphanage
		o.Seeking, o.After, o.Orphans = true, nil, nil
		rec.saveOrphans()
	}
}

func (rec *Recovery) saveOrphans() {
	rec.env.Put([]byte(keyspace.Orphans), codec.Marshal(&rec.orphanage))
}

// seekOrphans takes one batch.
func (rec *Recovery) seekOrphans() {
	o := &rec.orphanage
	if !o.Seeking {
		return
	}
	page := rec.shard.Feed.Rows(&op.ListRows{Table: op.PaymentTable, After: o.After, Limit: feed.PruneBatch, Filter: op.Filter{Status: string(op.PaymentPending)}})
	for _, row := range page.Rows {
		hash := codec.Stored[op.Payment](row.Value).Hash
		if attempt, expiry, ok := rec.host.InFlight(hash); ok {
			o.Orphans = append(o.Orphans, orphan{attempt, int64(expiry) + orphanAfter})
		}
	}
	if o.Seeking = page.More; o.Seeking {
		o.After = page.Last()
	}
	rec.saveOrphans()
}

// GiveUpOrphans makes unknown those that are overdue at a block.
func (rec *Recovery) GiveUpOrphans(height int32) {
	all := rec.orphanage.Orphans
	rec.orphanage.Orphans = slices.DeleteFunc(all, func(o orphan) bool {
		if int64(height) < o.Until {
			return false
		}
		rec.host.GiveUp(o.Attempt)
		return true
	})
	if len(rec.orphanage.Orphans) < len(all) {
		rec.saveOrphans()
	}
}
