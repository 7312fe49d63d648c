package judge

import (
	"fmt"
	"slices"
	"strings"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Denied reports whether a call was refused for its named token, which says nothing of other calls with its key.
func Denied(c *record.Call) bool {
	return c.NamedToken != "" && c.Refused() && (c.Result == "limit_exceeded" || c.Result == "unauthenticated")
}

// withoutDeniedCalls returns the record without the denied calls, so that they excuse nothing, and all the calls of named tokens.
func withoutDeniedCalls(whole *record.Record) (r *record.Record, delegated []*record.Call) {
	r = new(*whole)
	r.Calls = slices.DeleteFunc(slices.Clone(whole.Calls), Denied)
	return r, those(whole.Calls, func(c *record.Call) bool { return c.NamedToken != "" })
}

func those[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return !keep(item) })
}

// spent returns what a keysend or a withdrawal has cost in the end, in msat.
func (j *judge) spent(op string) int64 {
	for _, c := range j.ops[op] {
		if p := paymentIn(c); p.GetStatus() == pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED {
			return p.AmountMsat + p.FeeMsat
		}
		if w, ok := c.Response.(*pb.WithdrawResponse); ok {
			return 1000 * (c.Request.(*pb.WithdrawRequest).AmountSat + w.FeeSat)
		}
	}
	return 0
}

// mostReserved adds up the most that the calls could cost, in msat. Those with one key share a reservation.
func mostReserved(calls []*record.Call) (sum int64) {
	byOp := map[string]int64{}
	for _, c := range calls {
		switch request := c.Request.(type) {
		case *pb.KeysendRequest:
			byOp[c.Op] = request.AmountMsat + request.GetFeeLimitMsat()
		case *pb.WithdrawRequest:
			byOp[c.Op] = 1000 * (request.AmountSat + request.FeeLimitSat)
		}
	}
	for _, most := range byOp {
		sum += most
	}
	return sum
}

func (j *judge) checkTokens(delegated []*record.Call) {
	for _, created := range those(calling(j.Calls, "CreateToken"), (*record.Call).OK) {
		j.Seen["named tokens"]++
		terms := created.Request.(*pb.CreateTokenRequest)
		calls := those(delegated, func(c *record.Call) bool { return c.NamedToken == terms.Name })
		revokes := those(calling(j.Calls, "RevokeToken"), func(c *record.Call) bool { return c.Request.(*pb.RevokeTokenRequest).Name == terms.Name })
		var spent int64
		counted := map[string]bool{}
		for _, c := range calls {
			j.checkDenial(c, terms, calls, revokes)
			if !counted[c.Op] {
				counted[c.Op] = true
				spent += j.spentByToken(c.Op, revokes)
			}
		}
		if spent > terms.DailyLimitMsat {
			j.breach(Tokens, "{%v} has spent %d msat", terms, spent)
		}
		listed := those(final[*pb.ListTokensResponse](j, record.Hub).GetTokens(), func(t *pb.Token) bool { return t.Name == terms.Name })
		if len(listed) != 1 || listed[0].SpentMsat < spent || listed[0].SpentMsat > terms.DailyLimitMsat+j.bumpsOf(calls) ||
			revokedBy(revokes, j.Audit) && listed[0].Status != pb.TokenStatus_TOKEN_STATUS_REVOKED {
			j.breach(Tokens, "{%v} has spent %d msat, has the revocations %v, and ends as %v", terms, spent, revokes, listed)
		}
	}
}

// bumpsOf adds up the fees, in msat, of the mined children that may have paid for these calls' withdrawals.
// A token is charged for those, and its limit does not stop them.
func (j *judge) bumpsOf(calls []*record.Call) (fees int64) {
	var withdrawals []string
	for _, c := range calling(calls, "Withdraw") {
		for _, repeat := range j.ops[c.Op] { // Only the admin's may have got an answer.
			if w, ok := repeat.Response.(*pb.WithdrawResponse); ok {
				withdrawals = append(withdrawals, w.Txid)
			}
		}
	}
	for id := range j.ownSpends {
		child, f := j.chain.txs[id], family{seen: map[string]bool{}}
		if j.gather(&f, child); slices.ContainsFunc(withdrawals, func(id string) bool { return f.seen[id] }) {
			fees += 1000 * j.chain.fee(child)
		}
	}
	return fees
}

func revokedBy(revokes []*record.Call, t float64) bool {
	return slices.ContainsFunc(revokes, func(c *record.Call) bool { return c.OK() && c.End < t })
}

// checkDenial checks that a call was denied if it had to be, and only if it could be.
func (j *judge) checkDenial(c *record.Call, terms *pb.CreateTokenRequest, calls, revokes []*record.Call) {
	j.Seen["calls of named tokens: "+c.Result]++
	begun := those(calls, func(other *record.Call) bool { return other.Start < c.End })
	switch {
	case c.OK() && revokedBy(revokes, c.Start):
		j.breach(Tokens, "%v was made with %s after %v", c, terms.Name, revokes)
	case c.Result == "unauthenticated" && !slices.ContainsFunc(revokes, func(revoke *record.Call) bool { return revoke.Start < c.End }):
		j.breach(Tokens, "%v was made with %s, which nobody had revoked", c, terms.Name)
	case c.Result == "limit_exceeded" && mostReserved(begun) <= terms.DailyLimitMsat:
		j.breach(Tokens, "%v was made with {%v}, whose calls could have cost only %d msat", c, terms, mostReserved(begun))
	}
}

// spentByToken returns what an operation has cost, unless the admin may have done it. It checks that some call had the right to.
func (j *judge) spentByToken(op string, revokes []*record.Call) int64 {
	causes := those(calling(j.ops[op], "Keysend", "Withdraw"), (*record.Call).MayHaveActed)
	if slices.ContainsFunc(causes, func(c *record.Call) bool { return c.NamedToken == "" }) {
		return 0
	}
	spent := j.spent(op)
	if spent > 0 && !slices.ContainsFunc(causes, func(c *record.Call) bool { return !revokedBy(revokes, c.Start) }) {
		j.breach(Tokens, "%s has spent %d msat, though each of its calls was refused, or came after %v", op, spent, revokes)
	}
	return spent
}

// checkAuditLog holds each listing of the log to the calls of named tokens.
func (j *judge) checkAuditLog(delegated []*record.Call) {
	byOp := map[string][]*record.Call{}
	for _, c := range delegated {
		byOp[c.Op] = append(byOp[c.Op], c)
	}
	for _, read := range those(calling(j.Calls, "ListAuditLog"), (*record.Call).OK) {
		j.Seen["listings of the audit log"]++
		only := read.Request.(*pb.ListAuditLogRequest).TokenName
		byToken := map[string][]*pb.AuditRecord{}
		for _, entry := range read.Response.(*pb.ListAuditLogResponse).Records {
			byToken[entry.TokenName] = append(byToken[entry.TokenName], entry)
		}
		for op, calls := range sorted(byOp) {
			if first := calls[0]; only == "" || only == first.NamedToken {
				key := fmt.Sprintf("idempotency_key=%q", op)
				j.checkAuditRecords(read, calls, those(byToken[first.NamedToken], func(entry *pb.AuditRecord) bool {
					return entry.Method == first.Method && strings.Contains(entry.Request, key)
				}))
			}
		}
	}
}

// checkAuditRecords compares the calls of one operation with its records in one listing.
func (j *judge) checkAuditRecords(read *record.Call, calls []*record.Call, entries []*pb.AuditRecord) {
	op := calls[0].Op
	spent := j.spent(op)
	sent := those(calls, func(c *record.Call) bool { return c.Start < read.End && c.Result != record.NotSent })
	due := len(those(calls, func(c *record.Call) bool { return c.OK() && c.End < read.Start }))
	if spent > 0 && read.Start >= j.Audit && !slices.ContainsFunc(calling(j.ops[op], "Withdraw"), func(c *record.Call) bool { return c.NamedToken == "" }) {
		due = max(due, 1)
	}
	unfailed := those(entries, func(entry *pb.AuditRecord) bool {
		return slices.Contains([]string{record.OK, record.NoAnswer, ""}, entry.Outcome)
	})
	wrongCost := slices.ContainsFunc(entries, func(entry *pb.AuditRecord) bool {
		return entry.Outcome == record.OK && (spent == 0 || entry.CostMsat != spent)
	})
	if len(unfailed) < due || len(entries) > len(sent) || wrongCost {
		j.breach(AuditLog, "%s has spent %d msat in %v, and has the records %v in %v", op, spent, calls, entries, read)
	}
}
