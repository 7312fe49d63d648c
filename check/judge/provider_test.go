package judge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// The small run has no payouts, named tokens, searches of forwards, webhook or upgrade, so their records are built by hand.
// In each table, a case breaks the promise if and only if its name begins with "forged".

func assertVerdict(t *testing.T, name string, j *judge) {
	t.Helper()
	assert.Equal(t, strings.HasPrefix(name, "forged"), len(j.Breaches) > 0, "%s: %v", name, j.Breaches)
	assert.False(t, slices.ContainsFunc(j.Breaches, func(b Breach) bool { return b.Promise == KeepsRunning }), "%s lacks a final read", name)
}

// exchange is a call to the hub that succeeded.
func exchange(at float64, op string, request, response proto.Message) *record.Call {
	c := answered(at, record.Hub, response)
	c.Op, c.Request, c.Method = op, request, strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
	return c
}

func failWith(c *record.Call, result string) { c.Result, c.Response = result, nil }

func TestAPayoutEndsOnlyByItsOwnCancel(t *testing.T) {
	type scene struct {
		queue, cancel *record.Call
		splices       []*pb.Splice
	}
	for name, change := range map[string]func(*scene){
		"16 lock, and one is cancelled":     func(*scene) {},
		"the cancel gets no answer":         func(s *scene) { failWith(s.cancel, record.NoAnswer) },
		"forged: the cancel was refused":    func(s *scene) { failWith(s.cancel, "conflict") },
		"forged: the cancel names another":  func(s *scene) { s.cancel.Request = &pb.CancelSpliceRequest{SpliceKey: "another"} },
		"forged: the cancel takes a second": func(s *scene) { s.splices[1].Status = pb.SpliceStatus_SPLICE_STATUS_CANCELLED },
		"forged: one fails":                 func(s *scene) { s.splices[1].Status = pb.SpliceStatus_SPLICE_STATUS_FAILED },
		"forged: 17 share a settlement":     func(s *scene) { s.splices[0].Status = pb.SpliceStatus_SPLICE_STATUS_LOCKED },
		"forged: a second is a conflict":    func(s *scene) { failWith(s.queue, "conflict") },
	} {
		s := scene{queue: exchange(50, record.Payout, &pb.SpliceOutRequest{}, &pb.SpliceOutResponse{})}
		for i := range 17 {
			s.splices = append(s.splices, &pb.Splice{IdempotencyKey: fmt.Sprint(record.Payout, i), Status: pb.SpliceStatus_SPLICE_STATUS_LOCKED, Txid: "tx"})
		}
		s.splices[0].Status = pb.SpliceStatus_SPLICE_STATUS_CANCELLED
		s.cancel = exchange(51, "", &pb.CancelSpliceRequest{SpliceKey: s.splices[0].IdempotencyKey}, &pb.CancelSpliceResponse{Splice: s.splices[0]})
		s.queue.Node, s.cancel.Node = phone, phone
		change(&s)
		j := handBuilt(nil, s.queue, s.cancel, answered(101, phone, &pb.ListSplicesResponse{Splices: s.splices}), answered(101, record.Hub, &pb.ListSplicesResponse{}))
		j.checkPayouts()
		assertVerdict(t, name, j)
	}
}

// tokenScene has a token with a limit of 100 msat. It pays 60, is denied another 60, is revoked, and is then denied 10.
type tokenScene struct {
	paid, over, revoke, late *record.Call
	reads                    []*record.Call
	token                    *pb.Token
	log                      []*pb.AuditRecord
}

func succeeded(amount int64) *pb.Payment {
	return &pb.Payment{PaymentHash: "hash", Status: pb.PaymentStatus_PAYMENT_STATUS_SUCCEEDED, AmountMsat: amount}
}

func newTokenScene() *tokenScene {
	send := func(at float64, op string, amount int64) *record.Call {
		c := exchange(at, op, &pb.KeysendRequest{AmountMsat: amount}, &pb.KeysendResponse{Payment: succeeded(amount)})
		c.NamedToken = "shop"
		return c
	}
	s := &tokenScene{
		paid: send(51, "pay-1", 60), over: send(52, "pay-2", 60), late: send(54, "pay-3", 10),
		revoke: exchange(53, "", &pb.RevokeTokenRequest{Name: "shop"}, &pb.RevokeTokenResponse{}),
		token:  &pb.Token{Name: "shop", Status: pb.TokenStatus_TOKEN_STATUS_REVOKED, SpentMsat: 60},
		log:    []*pb.AuditRecord{{TokenName: "shop", Method: "Keysend", Request: `idempotency_key="pay-1" amount_msat=60`, Outcome: "ok", CostMsat: 60}},
	}
	failWith(s.over, "limit_exceeded")
	failWith(s.late, "unauthenticated")
	return s
}

// paysAnyway gives a call a result, and has the final reads find it paid.
func (s *tokenScene) paysAnyway(c *record.Call, result string) {
	failWith(c, result)
	paid := succeeded(c.Request.(*pb.KeysendRequest).AmountMsat)
	s.reads = append(s.reads, exchange(101, c.Op, &pb.GetPaymentRequest{}, &pb.GetPaymentResponse{Payment: paid}))
}

func (s *tokenScene) judge() (*judge, []*record.Call) {
	r, delegated := withoutDeniedCalls(&record.Record{Calls: append([]*record.Call{
		exchange(50, "", &pb.CreateTokenRequest{Name: "shop", DailyLimitMsat: 100}, &pb.CreateTokenResponse{}),
		s.paid, s.over, s.revoke, s.late,
		exchange(101, "", &pb.ListTokensRequest{}, &pb.ListTokensResponse{Tokens: []*pb.Token{s.token}}),
		exchange(101, "", &pb.ListAuditLogRequest{}, &pb.ListAuditLogResponse{Records: s.log}),
	}, s.reads...)})
	return handBuilt(nil, r.Calls...), delegated
}

func TestANamedTokenKeepsToItsLimitAndItsRevocation(t *testing.T) {
	for name, change := range map[string]func(*tokenScene){
		"it is denied twice":                  func(*tokenScene) {},
		"a call with no answer stays charged": func(s *tokenScene) { failWith(s.late, record.NoAnswer); s.token.SpentMsat = 70 },
		"a call races the revocation":         func(s *tokenScene) { s.paysAnyway(s.late, record.NoAnswer); s.token.SpentMsat, s.revoke.End = 70, 55 },
		"forged: it passes the limit":         func(s *tokenScene) { s.paysAnyway(s.over, record.NoAnswer); s.token.SpentMsat = 120 },
		"forged: a denied call pays":          func(s *tokenScene) { s.paysAnyway(s.late, "unauthenticated"); s.token.SpentMsat, s.revoke.End = 70, 55 },
		"forged: a call pays once revoked":    func(s *tokenScene) { s.paysAnyway(s.late, record.NoAnswer); s.token.SpentMsat = 70 },
		"forged: a revoked repeat succeeds":   func(s *tokenScene) { s.late.Op, s.late.Result, s.late.Response = s.paid.Op, record.OK, s.paid.Response },
		"forged: a machine does not know it":  func(s *tokenScene) { failWith(s.over, "unauthenticated") },
		"forged: a call that fits is denied":  func(s *tokenScene) { s.over.Request = &pb.KeysendRequest{AmountMsat: 40} },
		"forged: its spending is forgotten":   func(s *tokenScene) { s.token.SpentMsat = 0 },
		"forged: its revocation is forgotten": func(s *tokenScene) { s.token.Status = pb.TokenStatus_TOKEN_STATUS_ACTIVE },
		"forged: it is forgotten":             func(s *tokenScene) { s.token.Name = "another" },
	} {
		s := newTokenScene()
		change(s)
		j, delegated := s.judge()
		j.checkTokens(delegated)
		assertVerdict(t, name, j)
	}
}

func TestOnlyABumpOfItsWithdrawalTakesATokenPastItsLimit(t *testing.T) {
	for name, s := range map[string]struct {
		parent            string
		amountSat, listed int64
	}{
		"it is charged the child's fee":   {"withdrawal", 900, 1_300_000},
		"forged: it is charged more":      {"withdrawal", 900, 1_300_001},
		"forged: the child is another's":  {"other", 900, 1_300_000},
		"forged: the call itself is over": {"withdrawal", 901, 1_300_000},
	} {
		withdraw := exchange(51, "withdraw-1", &pb.WithdrawRequest{AmountSat: s.amountSat}, &pb.WithdrawResponse{Txid: "withdrawal", FeeSat: 100})
		withdraw.NamedToken = "shop"
		j := handBuilt([]record.Tx{
			{ID: "withdrawal", Height: 30, Outputs: []record.Output{{Sat: 50_000}}},
			{ID: "other", Height: 30, Outputs: []record.Output{{Sat: 50_000}}},
			{ID: "child", Height: 30, Inputs: []string{s.parent + ":0"}, Outputs: []record.Output{{Sat: 49_700}}},
		},
			exchange(50, "", &pb.CreateTokenRequest{Name: "shop", DailyLimitMsat: 1_000_000}, &pb.CreateTokenResponse{}), withdraw,
			exchange(101, "", &pb.ListTokensRequest{}, &pb.ListTokensResponse{Tokens: []*pb.Token{{Name: "shop", SpentMsat: s.listed}}}),
		)
		j.bumpable["withdrawal"], j.bumpable["other"], j.ownSpends["child"] = true, true, record.Hub
		j.checkTokens([]*record.Call{withdraw})
		assertVerdict(t, name, j)
	}
}

func TestTheAuditLogHasEachCallThatSpent(t *testing.T) {
	for name, change := range map[string]func(*tokenScene){
		"the payment is recorded":                   func(*tokenScene) {},
		"a crash leaves its record unfinished":      func(s *tokenScene) { s.log[0].Outcome, s.log[0].CostMsat = "", 0 },
		"forged: the record is lost":                func(s *tokenScene) { s.log = nil },
		"forged: a payment with no answer has none": func(s *tokenScene) { s.paysAnyway(s.paid, record.NoAnswer); s.log = nil },
		"forged: it is there twice":                 func(s *tokenScene) { s.log = append(s.log, s.log[0]) },
		"forged: it names another token":            func(s *tokenScene) { s.log[0].TokenName = "admin" },
		"forged: it says that the call failed":      func(s *tokenScene) { s.log[0].Outcome = "busy" },
		"forged: it has another cost":               func(s *tokenScene) { s.log[0].CostMsat++ },
		"forged: it says that a failure succeeded":  func(s *tokenScene) { failWith(s.paid, "busy") },
	} {
		s := newTokenScene()
		change(s)
		j, delegated := s.judge()
		j.checkAuditLog(delegated)
		assertVerdict(t, name, j)
	}
}

func TestASearchHasEachForwardOrAGap(t *testing.T) {
	type scene struct {
		send, search *record.Call
		*pb.ListForwardsResponse
		faults []record.Fault
	}
	inGap := func(s scene) { s.Forwards, s.Gaps = nil, []*pb.HistoryGap{{From: at(49), Until: at(51)}} }
	for name, change := range map[string]func(scene){
		"it is found": func(scene) {},
		"so is an attempt that failed": func(s scene) {
			s.Forwards = append(s.Forwards, &pb.Forward{PaymentHash: "hash", Status: pb.ForwardStatus_FORWARD_STATUS_FAILED})
		},
		"it is still in flight":              func(s scene) { s.Forwards, s.send.End = nil, 61 },
		"it is in a gap":                     inGap,
		"forged: a gap with one machine out": func(s scene) { inGap(s); s.faults[1].Machine = 0 },
		"forged: a gap in the final reads":   func(s scene) { inGap(s); s.search.Start, s.search.End = 101, 102 },
		"a gap there, after two lost disks":  func(s scene) { inGap(s); s.search.Start, s.search.End, s.faults[1].Kind = 101, 102, record.Wipe },
		"forged: it is missing":              func(s scene) { s.Forwards = nil },
		"forged: the gap is another time's":  func(s scene) { s.Forwards, s.Gaps = nil, []*pb.HistoryGap{{From: at(52), Until: at(53)}} },
		"forged: it is listed twice":         func(s scene) { s.Forwards = append(s.Forwards, s.Forwards[0]) },
		"forged: it has another fee":         func(s scene) { s.Forwards[0].AmountMsat, s.Forwards[0].FeeMsat = 4999, 1001 },
		"forged: it has another payee":       func(s scene) { s.Forwards[0].OutgoingNodeId = "another" },
		"forged: it is another customer's":   func(s scene) { s.search.Request = &pb.ListForwardsRequest{NodeId: "another"} },
		"forged: the payment has failed":     func(s scene) { failWith(s.send, "rejected") },
	} {
		paid := succeeded(5000)
		paid.FeeMsat = 1000
		answer := &pb.ListForwardsResponse{Forwards: []*pb.Forward{{
			PaymentHash: "hash", Status: pb.ForwardStatus_FORWARD_STATUS_SETTLED, AmountMsat: 5000, FeeMsat: 1000, IncomingNodeId: "phone's id", OutgoingNodeId: "payee",
		}}}
		s := scene{
			exchange(50, "pay-1", &pb.KeysendRequest{NodeId: "payee"}, &pb.KeysendResponse{Payment: paid}),
			exchange(60, "", &pb.ListForwardsRequest{PaymentHash: "hash"}, answer), answer,
			[]record.Fault{{Start: 52, End: 53, Kind: record.Wipe, Node: record.Hub}, {Start: 55, End: 56, Kind: "kill", Node: record.Hub, Machine: 1}},
		}
		s.send.Node = phone
		change(s)
		j := handBuilt(nil, s.send, s.search)
		j.Faults = s.faults
		j.checkForwards()
		assertVerdict(t, name, j)
	}
}

func TestAWebhookGetsEachEventInOrder(t *testing.T) {
	const secret = "whsec_c2VjcmV0" //nolint:gosec // made up
	post := func(id, kind, data string) record.Post {
		p := record.Post{ID: id, Timestamp: "60", Body: fmt.Sprintf(`{"type":%q,"timestamp":"0001-01-01T00:01:00Z","data":%s}`, kind, data)}
		p.Signature = signPost(secret, p)
		return p
	}
	invoice := func(id, status string) record.Post {
		return post(id, "invoice", `{"payment_hash":"hash","status":"INVOICE_STATUS_`+status+`"}`)
	}
	held, paid, resent := invoice("a", "HELD"), invoice("b", "PAID"), invoice("b", "PAID")
	resent.Timestamp = "61"
	var stream pb.SubscribeEventsResponse
	for _, status := range []pb.InvoiceStatus{pb.InvoiceStatus_INVOICE_STATUS_HELD, pb.InvoiceStatus_INVOICE_STATUS_PAID} {
		stream.Events = append(stream.Events, &pb.Event{At: at(60), Subject: &pb.Event_Invoice{Invoice: &pb.Invoice{PaymentHash: "hash", Status: status}}})
	}
	for name, posts := range map[string][]record.Post{
		"each comes once":                   {held, paid},
		"a failover repeats them":           {held, paid, held, paid},
		"forged: one is skipped":            {paid},
		"forged: they change places":        {paid, held},
		"forged: a repeat has a new id":     {held, paid, invoice("c", "PAID")},
		"forged: an id is used again":       {held, paid, invoice("b", "CANCELLED")},
		"forged: a timestamp is not signed": {held, paid, resent},
		"forged: there is a gap":            {held, paid, post("c", "gap", "{}")},
	} {
		j := handBuilt(nil, exchange(50, "", &pb.CreateWebhookRequest{}, &pb.CreateWebhookResponse{Secret: secret}), exchange(61, "", &pb.SubscribeEventsRequest{}, &stream))
		j.Posts = posts
		j.checkWebhook()
		assertVerdict(t, name, j)
	}
}
