package payments

import (
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// blindedOrder is orderFor for a payment to blinded paths, which the Payer has from its start.
func (snd *Sender) blindedOrder(pay *op.Pay, age time.Duration) (*payer.Order, *op.Error) {
	height := snd.shard.Height()
	order := &payer.Order{To: recipient(pay, height), FeeLimit: feeLimit(pay), MaxExpiry: uint32(height) + switchkit.MaxExpiry, Age: age}
	// A path's delta has the payee's own in it, and its hops refuse an expiry much beyond their sum.
	order.To.FinalDelta, order.To.Expiry = 0, uint32(height)+blindedSlack(pay, snd.env.Now())
	var outlets []op.Outlet
	if !snd.shard.Hub || len(pay.Outlets) > 0 {
		outlets = snd.outlets(pay)
	}
	if refusal := snd.cfg.Payer.PlanBlinded(order, pay, outlets, !snd.shard.Hub); refusal != nil {
		return nil, refusal
	}
	if !snd.shard.Hub {
		order.Failure = errHubAway(pay, outlets, outlets)
	}
	return order, nil
}

// blindedSlack is ExpirySlack, but no more blocks than the invoice has time left for. A payee lets its paths last little longer than that.
func blindedSlack(pay *op.Pay, now time.Time) uint32 {
	if pay.PathsEnd == 0 {
		return ExpirySlack
	}
	return uint32(min(max(0, time.Unix(pay.PathsEnd, 0).Sub(now)/blockInterval), ExpirySlack))
}

const blockInterval = 10 * time.Minute
