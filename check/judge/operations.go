package judge

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// checkOperations follows each operation to its end, and enters what it moved in the ledger.
func (j *judge) checkOperations() {
	splices := map[string][]*pb.Splice{}
	for node := range sorted(j.Nodes) {
		for _, s := range final[*pb.ListSplicesResponse](j, node).GetSplices() {
			splices[s.IdempotencyKey] = append(splices[s.IdempotencyKey], s)
		}
	}
	j.pushes = j.takePushes(splices)
	for op, calls := range sorted(j.ops) {
		switch kind, _, _ := strings.Cut(op, "-"); kind {
		case "pay":
			j.checkPayment(op, calls)
		case "splice":
			j.checkSplice(op, calls, splices[op])
			delete(splices, op)
		case "open":
			j.checkOpen(op, calls)
		case "withdraw":
			j.checkWithdrawal(op, calls)
		case "settle":
			j.checkSettle(op, calls)
		}
	}
	for _, s := range sorted(j.pushes) {
		j.breach(SplicedOnce, "no payment has succeeded for the push {%v}", s)
	}
	j.enterSales(splices)
	for key := range sorted(splices) {
		j.breach(SplicedOnce, "nobody asked for the splice %q", key)
	}
}

// success returns the first of the calls to succeed, or nil, and checks that no repeat says otherwise.
func (j *judge) success(op string, calls []*record.Call, same func(a, b proto.Message) bool) (first *record.Call) {
	for _, c := range calls {
		switch {
		case first == nil && c.OK():
			first = c
		case first != nil && (c.Refused() || c.OK() && !same(first.Response, c.Response)):
			j.breach(Keys, "%s got {%v} in %v, and {%v} in %v", op, first.Response, first, c.Response, c)
		}
	}
	return first
}

// checkPaidOutside checks what the chain paid to an address that only this operation names.
func (j *judge) checkPaidOutside(p Promise, op, address, tx string, sat int64) {
	got := j.chain.paying[address]
	if tx == "" && len(got) > 0 || tx != "" && (len(got) != 1 || txid(got[0]) != tx || j.chain.outputs[got[0]].Sat != sat) {
		j.breach(p, "%s of %d sat is said to be in transaction %q, and the chain pays its address in %v", op, sat, tx, got)
	}
}

func (j *judge) checkSplice(op string, calls []*record.Call, ends []*pb.Splice) {
	told := j.success(op, calls, func(_, _ proto.Message) bool { return true }) // never-back compares the rest
	node, amount, limit, address := calls[0].Node, int64(0), int64(0), ""
	inbound, all := int64(0), false
	switch request := calls[0].Request.(type) {
	case *pb.SpliceInRequest:
		amount, limit = request.AmountSat, request.FeeLimitSat
	case *pb.SpliceOutRequest:
		amount, limit, address = -request.AmountSat, request.FeeLimitSat, request.Address
		if all = request.All; all && len(ends) > 0 { // never-back holds it to the first answer's
			amount = min(-1, ends[0].AmountSat)
		}
	case *pb.BuyInboundRequest:
		inbound, limit = request.AmountSat, request.FeeLimitSat
		for _, fee := range openingFees(inbound * 1000) {
			if price := (fee + 999) / 1000; amount == 0 || len(ends) > 0 && ends[0].AmountSat == -price {
				amount = -price
			}
		}
	}
	s := &pb.Splice{}
	switch {
	case len(ends) > 1:
		j.breach(SplicedOnce, "%s is listed %d times", op, len(ends))
	case len(ends) == 0 && told != nil:
		j.breach(NeverBack, "%s was accepted in %v, and is not listed at the end", op, told)
	case len(ends) == 1:
		s = ends[0]
		j.Seen["splices: "+strings.ToLower(strings.TrimPrefix(s.Status.String(), "SPLICE_STATUS_"))]++
		if !actedBy(calls, j.Audit) {
			j.breach(Refusals, "%s is stored, though each call was refused: %v", op, calls)
		}
		if Unfinished(s) || s.AmountSat != amount || s.InboundSat != inbound || s.FeeSat > limit {
			j.breach(SplicedOnce, "%s of %d sat ends as {%v}", op, amount, s)
		}
	}
	locked := ""
	if s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED {
		locked = s.Txid
		j.paid[s.Txid] += s.FeeSat
		a := j.ledger[node]
		a.channels += amount * 1000
		if amount > 0 {
			a.wallet -= amount + s.FeeSat
		} else {
			a.channels -= s.FeeSat * 1000
		}
		switch {
		case inbound > 0:
			j.Seen["purchases of inbound capacity"]++
			j.purchases[sale{s.Txid, inbound}]++
			j.ledger[record.Hub].channels -= amount * 1000
		case amount < 0 && address == "":
			a.wallet -= amount
		}
		if all {
			j.checkSplicedAll(node, s)
		}
	}
	if address != "" {
		j.checkPaidOutside(SplicedOnce, op, address, locked, -amount)
	}
}

func (j *judge) checkWithdrawal(op string, calls []*record.Call) {
	request, answer := calls[0].Request.(*pb.WithdrawRequest), &pb.WithdrawResponse{}
	amount := request.AmountSat
	if told := j.success(op, calls, proto.Equal); told != nil {
		j.Seen["withdrawals"]++
		answer = told.Response.(*pb.WithdrawResponse)
		if request.All {
			amount = answer.AmountSat
			j.checkWithdrewAll(op, calls[0], answer)
		}
		j.paid[answer.Txid] += answer.FeeSat
		j.bumpable[answer.Txid] = true
		j.ledger[told.Node].wallet -= amount + answer.FeeSat
		j.labels[place{told.Node, pb.EntryKind_ENTRY_KIND_WITHDRAWAL, answer.Txid}] = label{key: op, address: request.Address}
		j.expectRow(told.Node, pb.EntryKind_ENTRY_KIND_WITHDRAWAL, answer.Txid, -1000*amount, 1000*answer.FeeSat)
	}
	j.checkPaidOutside(PaidOnce, op, request.Address, answer.Txid, amount)
}

func (j *judge) checkOpen(op string, calls []*record.Call) {
	told := j.success(op, calls, proto.Equal)
	if told == nil {
		return // checkBooks finds a funding that no answer accounts for
	}
	answer, opener := told.Response.(*pb.OpenChannelsResponse), j.ledger[told.Node]
	if j.chain.txs[answer.Txid] == nil {
		j.breach(NeverBack, "%s was answered with transaction %s in %v, which never confirmed", op, answer.Txid, told)
	}
	if j.bumpable[answer.Txid] {
		j.Seen["openings that shared another's funding"]++
	}
	j.bumpable[answer.Txid] = true
	j.paid[answer.Txid] += answer.FeeSat
	opener.wallet -= answer.FeeSat
	for _, ch := range told.Request.(*pb.OpenChannelsRequest).Channels {
		j.Seen["channels opened"]++
		opener.wallet -= ch.CapacitySat
		opener.channels += ch.CapacitySat*1000 - ch.PushMsat
		j.ledger[j.names[ch.NodeId]].channels += ch.PushMsat
	}
}

func (j *judge) checkSettle(op string, calls []*record.Call) {
	j.success(op, calls, func(a, b proto.Message) bool {
		begun := func(m proto.Message) (ids []string) {
			for _, s := range m.(*pb.RunSettlementResponse).Settlements {
				ids = append(ids, fmt.Sprint(s.SettlementId))
			}
			return ids
		}
		// A call that found nothing waiting has done no work, so its repeat may.
		return len(begun(a)) == 0 || slices.Equal(begun(a), begun(b))
	})
}
