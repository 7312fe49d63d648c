// Package judge checks a record against the promises in check/README.md. It reads nothing else.
package judge

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// Promise names an entry of the list in check/README.md.
type Promise string

// The promises that are checked.
const (
	OneOutcome    Promise = "one-outcome"
	PaidOnce      Promise = "paid-once"
	Keys          Promise = "keys"
	Refusals      Promise = "refusals"
	Errors        Promise = "errors"
	NeverBack     Promise = "never-back"
	Majority      Promise = "majority"
	SplicedOnce   Promise = "spliced-once"
	Pending       Promise = "pending"
	SignedKept    Promise = "signed-kept"
	Pause         Promise = "pause"
	Converges     Promise = "converges"
	NoClose       Promise = "no-close-unasked"
	ClosedIsFinal Promise = "closed-is-final"
	Books         Promise = "books"
	CoinsComeBack Promise = "coins-come-back"
	Recoverable   Promise = "recoverable"
	KeepsRunning  Promise = "keeps-running"
	Machines      Promise = "machines"
	Events        Promise = "events"
	Held          Promise = "held"
	Access        Promise = "access"
	Export        Promise = "export"
	FirstPayment  Promise = "first-payment"
	Receiving     Promise = "receiving"
	Inbound       Promise = "inbound"
	Everything    Promise = "everything"
	Quotes        Promise = "quotes"
	Lists         Promise = "lists"
	Suspended     Promise = "suspended"
	AfterClose    Promise = "after-close"
	Policies      Promise = "policies"
	Payouts       Promise = "payouts"
	Tokens        Promise = "tokens"
	AuditLog      Promise = "audit-log"
	Forwards      Promise = "forwards"
	Webhooks      Promise = "webhooks"
)

const (
	finalDepth     = 3
	pauseLimit     = 2.0  // seconds
	convergeWithin = 60.0 // seconds
)

// Breach is a broken promise, with the evidence.
type Breach struct {
	Promise  Promise
	Evidence string
}

func (b Breach) String() string { return string(b.Promise) + ": " + b.Evidence }

// Verdict is what a record shows.
type Verdict struct {
	Breaches []Breach
	// Seen counts what happened, so that a run that tested little does not pass for one that tested much.
	Seen map[string]int
	// LongestPause is a lower bound and SlowestConvergence an upper one, in seconds.
	LongestPause, SlowestConvergence float64
	// SlowestCause is the last difference that the slowest convergence waited for.
	SlowestCause string
}

type judge struct {
	*record.Record
	Verdict
	chain       *chain
	ops         map[string][]*record.Call
	names       map[string]string // by node id
	views       map[end][]view
	ledger      map[string]*account
	closing     map[string][]*record.Call // the calls that asked to close each channel
	settlements map[uint64]*pb.Settlement // as last seen
	members     map[uint64][]*pb.Member   // of each settlement, as last seen
	// replaces is the fundings that each candidate's transaction was seen to spend.
	replaces map[string]map[string]bool
	// paid is the fees in each transaction that a node has been charged for.
	paid map[string]int64
	// minersFees is the fees of all the nodes' transactions, in sat.
	minersFees int64
	rows       map[place]row
	labels     map[place]label
	// buying has the calls for an invoice that buys a channel or for a policy that does, and openingsPaid counts each node's opening fees.
	buying       []*record.Call
	openingsPaid map[string]int
	// pushes has the hub's splices that deliver a payment, by its hash, until that payment has been judged to have succeeded.
	pushes map[string]*pb.Splice
	// bought counts the newcomers' channels in each transaction.
	bought map[string]int
	// purchases counts those of inbound capacity that have locked, less the hub's sales.
	purchases map[sale]int
	// bumpable has the withdrawals and openings, and ownSpends the node of each transaction that paid only its own wallet.
	bumpable  map[string]bool
	ownSpends map[string]string
}

// end is one node's end of a channel.
type end struct{ node, channel string }

// view is a channel as a call showed it.
type view struct {
	*pb.Channel
	call *record.Call
}

// Judge checks a record.
func Judge(whole *record.Record) Verdict {
	whole, trespasses := withoutTrespasses(whole)
	whole, delegated := withoutDeniedCalls(whole)
	r := beforeRecovery(whole)
	j := newJudge(r)
	for _, f := range r.Faults {
		j.Seen["fault: "+strings.TrimRight(f.Node, "0123456789")+" "+f.Kind]++
	}
	j.checkRunning()
	j.checkErrors()
	j.checkAccess(trespasses)
	j.checkMajority()
	j.checkMachines()
	j.checkSplits()
	j.checkZones()
	j.checkNeverBack()
	j.checkChannels()
	j.checkPolicies()
	j.checkOffers()
	j.checkConvergence()
	if r.Recovery > 0 { // the rest needs the final reads
		j.checkOperations()
		j.checkTransactions()
		j.checkBooks()
		j.checkLists()
		j.checkExports()
		j.checkEvents()
		j.checkWebhook()
		j.checkPayouts()
		j.checkTokens(delegated)
		j.checkAuditLog(delegated)
		j.checkForwards()
		j.checkDeposits()
		j.checkSleepers()
		j.checkSuspended()
		j.checkRecovery(whole)
	}
	return j.Verdict
}

// newJudge indexes a record.
func newJudge(r *record.Record) *judge {
	j := &judge{
		Record: r, Verdict: Verdict{Seen: map[string]int{}}, chain: newChain(r.Txs), ops: map[string][]*record.Call{},
		names: map[string]string{}, views: map[end][]view{}, ledger: map[string]*account{}, paid: map[string]int64{},
		closing: map[string][]*record.Call{}, settlements: map[uint64]*pb.Settlement{}, replaces: map[string]map[string]bool{},
		rows: map[place]row{}, members: map[uint64][]*pb.Member{}, labels: map[place]label{},
		openingsPaid: map[string]int{}, bought: map[string]int{}, purchases: map[sale]int{}, bumpable: map[string]bool{}, ownSpends: map[string]string{},
	}
	for name, id := range r.Nodes {
		j.names[id], j.ledger[name] = name, &account{}
	}
	for _, c := range r.Calls {
		j.ops[c.Op] = append(j.ops[c.Op], c)
		if request, ok := c.Request.(*pb.CreateInvoiceRequest); ok && request.BuyChannel != nil || policyIn(c) != nil {
			j.buying = append(j.buying, c)
		}
		if request, ok := c.Request.(*pb.CloseChannelRequest); ok && !strings.HasPrefix(c.Op, record.Promised) {
			j.closing[request.Channel] = append(j.closing[request.Channel], c)
		}
		for _, s := range settlementsIn(c) {
			if j.settlements[s.SettlementId] = s; len(s.Members) > 0 {
				j.members[s.SettlementId] = s.Members
			}
		}
		for _, ch := range channelsIn(c) {
			at := end{c.Node, ch.ChannelId}
			j.views[at] = append(j.views[at], view{ch, c})
			for _, candidate := range ch.Candidates {
				id := txid(candidate.FundingOutpoint)
				if j.replaces[id] == nil {
					j.replaces[id] = map[string]bool{}
				}
				j.replaces[id][ch.FundingOutpoint] = true
			}
		}
	}
	return j
}

func (j *judge) breach(p Promise, format string, args ...any) {
	j.Breaches = append(j.Breaches, Breach{p, fmt.Sprintf(format, args...)})
}

func (j *judge) checkRunning() {
	for _, e := range j.Exits {
		j.breach(KeepsRunning, "%s ended by itself at %.3f: %s", e.Process, e.At, e.Status)
	}
	if j.Stopped != "" {
		j.breach(KeepsRunning, "the run could not finish: %s", j.Stopped)
	}
}

// retryable is the table of error codes in docs/api.md, less those that no call of a run deserves.
var retryable = map[string]bool{
	"invalid": false, "not_found": false, "conflict": false, "unsupported": false, "insufficient_funds": false, "no_route": false,
	"rejected": false, "paused": true, "peer_offline": true, "unavailable": true, "busy": true,
}

func (j *judge) checkErrors() {
	for _, c := range j.Calls {
		j.Seen["calls"]++
		j.checkError(c)
	}
}

func (j *judge) checkError(c *record.Call) {
	if again, known := retryable[c.Result]; c.Answered() && !c.OK() && (!known || again != c.Retryable) {
		j.breach(Errors, "%v, retryable %v", c, c.Retryable)
	}
}

func (j *judge) checkMajority() {
	for _, f := range j.Faults {
		if f.Kind != record.Isolate {
			continue
		}
		for _, c := range j.Calls {
			if c.Node == f.Node && c.Machine == f.Machine && c.Start > f.Start && c.End < f.End &&
				c.OK() && !slices.Contains([]string{"GetInfo", "GetCluster", "DecodeInvoice", record.Subscribe}, c.Method) {
				j.breach(Majority, "%v was answered by a machine that was alone from %.3f to %.3f", c, f.Start, f.End)
			}
		}
	}
}

// final returns the answer of type T that a node gave in the final reads.
func final[T proto.Message](j *judge, node string) (found T) {
	for _, c := range slices.Backward(j.Calls) {
		if c.Start < j.Audit {
			break
		}
		if answer, ok := c.Response.(T); ok && c.Node == node && c.Op != record.Narrowed {
			return answer
		}
	}
	j.breach(KeepsRunning, "the final reads have no %T of %s", found, node)
	return found
}

// sorted ranges over a map in the order of its keys as text, so that a verdict can be repeated.
func sorted[K comparable, V any](m map[K]V) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		byText := make(map[string]K, len(m))
		for k := range m {
			byText[fmt.Sprint(k)] = k
		}
		for _, text := range slices.Sorted(maps.Keys(byText)) {
			if !yield(byText[text], m[byText[text]]) {
				return
			}
		}
	}
}

// carried returns what a response holds, whether it has one of them or a list.
func carried[T any](one *T, list []*T) []*T {
	if one != nil {
		return []*T{one}
	}
	return list
}

func channelsIn(c *record.Call) []*pb.Channel {
	var one *pb.Channel
	if r, ok := c.Response.(interface{ GetChannel() *pb.Channel }); ok {
		one = r.GetChannel()
	}
	list, _ := c.Response.(*pb.ListChannelsResponse)
	return carried(one, list.GetChannels())
}

func splicesIn(c *record.Call) []*pb.Splice {
	var one *pb.Splice
	if r, ok := c.Response.(interface{ GetSplice() *pb.Splice }); ok {
		one = r.GetSplice()
	}
	list, _ := c.Response.(*pb.ListSplicesResponse)
	return carried(one, list.GetSplices())
}

func settlementsIn(c *record.Call) []*pb.Settlement {
	switch r := c.Response.(type) {
	case interface{ GetSettlement() *pb.Settlement }:
		return carried(r.GetSettlement(), nil)
	case interface{ GetSettlements() []*pb.Settlement }:
		return r.GetSettlements()
	}
	return nil
}

func invoiceIn(c *record.Call) *pb.Invoice {
	if r, ok := c.Response.(interface{ GetInvoice() *pb.Invoice }); ok {
		return r.GetInvoice()
	}
	return nil
}

func paymentIn(c *record.Call) *pb.Payment {
	if r, ok := c.Response.(interface{ GetPayment() *pb.Payment }); ok {
		return r.GetPayment()
	}
	return nil
}

// calling returns the calls of those methods.
func calling(calls []*record.Call, methods ...string) (found []*record.Call) {
	for _, c := range calls {
		if slices.Contains(methods, c.Method) {
			found = append(found, c)
		}
	}
	return found
}

// actedBy reports whether one of the calls may have taken effect by time t.
func actedBy(calls []*record.Call, t float64) bool {
	return slices.ContainsFunc(calls, func(c *record.Call) bool { return c.MayHaveActed() && c.Start < t })
}
