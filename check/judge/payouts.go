package judge

import (
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// payoutsPerSettlement is the most that one channel has, from docs/splicing.md.
const payoutsPerSettlement = 16

// checkPayouts checks that splice-outs queue up on a channel, and that a cancel touches only the one that it names.
// Each is also judged as any splice is.
func (j *judge) checkPayouts() {
	cancels := calling(j.Calls, "CancelSplice")
	for _, c := range cancels {
		key := c.Request.(*pb.CancelSpliceRequest).SpliceKey
		if key != "" && c.OK() && splicesIn(c)[0].IdempotencyKey != key {
			j.breach(Payouts, "%v was to cancel %s, and answers {%v}", c, key, c.Response)
		}
	}
	for _, c := range calling(j.Calls, "SpliceOut") {
		if strings.HasPrefix(c.Op, record.Payout) && c.Refused() {
			j.breach(Payouts, "%s was not queued: %v", c.Op, c)
		}
	}
	for node := range sorted(j.Nodes) {
		sharing := map[string]int{}
		for _, s := range final[*pb.ListSplicesResponse](j, node).GetSplices() {
			switch {
			case !strings.HasPrefix(s.IdempotencyKey, record.Payout):
			case s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED:
				sharing[s.Txid]++
			case s.Status != pb.SpliceStatus_SPLICE_STATUS_CANCELLED ||
				!slices.ContainsFunc(cancels, func(c *record.Call) bool { return c.Node == node && mayHaveCancelled(c, s.IdempotencyKey) }):
				j.breach(Payouts, "nobody cancelled the payout {%v} of %s", s, node)
			}
		}
		for tx, count := range sorted(sharing) {
			if count > 1 {
				j.Seen["payouts that shared a settlement"] += count
			}
			if count > payoutsPerSettlement {
				j.breach(Payouts, "transaction %s has %d payouts of %s", tx, count, node)
			}
		}
	}
}

func mayHaveCancelled(c *record.Call, key string) bool {
	if c.OK() {
		return splicesIn(c)[0].IdempotencyKey == key
	}
	named := c.Request.(*pb.CancelSpliceRequest).SpliceKey
	return c.MayHaveActed() && (named == "" || named == key)
}
