package judge

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// within reports whether a time is in a span, which includes its start and not its end. Either may be nil.
func within(t, from, until *timestamppb.Timestamp) bool {
	return (from == nil || !t.AsTime().Before(from.AsTime())) && (until == nil || t.AsTime().Before(until.AsTime()))
}

// isNarrowed reports whether part is exactly those of the whole that are wanted, in order.
func isNarrowed[T proto.Message](part, whole []T, wanted func(T) bool) bool {
	due := slices.DeleteFunc(slices.Clone(whole), func(item T) bool { return !wanted(item) })
	return slices.EqualFunc(part, due, func(a, b T) bool { return proto.Equal(a, b) })
}

// withoutAdvice drops a failure's time to wait, which was for the call that got it.
func withoutAdvice(m proto.Message) proto.Message {
	if p, ok := m.(*pb.Payment); ok && p.Failure != nil {
		p = proto.CloneOf(p)
		p.Failure.RetryAfterMs = 0
		return p
	}
	return m
}

// asListed also drops a failure's attempt token. A list must have none, since its copy could be out of date.
func asListed(m proto.Message) proto.Message {
	m = withoutAdvice(m)
	if p, ok := m.(*pb.Payment); ok && p.Failure != nil {
		p.Failure.AttemptToken = ""
	}
	return m
}

// checkLists holds each node's lists to the final reads of single payments and invoices, and narrowed ones to the whole.
func (j *judge) checkLists() {
	payments, invoices := map[string][]*pb.Payment{}, map[string][]*pb.Invoice{}
	listed := map[thing][]proto.Message{}
	for node := range sorted(j.Nodes) {
		payments[node] = final[*pb.ListPaymentsResponse](j, node).GetPayments()
		invoices[node] = final[*pb.ListInvoicesResponse](j, node).GetInvoices()
		for _, p := range payments[node] {
			t := thing{node, "payment", p.PaymentHash + p.IdempotencyKey} // a hash that failed may be tried under another key
			listed[t] = append(listed[t], p)
		}
		keys := map[string]bool{}
		for _, i := range invoices[node] {
			t := thing{node, "invoice", i.PaymentHash}
			listed[t] = append(listed[t], i)
			if i.IdempotencyKey != "" && keys[i.IdempotencyKey] {
				j.breach(Keys, "%s has two invoices with the key %s", node, i.IdempotencyKey)
			}
			keys[i.IdempotencyKey] = true
		}
	}
	isListed := func(c *record.Call, kind, id string, read proto.Message) {
		if got := listed[thing{c.Node, kind, id}]; len(got) != 1 || !proto.Equal(withoutAdvice(got[0]), asListed(read)) {
			j.breach(Lists, "%v says {%v}, and the list %v", c, read, got)
		}
	}
	for _, c := range j.Calls {
		if c.Start < j.Audit {
			continue
		}
		right := true
		switch answer := c.Response.(type) {
		case *pb.GetPaymentResponse:
			isListed(c, "payment", answer.Payment.GetPaymentHash()+answer.Payment.GetIdempotencyKey(), answer.Payment)
		case *pb.GetInvoiceResponse:
			isListed(c, "invoice", answer.Invoice.GetPaymentHash(), answer.Invoice)
		case *pb.ListPaymentsResponse:
			r := c.Request.(*pb.ListPaymentsRequest)
			right = isNarrowed(answer.Payments, payments[c.Node], func(p *pb.Payment) bool {
				return within(p.CreatedAt, r.CreatedFrom, r.CreatedUntil) && (r.Status == 0 || p.Status == r.Status)
			})
		case *pb.ListInvoicesResponse:
			r := c.Request.(*pb.ListInvoicesRequest)
			right = isNarrowed(answer.Invoices, invoices[c.Node], func(i *pb.Invoice) bool {
				return within(i.CreatedAt, r.CreatedFrom, r.CreatedUntil) && (r.Status == 0 || i.Status == r.Status) && (r.ExternalId == "" || i.ExternalId == r.ExternalId)
			})
		case *pb.ListHistoryResponse:
			j.checkOneHistory(c.Node, answer.Entries)
		case *pb.ExportBooksResponse:
			if c.Op == record.Narrowed {
				j.checkSpan(c, answer)
			}
		}
		if c.Op == record.Narrowed && c.OK() {
			j.Seen["narrowed lists and exports"]++
		}
		if !right {
			j.breach(Lists, "%v for {%v} is not that part of the whole list", c, c.Request)
		}
	}
}

// inOrder sorts an export's entries, which the API sends in no particular order.
func inOrder(entries []*pb.Entry) []*pb.Entry {
	return slices.SortedFunc(slices.Values(entries), func(a, b *pb.Entry) int {
		return cmp.Or(cmp.Compare(a.Reference, b.Reference), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Channel, b.Channel), a.At.AsTime().Compare(b.At.AsTime()),
			cmp.Compare(a.IdempotencyKey, b.IdempotencyKey)) // payouts share all the rest
	})
}

// checkSpan holds an export of some dates, and its opening and closing balances, to the whole.
func (j *judge) checkSpan(c *record.Call, part *pb.ExportBooksResponse) {
	r, whole := c.Request.(*pb.ExportBooksRequest), final[*pb.ExportBooksResponse](j, c.Node).GetEntries()
	before := func(t *timestamppb.Timestamp) (sums [2]int64) {
		for _, e := range whole {
			if within(e.At, nil, t) {
				sums = [2]int64{sums[0] + e.WalletMsat, sums[1] + e.ChannelsMsat}
			}
		}
		return sums
	}
	got := part.GetReconciliation()
	if !isNarrowed(inOrder(part.Entries), inOrder(whole), func(e *pb.Entry) bool { return within(e.At, r.From, r.Until) }) ||
		before(r.From) != [2]int64{got.GetOpeningWalletMsat(), got.GetOpeningChannelsMsat()} ||
		before(r.Until) != [2]int64{got.GetClosingWalletMsat(), got.GetClosingChannelsMsat()} {
		j.breach(Export, "%v for {%v} is not that part of the whole export, or {%v} does not go from %v to %v", c, r, got, before(r.From), before(r.Until))
	}
}
