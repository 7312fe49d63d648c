package htlcswitch

import (
	"bytes"
	"encoding/binary"
	"math"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/feed"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/payer"
)

// This file is what the shard of a part's channel does for the shard of its payment.

type (
	// partResult goes to the shard of the payment.
	partResult struct {
		Origin  []byte
		Outcome htlc.Outcome
		// Channel is the one that it went by. It is zero in a repeat.
		Channel ln.ShortID
		Voucher voucher
	}
	// partInquiry goes to every shard, and partReply answers it.
	partInquiry payer.Inquiry
	partReply   payer.Inquiry
)

func (*partResult) betweenSwitches()  {}
func (*partInquiry) betweenSwitches() {}
func (*partReply) betweenSwitches()   {}

func (r *partResult) Walk(w *codec.Walker) {
	codec.Bytes(w, &r.Origin)
	r.Outcome.Walk(w)
	if w.More(r.Channel != 0 || r.Voucher.Counted) {
		codec.Number(w, &r.Channel)
	}
	r.Voucher.walkLast(w)
}

func init() {
	codec.Register(codec.Messages{370: &partResult{}, 371: &partInquiry{}, 372: &partReply{}})
	keyspace.Declare(keyspace.PaidParts, keyspace.Bytes("a preimage"))
}

// carrier reports on the parts that this shard's channels carry.
type carrier struct {
	sw *Switch
	// inquiries wait until the channels have reported all that this Step has ended.
	inquiries []payer.Inquiry
	// pruning says that the preimages of expired payments may be left.
	pruning bool
	// repeating says that repeat can take another batch at once.
	repeating bool
	// firstHorizon is no later than that of any stored preimage. It spares most blocks a scan, which would have
	// the store index and sort all that payments have written since the last checkpoint.
	firstHorizon uint32
}

func (sw *Switch) shardOfPayment(id htlc.PaymentID) group.Index {
	if !id.IsRelay() {
		return sw.shardOf(id.Hash[:])
	}
	to, _ := sw.shardOfAlias(id.Channel)
	return to
}

func paidPartsAt(horizon uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte(keyspace.PaidParts), horizon)
}

func (c *carrier) ended(origin []byte, channel ln.ShortID, o htlc.Outcome) {
	sw, part, r := c.sw, htlc.ReadPart(origin), &partResult{Origin: origin, Outcome: o, Channel: channel}
	if o.Preimage != nil {
		c.keep(origin, o.Preimage)
		r.Voucher = sw.clearer.remit(sw.slotOf(channel), part.Amount)
	}
	sw.deliver(sw.shardOfPayment(part.Of), r)
}

// keep stores a preimage until its payment expires, since an override may take back the payment's shard.
func (c *carrier) keep(origin []byte, preimage *ln.Preimage) {
	sw, part := c.sw, htlc.ReadPart(origin)
	if sw.shardOfPayment(part.Of) != sw.env.Self() {
		sw.env.Put(append(paidPartsAt(part.Horizon), origin...), preimage[:])
		c.firstHorizon = min(c.firstHorizon, part.Horizon)
	}
}

func (c *carrier) tick() {
	inquiries := c.inquiries
	c.inquiries = nil
	for _, q := range inquiries {
		c.answer(q)
	}
	c.repeat()
	if c.pruning {
		c.prune()
	}
}

func (c *carrier) behind() bool { return len(c.inquiries) > 0 || c.pruning || c.repeating }

// repeatFor sends again the preimages that are kept for a payment, and counts them.
func (c *carrier) repeatFor(id htlc.PaymentID, horizon uint32) int {
	var results []*partResult
	c.sw.env.Scan(append(paidPartsAt(horizon), id.Prefix()...), nil, func(key, value []byte) bool {
		results = append(results, c.storedResult(key, value))
		return true
	})
	for _, r := range results {
		c.sw.deliver(c.sw.shardOfPayment(id), r)
	}
	return len(results)
}

func (c *carrier) answer(q payer.Inquiry) {
	sw, to := c.sw, c.sw.shardOfPayment(q.Payment)
	c.repeatFor(q.Payment, q.Horizon)
	q.Slots = q.Slots.Intersect(sw.cfg.Slots.Mine())
	q.Carried = sw.channels.CarriesPartOf(q.Payment)
	sw.deliver(to, (*partReply)(&q))
}

// prune takes one batch.
func (c *carrier) prune() {
	env, end := c.sw.env, paidPartsAt(uint32(max(0, c.sw.channels.Height())))
	var keys [][]byte
	c.firstHorizon = math.MaxUint32
	env.Scan([]byte(keyspace.PaidParts), nil, func(key, _ []byte) bool {
		c.firstHorizon = binary.BigEndian.Uint32(key[len(keyspace.PaidParts):])
		expired := bytes.Compare(key, end) < 0
		if expired {
			keys = append(keys, bytes.Clone(key))
		}
		return expired && len(keys) < feed.PruneBatch
	})
	for _, key := range keys {
		env.Delete(key)
	}
	c.pruning = len(keys) == feed.PruneBatch
}
