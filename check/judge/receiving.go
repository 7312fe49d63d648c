package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// policyIn returns the policy that a call sets, or nil.
func policyIn(c *record.Call) *pb.ReceivingPolicy {
	request, _ := c.Request.(*pb.SetReceivingRequest)
	return request.GetPolicy()
}

// policyOf returns the policy that a node has been asked to set, or nil. A run gives each node at most one.
func (j *judge) policyOf(node string) *pb.ReceivingPolicy {
	for _, c := range j.buying {
		if policy := policyIn(c); policy != nil && c.Node == node {
			return policy
		}
	}
	return nil
}

// priceAtArrival is for a payment whose invoice names a standing order. It takes the fee from the final reads, and holds that to
// the payee's limit and the hub's prices. A splice moves whole satoshis, so the hub may have kept a little less than its price.
func (j *judge) priceAtArrival(p *payment, limit int64) {
	p.standing, p.openingFee = true, p.received.GetOpeningFeeMsat()
	if p.openingFee == 0 {
		return
	}
	j.Seen["payments priced at arrival"]++
	priced := slices.ContainsFunc(openingFees(p.amount), func(price int64) bool { return p.openingFee <= price && p.openingFee > price-1000 })
	if p.openingFee > limit || !priced {
		j.breach(Receiving, "the hub kept %d msat of %s, which is of %d msat and allows %d", p.openingFee, p.op, p.amount, limit)
	}
}

// limitOf is the most that a request for an invoice lets the hub keep.
func (j *judge) limitOf(c *record.Call) int64 {
	if terms := c.Request.(*pb.CreateInvoiceRequest).BuyChannel; terms != nil {
		return terms.OpeningFeeLimitMsat
	}
	return j.policyOf(c.Node).GetFeeLimitMsat()
}

// checkRequest holds a wallet to making an invoice for its hub only within its policy.
func (j *judge) checkRequest(c *record.Call) {
	request := c.Request.(*pb.RequestInvoiceRequest)
	j.Seen["invoices fetched by the hub"]++
	if policy := j.policyOf(j.names[request.NodeId]); policy == nil || request.AmountMsat < policy.MinAmountMsat {
		j.breach(Receiving, "%v got an invoice from a wallet whose policy is {%v}", c, policy)
	}
}
