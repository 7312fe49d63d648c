package sim

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
)

// This file has the rules for a standing fee policy. A payee never pays more than that allows, and its hub funds nothing
// for a payment whose price it does not allow: see deservesChannel and noteArrival.

// policyOf is the same for a phone throughout a run. Its share makes payments under 10,000 sat too dear at the least price.
func (w *world) policyOf(n *node) op.Receiving {
	return op.Receiving{Hub: w.hub.ring.NodeID(), FeeLimit: 1_000_000_000, FeeLimitPPM: 200_000, MaxAmount: ln.Msat(1+n.ring.NodeID()[1]%4) * 250_000_000}
}

// invoiceByPolicy does what package node does for an invoice under a policy. One in three has no amount.
func (w *world) invoiceByPolicy(payee *node, amount ln.Msat, intent intent, ready func(*payment)) {
	policy, shard := w.policyOf(payee), payee.shardOfPeer(w.hub)
	invoice := &op.AddInvoice{Amount: pick(w, amount, amount, 0)}
	invoice.FollowPolicy(&policy)
	// The hub's price is at least this, and rises with the feerate.
	least := max(terms.MinFee, amount/100)
	bought := &purchase{agreed: policy.LimitFor(amount), standing: true, tooDear: least > policy.LimitFor(amount)}
	payee.call(shard, &op.SetReceiving{Policy: policy}, func(any) {
		place := &op.PlaceStandingOrder{Peer: policy.Hub, Amount: invoice.Amount, Until: epoch.Add(w.now + 7*24*time.Hour)}
		payee.call(shard, place, func(answer any) {
			if order, ok := answer.(*op.ChannelOrder); ok {
				w.invoiceFor(payee, amount, intent, order.Hint, bought, invoice, ready)
			}
		})
	})
}

// checkStanding holds the hub to keeping nothing of a payment to a standing order, unless that buys a channel.
func (e *end) checkStanding(p *payment, m *lnwire.UpdateAddHTLC) {
	switch {
	case !p.purchase.standing:
	case m.ExtraFee == 0:
		e.count("standing orders that needed no room")
	case !e.zeroConf() || m.ExtraFee <= e.policy.Fee(p.order.Amount):
		e.fail("%v keeps %d msat of %v, whose payer has paid the forwarding fee", e, m.ExtraFee, p)
	default:
		e.count("channels bought by policy")
	}
}
