package judge

import (
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// openingFees are the hub's default prices in docs/liquidity.md, rounded up, at each feerate that a run sets while it buys. Those up to 5 sat/vB give the same.
func openingFees(amountMsat int64) (fees []int64) {
	for _, rate := range []int64{5, 7} {
		fees = append(fees, max(2_000_000, (amountMsat+99)/100, (153*rate*5/4+170*rate)*1000))
	}
	return fees
}

func isNewcomer(node string) bool { return strings.HasPrefix(node, record.Newcomer) }

// orders returns the calls that asked a node for an invoice that buys a channel on trust, or set a policy that does.
func (j *judge) orders(node string) []*record.Call {
	return slices.DeleteFunc(slices.Clone(j.buying), func(c *record.Call) bool {
		request, isInvoice := c.Request.(*pb.CreateInvoiceRequest)
		return c.Node != node || isInvoice && !request.BuyChannel.TrustUnconfirmed
	})
}

// trustsOnlyWhatItOrdered checks a view that is marked as unconfirmed, which alone may count a funding that is not final.
func (j *judge) trustsOnlyWhatItOrdered(at end, v view) bool {
	if !v.Unconfirmed {
		return true
	}
	phone, wrong := at.node, ""
	if phone == record.Hub {
		phone = j.names[v.NodeId]
	}
	switch {
	case !actedBy(j.orders(phone), v.call.End) || v.Opener != (at.node == record.Hub):
		wrong = "was not ordered from the hub"
	case len(v.Candidates) > 0:
		wrong = "is being spliced"
	case j.Audit > 0 && v.call.Start >= j.Audit:
		wrong = "is still so in the final reads"
	}
	if wrong != "" {
		j.breach(FirstPayment, "%v is unconfirmed in %v, and %s: %v", at, v.call, wrong, v.Channel)
	}
	return wrong == ""
}

// checkOffers holds quotes, invoices and balances to the hub's terms and to the chain.
func (j *judge) checkOffers() {
	for _, c := range j.Calls {
		switch answer := c.Response.(type) {
		case *pb.QuoteChannelResponse:
			if amount := c.Request.(*pb.QuoteChannelRequest).AmountMsat; !slices.Contains(openingFees(amount), answer.OpeningFeeMsat) {
				j.breach(Quotes, "a channel for %d msat is quoted at %d in %v", amount, answer.OpeningFeeMsat, c)
			}
		case *pb.CreateInvoiceResponse:
			request, fee := c.Request.(*pb.CreateInvoiceRequest), answer.Invoice.GetOpeningFeeMsat()
			terms := request.BuyChannel
			if terms != nil && !terms.TrustUnconfirmed || fee > terms.GetOpeningFeeLimitMsat() || fee != 0 && !slices.Contains(openingFees(request.AmountMsat), fee) {
				j.breach(FirstPayment, "{%v} got an invoice with an opening fee of %d msat in %v", request, fee, c)
			}
		case *pb.RequestInvoiceResponse:
			j.checkRequest(c)
		case *pb.GetBalanceResponse:
			j.checkUnconfirmed(c, answer.Channels)
		case *pb.CloseChannelResponse:
			if strings.HasPrefix(c.Op, record.Promised) {
				j.breach(FirstPayment, "the hub closed a channel that it had just sold, in %v", c)
			}
		}
	}
}

// checkUnconfirmed checks that a balance shows all as unconfirmed until one of its fundings is final, and none in the final reads.
func (j *judge) checkUnconfirmed(c *record.Call, balance *pb.ChannelBalance) {
	due := int64(0)
	if isNewcomer(c.Node) && (j.Audit == 0 || c.Start < j.Audit) {
		if slices.ContainsFunc(j.fundingsOf(c.Node), func(funding string) bool { return j.depth(txid(funding), c) >= finalDepth }) {
			return
		}
		due = balance.GetLocalMsat()
		j.Seen["balances that are unconfirmed"]++
	}
	if balance.GetUnconfirmedMsat() != due {
		j.breach(FirstPayment, "%v shows {%v}, where %d msat is unconfirmed", c, balance, due)
	}
}

// fundingsOf returns the first funding of each channel that a node has shown open.
func (j *judge) fundingsOf(node string) (fundings []string) {
	for at, views := range j.views {
		if at.node != node {
			continue
		}
		if i := slices.IndexFunc(views, func(v view) bool { return v.Status == open }); i >= 0 {
			fundings = append(fundings, views[i].FundingOutpoint)
		}
	}
	return fundings
}

// kept returns what the hub kept of a payment that succeeded, and checks it: the opening fee for a channel, or else no
// more than the forwarding fee.
func (j *judge) kept(p *payment) int64 {
	if p.openingFee == 0 {
		return 0
	}
	kept := p.amount - p.received.GetReceivedMsat()
	if s := j.pushes[p.sent.PaymentHash]; s != nil {
		j.enterPush(p, s)
		return kept
	}
	switch kept {
	case p.openingFee:
		j.openingsPaid[p.payee]++
		j.Seen["first payments"]++
	case forwardingFee(p.amount):
		j.Seen["first payments that found a channel"]++
	default:
		j.breach(FirstPayment, "the hub kept %d msat of %s, whose opening fee is %d", kept, p.op, p.openingFee)
	}
	return kept
}

// enterBought charges the hub for each newcomer's channels, of which it has one for each opening fee.
func (j *judge) enterBought() {
	for node := range sorted(j.Nodes) {
		if !isNewcomer(node) {
			continue
		}
		fundings := j.fundingsOf(node)
		if len(fundings) != j.openingsPaid[node] {
			j.breach(FirstPayment, "%s has paid %d opening fees, and has the channels %v", node, j.openingsPaid[node], fundings)
		}
		for _, funding := range fundings {
			capacity := j.chain.outputs[funding].Sat
			j.bought[txid(funding)]++
			j.ledger[record.Hub].wallet -= capacity
			j.ledger[record.Hub].channels += capacity * 1000
		}
	}
	for _, ch := range final[*pb.ListChannelsResponse](j, record.Hub).GetChannels() {
		if ch.OwedMsat != 0 {
			j.breach(FirstPayment, "every first payment has been made, but the hub is owed for {%v}", ch)
		}
	}
}

// sale is the hub's side of a purchase of inbound capacity.
type sale struct {
	tx  string
	sat int64
}

// enterSales matches the hub's locked sales with the purchases that locked, and takes them out of splices.
func (j *judge) enterSales(splices map[string][]*pb.Splice) {
	for key, listed := range sorted(splices) {
		if !strings.HasPrefix(key, "sale") {
			continue
		}
		delete(splices, key)
		s := listed[0]
		if len(listed) > 1 || Unfinished(s) {
			j.breach(Inbound, "a sale ends as %v", listed)
		}
		if s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED {
			j.purchases[sale{s.Txid, s.AmountSat}]--
			j.enterHubSplice(s)
		}
	}
	for s, unmatched := range sorted(j.purchases) {
		if unmatched != 0 {
			j.breach(Inbound, "transaction %s has %d more purchases of %d sat than sales", s.tx, unmatched, s.sat)
		}
	}
}

// enterHubSplice enters a splice-in that has locked, and that no client asked the hub for.
func (j *judge) enterHubSplice(s *pb.Splice) {
	j.paid[s.Txid] += s.FeeSat
	j.ledger[record.Hub].wallet -= s.AmountSat + s.FeeSat
	j.ledger[record.Hub].channels += s.AmountSat * 1000
}
