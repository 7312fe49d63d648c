package losthtlcs

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// An override may take a shard back to before the incoming HTLC of a trampoline relay, whose parts other shards have paid. That shard
// cannot ask about a relay that it has never heard of. So the others repeat every preimage that they still keep for it, and
// it books the parts of those relays that it lacks.

// repetition is how far the stored preimages have been repeated.
type repetition struct {
	// To has the slots of the overridden shards, and is empty when there is nothing to do.
	To slot.Set `cbor:"1,keyasint,omitzero"`
	// From is the key to go on from.
	From []byte `cbor:"2,keyasint,omitzero"`
}

// repeatBacklog leaves most of a shard's mail to new payments.
const repeatBacklog = switchkit.MaxBacklog / 8

// beginRepeating starts from the first preimage, also for shards that have had some already.
func (c *carrier) beginRepeating(to slot.Set) {
	r := &c.rec.orphanage.Repetition
	*r = repetition{To: r.To.Union(to)}
	c.rec.saveOrphans()
}

// repeat takes one batch. If it has to wait for a shard's mail, the acknowledgement brings another Step.
func (c *carrier) repeat() {
	rec, r := c.rec, &c.rec.orphanage.Repetition
	c.repeating = false
	behind := func(to group.Index) bool {
		return rec.shard.Box.Backlog(to) >= repeatBacklog && len(rec.shard.Slots.Slots(to).Intersect(r.To)) > 0
	}
	if len(r.To) == 0 || slices.ContainsFunc(rec.shard.Slots.Owners(), behind) {
		return
	}
	var results []*switchkit.PartResult
	var next []byte
	rec.env.Scan([]byte(keyspace.PaidParts), r.From, func(key, value []byte) bool {
		if len(results) == feed.PruneBatch {
			next = bytes.Clone(key)
			return false
		}
		results = append(results, c.storedResult(key, value))
		return true
	})
	for _, result := range results {
		id := htlc.ReadPart(result.Origin).Of
		if at, _ := switchkit.SlotOfPayment(rec.shard.Slots, id); id.IsRelay() && r.To.Has(at) {
			rec.shard.Deliver(rec.shard.ShardOfPayment(id), result)
		}
	}
	r.From, c.repeating = next, next != nil
	if next == nil {
		r.To = nil
	}
	rec.saveOrphans()
}

// storedResult reads a record of keyspace.PaidParts.
func (c *carrier) storedResult(key, value []byte) *switchkit.PartResult {
	return &switchkit.PartResult{Origin: bytes.Clone(key[len(paidPartsAt(0)):]), Outcome: htlc.Outcome{Preimage: new(ln.Preimage(value))}, Voucher: c.rec.shard.Clearer.Repeat()}
}

// lostRelays books the paid parts of relays whose incoming HTLCs this shard has lost. Each is a loss, and the close that collects
// the incoming HTLC brings the gain. The parts are noted beside the relay's preimage, since they may be repeated.
type lostRelays Recovery

func (l *lostRelays) book(r *switchkit.PartResult) {
	part, preimage := htlc.ReadPart(r.Origin), r.Outcome.Preimage
	if preimage == nil || part.Amount == 0 || !part.Of.IsRelay() || !l.channels.Unseen(part.Of.Channel, part.Of.HTLC) {
		return
	}
	(*Recovery)(l).SettledUnseen(part.Of.Channel, part.Of.HTLC, *preimage)
	f := l.lost.findKnown(part.Of.Channel, preimage.Hash())
	if slices.ContainsFunc(f.Booked, func(origin []byte) bool {
		booked := htlc.ReadPart(origin)
		return bytes.Equal(origin, r.Origin) || booked.Of == part.Of && booked.Number == copyNumber && part.Number == copyNumber
	}) {
		return
	}
	f.Booked = append(f.Booked, bytes.Clone(r.Origin))
	l.post(f, part.Amount)
	if in := (switchkit.IncomingID{Channel: part.Of.Channel, ID: part.Of.HTLC}); part.Number == copyNumber && part.Amount.Sat() < onchain.DustLimit {
		// As with a payee's receipt, the close will give the payer the preimage that no claim can show it.
		(*Recovery)(l).keepLostForward(lostForward{
			Preimage: *preimage, Amount: part.Amount, Height: l.shard.Height(), Relayed: true, Payer: in, Known: true, Nonce: nonceOf(in),
			From: onchain.Source{Channel: in.Channel, HTLC: in.ID},
		})
	}
}

// bookDust treats the resolution of a forward as its second copy, if no close could collect that.
func (l *lostRelays) bookDust(r *switchkit.Resolution) {
	if amount := r.Amount + r.Fee; amount.Sat() < onchain.DustLimit && l.env.Overrides() > 0 {
		l.book(&switchkit.PartResult{Origin: copyOf(&htlc.Settled{Channel: r.HTLC.Channel, ID: r.HTLC.ID, Amount: amount}).Origin, Outcome: r.Outcome})
	}
}

// unbook is for an HTLC that is locked in after all. It is then booked in the usual way.
func (l *lostRelays) unbook(in *htlc.Incoming) {
	f := l.lost.findKnown(in.Channel, in.Hash)
	if f == nil {
		return
	}
	var sum ln.Msat
	f.Booked = slices.DeleteFunc(f.Booked, func(origin []byte) bool {
		part := htlc.ReadPart(origin)
		if part.Of.HTLC == in.ID {
			sum += part.Amount
		}
		return part.Of.HTLC == in.ID
	})
	if sum > 0 {
		l.shard.Clearer.Redeem(l.shard.Clearer.Repeat(), l.shard.SlotOf(in.Channel), htlc.PaymentID{}, func() { l.post(f, -sum) })
	}
}

// post enters a loss for a lostForward, and stores that.
func (l *lostRelays) post(f *lostForward, amount ln.Msat) {
	f.Postings++
	l.shard.Feed.Post(ledger.Lost(l.shard.Date(), f.Payer.Channel, f.Preimage.Hash(), amount))
	(*Recovery)(l).saveLostForward(f)
}
