package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// forward is a payment between two phones that has succeeded.
type forward struct {
	*pb.Payment
	payer, payee string  // node ids
	sent, told   float64 // it was settled between these times
	first        bool    // its invoice buys a channel, so the hub takes its fee out of the amount
}

// settledForwards returns them by hash.
func (j *judge) settledForwards() map[string]forward {
	all := map[string]forward{}
	for _, calls := range j.ops {
		sends := calling(calls, "PayInvoice", "Keysend")
		if len(sends) == 0 {
			continue
		}
		f := forward{payer: j.Nodes[sends[0].Node], sent: sends[0].Start}
		for _, c := range calls {
			switch request := c.Request.(type) {
			case *pb.KeysendRequest:
				f.payee = request.NodeId
			case *pb.CreateInvoiceRequest:
				f.payee, f.first = j.Nodes[c.Node], request.BuyChannel != nil
			}
			if p := paymentIn(c); p.GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED && (f.Payment == nil || c.End < f.told) {
				f.Payment, f.told = p, c.End
			}
		}
		if hub := j.Nodes[record.Hub]; f.Payment != nil && f.payer != hub && f.payee != hub {
			all[f.PaymentHash] = f
		}
	}
	return all
}

// checkForwards holds each search of the hub's history to the payments' outcomes.
func (j *judge) checkForwards() {
	searches := those(calling(j.Calls, "ListForwards"), (*record.Call).OK)
	if len(searches) == 0 {
		return
	}
	due := j.settledForwards()
	for _, c := range searches {
		j.checkSearch(c, due)
	}
}

func (j *judge) checkSearch(c *record.Call, due map[string]forward) {
	request, answer := c.Request.(*pb.ListForwardsRequest), c.Response.(*pb.ListForwardsResponse)
	j.Seen["searches of forwards"]++
	if len(answer.Gaps) > 0 {
		j.Seen["searches of forwards: with gaps"]++
	}
	wanted := func(f forward) bool {
		return (request.PaymentHash == "" || request.PaymentHash == f.PaymentHash) && slices.Contains([]string{"", f.payer, f.payee}, request.NodeId)
	}
	listed := map[string]bool{}
	for _, got := range answer.Forwards {
		if got.Status != pb.ForwardStatus_FORWARD_STATUS_SETTLED {
			continue
		}
		j.Seen["settled forwards found"]++
		if f, succeeded := due[got.PaymentHash]; !succeeded || listed[got.PaymentHash] || !wanted(f) || !f.matches(got) {
			j.breach(Forwards, "%v for {%v} lists {%v} (again: %v), and the payment is {%v}", c, request, got, listed[got.PaymentHash], f.Payment)
		}
		listed[got.PaymentHash] = true
	}
	var missing []string
	for hash, f := range due {
		inGap := func(gap *pb.HistoryGap) bool {
			return gap.From.AsTime().Sub(j.Began).Seconds() <= f.told && gap.Until.AsTime().Sub(j.Began).Seconds() >= f.sent
		}
		switch {
		case listed[hash] || !wanted(f) || f.told > c.Start:
		case slices.ContainsFunc(answer.Gaps, inGap) && j.twoCopiesOut(f, c):
			j.Seen["settled forwards left out in a gap"]++
		default:
			missing = append(missing, hash)
		}
	}
	if len(missing) > 0 {
		f := due[slices.Min(missing)]
		j.breach(Forwards, "%v for {%v} lacks %d that its gaps %v do not excuse, such as %s, which was sent at %.3f and had succeeded by %.3f",
			c, request, len(missing), answer.Gaps, f.PaymentHash, f.sent, f.told)
	}
}

// twoCopiesOut reports whether two machines may have lacked a forward, or been unable to answer a search for it, at one time.
// The loss of one leaves a search complete. A machine has a minute to get over a fault, and the final reads follow every repair.
func (j *judge) twoCopiesOut(f forward, search *record.Call) bool {
	const recovery = 60
	var out []record.Fault
	for _, fault := range j.Faults {
		spoils := slices.Contains([]string{record.Wipe, record.RollBack, record.Add, record.LoseHost, record.LoseDirectory, record.LoseZone}, fault.Kind)
		fault.End += recovery
		if fault.Node == record.Hub && fault.Start < search.End && (spoils && fault.End > f.sent || fault.End > search.Start && search.Start < j.Audit) {
			out = append(out, fault)
		}
	}
	return slices.ContainsFunc(out, func(a record.Fault) bool {
		return slices.ContainsFunc(out, func(b record.Fault) bool { return a.Machine != b.Machine && a.Start < b.End && b.Start < a.End })
	})
}

func (f forward) matches(got *pb.Forward) bool {
	// A peer is left out if its shard did not answer.
	return got.AmountMsat+got.FeeMsat == f.AmountMsat+f.FeeMsat && (f.first || got.FeeMsat == f.FeeMsat) &&
		(got.IncomingNodeId == "" || got.IncomingNodeId == f.payer) && (got.OutgoingNodeId == "" || got.OutgoingNodeId == f.payee)
}
