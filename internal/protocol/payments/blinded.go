package payments

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// blindedOrder is orderFor for a payment to blinded paths, which the Payer has from its start.
func (snd *Sender) blindedOrder(pay *op.Pay, age time.Duration) (*payer.Order, *op.Error) {
	height := snd.shard.Height()
	order := &payer.Order{To: recipient(pay, height), FeeLimit: feeLimit(pay), MaxExpiry: uint32(height) + switchkit.MaxExpiry, Age: age}
	// A path's delta has the payee's own in it, and its hops refuse an expiry much beyond their sum.
	order.To.FinalDelta, order.To.Expiry = 0, uint32(height)+ExpirySlack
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

const blockInterval = 10 * time.Minute

// FitSlack has a payment to some paths add no more spare blocks than their invoice has time left for, since a payee lets them
// last little longer. It takes the rest of ExpirySlack off their deltas, because a trampoline refuses a nearer final expiry.
func FitSlack(paths []ln.PaymentPath, left time.Duration) []ln.PaymentPath {
	paths, excess := slices.Clone(paths), uint16(ExpirySlack-min(max(0, left/blockInterval), ExpirySlack))
	for i := range paths {
		paths[i].Policy.ExpiryDelta -= min(excess, paths[i].Policy.ExpiryDelta)
	}
	return paths
}
