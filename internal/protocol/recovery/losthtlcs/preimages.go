package losthtlcs

import (
	"bytes"
	"encoding/binary"
	"math"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// The shard of a part's channel keeps its preimage, and answers for it if the shard of its payment has lost records.

type (
	// partInquiry goes to every shard, and partReply answers it.
	partInquiry payer.Inquiry
	partReply   payer.Inquiry
)

// Inquire asks the shards what they know of a payment's parts. The Payer gets their replies.
func (rec *Recovery) Inquire(q payer.Inquiry) {
	for shard, part := range rec.shard.Slots.Divide((*partInquiry)(&q)) {
		rec.shard.Deliver(shard, part)
	}
}

// KeepPreimage takes that of a part which one of this shard's channels has carried.
func (rec *Recovery) KeepPreimage(origin []byte, preimage *ln.Preimage) {
	rec.carrier.keep(origin, preimage)
}

func (*partInquiry) toRecovery() {}
func (*partReply) toRecovery()   {}

// carrier reports on the parts that this shard's channels carry.
type carrier struct {
	rec *Recovery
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

func paidPartsAt(horizon uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte(keyspace.PaidParts), horizon)
}

// keep stores a preimage until its payment expires, since an override may take back the payment's shard.
func (c *carrier) keep(origin []byte, preimage *ln.Preimage) {
	if c.rec.shard.ShardOfPayment(htlc.ReadPart(origin).Of) != c.rec.env.Self() {
		c.store(origin, preimage)
	}
}

func (c *carrier) store(origin []byte, preimage *ln.Preimage) {
	horizon := htlc.ReadPart(origin).Horizon
	c.rec.env.Put(append(paidPartsAt(horizon), origin...), preimage[:])
	c.firstHorizon = min(c.firstHorizon, horizon)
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
	var results []*switchkit.PartResult
	c.rec.env.Scan(append(paidPartsAt(horizon), id.Prefix()...), nil, func(key, value []byte) bool {
		results = append(results, c.storedResult(key, value))
		return true
	})
	for _, r := range results {
		c.rec.shard.Deliver(c.rec.shard.ShardOfPayment(id), r)
	}
	return len(results)
}

func (c *carrier) answer(q payer.Inquiry) {
	rec, to := c.rec, c.rec.shard.ShardOfPayment(q.Payment)
	c.repeatFor(q.Payment, q.Horizon)
	q.Slots = q.Slots.Intersect(rec.shard.Slots.Mine())
	q.Carried = rec.channels.CarriesPartOf(q.Payment)
	rec.shard.Deliver(to, (*partReply)(&q))
}

// prune takes one batch.
func (c *carrier) prune() {
	env, end := c.rec.env, paidPartsAt(uint32(max(0, c.rec.shard.Height())))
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
