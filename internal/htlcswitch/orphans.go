package htlcswitch

import (
	"slices"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/op"
)

// An override takes back one group, which may lose a payment's offer or its result while the other shard has
// dropped the letter. Nothing would then end that payment, so those that were pending get a deadline.

// orphanAfter is how many blocks past its expiry such a payment waits for its result.
const orphanAfter = 144

var errOrphaned = op.Errorf(op.OutcomeUnknown, "the hub lost records while this payment was in flight, and it is long overdue")

// orphanage is stored under keyspace.Orphans.
type orphanage struct {
	// Seeking says that the payments' rows have been read only up to After.
	Seeking bool     `cbor:"1,keyasint"`
	After   []byte   `cbor:"2,keyasint"`
	Orphans []orphan `cbor:"3,keyasint"`
	// Repetition is the carrier's work after an override.
	Repetition repetition `cbor:"4,keyasint,omitzero"`
	// Awaited has the HTLCs whose forwards lostOffers has yet to repeat, and Watched those whose outgoing channel is unknown.
	Awaited []awaited `cbor:"5,keyasint,omitzero"`
	Watched []htlcID  `cbor:"6,keyasint,omitzero"`
}

type orphan struct {
	Attempt attemptID `cbor:"1,keyasint"`
	Until   int64     `cbor:"2,keyasint"`
}

// Overridden says that this shard's group has begun a new era.
func (sw *Switch) Overridden() {
	sw.tellAll(&overridden{Slots: sw.cfg.Slots.Mine(), Asks: format.Active() >= 8})
}

// MayBeRestored says that this shard or another may have lost records, once the channels can take offers.
func (sw *Switch) MayBeRestored() { sw.payer.Doubt() }

func (sw *Switch) beginSeeking() {
	if sw.cfg.Feed != nil {
		o := &sw.orphanage
		o.Seeking, o.After, o.Orphans = true, nil, nil
		sw.saveOrphans()
	}
}

func (sw *Switch) saveOrphans() { sw.env.Put([]byte(keyspace.Orphans), codec.Marshal(&sw.orphanage)) }

// seekOrphans takes one batch.
func (sw *Switch) seekOrphans() {
	o := &sw.orphanage
	if !o.Seeking {
		return
	}
	page := sw.cfg.Feed.Rows(&op.ListRows{Table: op.PaymentTable, After: o.After, Limit: feed.PruneBatch, Filter: op.Filter{Status: string(op.PaymentPending)}})
	for _, row := range page.Rows {
		hash := codec.Stored[op.Payment](row.Value).Hash
		if p := load[payment](sw.env, hashKey(keyspace.Payments, hash)); p != nil && p.Flight != nil {
			o.Orphans = append(o.Orphans, orphan{p.attempt(), int64(p.Flight.FinalExpiry) + orphanAfter})
		}
	}
	if o.Seeking = page.More; o.Seeking {
		o.After = page.Last()
	}
	sw.saveOrphans()
}

// giveUpOrphans makes them unknown. A result that comes after all still counts.
func (sw *Switch) giveUpOrphans(height int32) {
	all := sw.orphanage.Orphans
	sw.orphanage.Orphans = slices.DeleteFunc(all, func(o orphan) bool {
		if int64(height) < o.Until {
			return false
		}
		if p := load[payment](sw.env, hashKey(keyspace.Payments, o.Attempt.Hash)); p != nil && p.Flight != nil && p.attempt() == o.Attempt {
			p.Failure, p.Orphaned = errOrphaned, p.Flight
			sw.finish(p, op.PaymentUnknown)
		}
		return true
	})
	if len(sw.orphanage.Orphans) < len(all) {
		sw.saveOrphans()
	}
}

// orphanFailed takes the late failure of a flight that was given up. No other route is tried: the payee may have been paid otherwise by now.
func (sw *Switch) orphanFailed(p payment, a attemptID, o htlc.Outcome) bool {
	p.Flight, p.Orphaned = p.Orphaned, nil
	if p.Status != op.PaymentUnknown || p.Flight == nil || p.attempt() != a {
		return false
	}
	if p.Failure = o.Local; o.Local == nil {
		p.Failure = p.explain(sw.routes(p.Flight.Request)[a.Route], o).Err
	}
	sw.tryRoutes(&p, nil)
	return true
}
