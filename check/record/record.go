// Package record holds what the clients of a run sent and got back, what was done to the
// machines, and what the chain confirmed. Times are seconds since the run began, on one clock.
package record

import (
	"fmt"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// Hub is the name of the hub. Every other node is a phone.
	Hub = "hub"
	// Newcomer begins the name of a phone that starts with no coin and no channel.
	Newcomer = "newcomer"
)

const (
	// Subscribe is the method of the calls that stand for the messages of an event stream, one each.
	Subscribe = "SubscribeEvents"
	// Asleep begins the name of a payment to a phone that is off.
	Asleep = "pay-asleep"
	// InFlight begins the name of one that is held while its channels are force-closed.
	InFlight = "in-flight"
	// Payout begins the name of a splice-out that is queued beside others.
	Payout = "splice-payout"
	// Narrowed names the final reads that ask for part of a list or an export.
	Narrowed = "narrowed"
	// Promised begins the name of the hub's try to close a channel that it has promised to keep.
	Promised = "promised"
	// WrongToken is the scope of a token that the node never gave.
	WrongToken = "wrong"
)

// Results of a call, besides the API's own error codes.
const (
	OK       = "ok"
	NoAnswer = "no_answer" // it may still take effect
	NotSent  = "not_sent"  // no connection was made
	NoDetail = "no_detail" // an error without the API's code
)

// Record is one run.
type Record struct {
	Seed   uint64
	Began  time.Time
	Cores  int
	Load   []float64         // the host's one-minute load average, sampled through the run
	Nodes  map[string]string // node id by name
	Grants []Grant
	Faults []Fault
	Exits  []Exit
	// From is the number of the release that the nodes were upgraded from.
	From string `json:",omitempty"`
	// Calms are the moments from which every fault was repaired and no new work was begun.
	Calms []float64
	// Audit is when the final reads began, and Recovery when they had ended and the force closes
	// began. Each is 0 if the run did not get that far.
	Audit, Recovery float64
	// Stopped says why the run ended early, if it did.
	Stopped string
	Tips    []Tip
	Txs     []Tx
	Posts   []Post  `json:",omitempty"` // in order of arrival
	Calls   []*Call `json:"-"`          // in order of Start
}

// Call is one request and its answer.
type Call struct {
	Start, End float64
	Node       string
	Machine    int
	Op         string `json:",omitempty"` // shared by the calls about one payment, splice, open or withdrawal
	Method     string
	Token      string `json:",omitempty"` // its scope, if it was a built-in one other than the admin's
	NamedToken string `json:",omitempty"` // its name, if it was one of those
	Result     string
	Retryable  bool          `json:",omitempty"`
	Message    string        `json:",omitempty"`
	Request    proto.Message `json:"-"`
	Response   proto.Message `json:"-"` // nil unless Result is OK
}

// OK reports whether the call succeeded.
func (c *Call) OK() bool { return c.Result == OK }

// Answered reports whether the node said what became of the call.
func (c *Call) Answered() bool { return c.Result != NoAnswer && c.Result != NotSent }

// Refused reports whether the node said no, and that repeating the call will not help.
func (c *Call) Refused() bool { return c.Answered() && !c.OK() && !c.Retryable }

// MayHaveActed reports whether the API allows the call to have taken effect.
func (c *Call) MayHaveActed() bool { return c.OK() || c.Result == NoAnswer }

func (c *Call) String() string {
	s := fmt.Sprintf("[%.3f-%.3f %s/%d %s: %s", c.Start, c.End, c.Node, c.Machine, c.Method, c.Result)
	if c.Message != "" {
		s += fmt.Sprintf(" %q", c.Message)
	}
	return s + "]"
}

// Post is a request that the hub made to a webhook's server, and that the server accepted.
type Post struct {
	At                       float64
	ID, Timestamp, Signature string // the headers
	Body                     string
}

// Grant is a payment from the faucet to a node's wallet.
type Grant struct {
	Node, Address string
	Sat           int64
}

// The kinds of fault that the judge reads.
const (
	// Isolate cuts a hub machine off from both others.
	Isolate = "isolate"
	// LoseZone silences a hub machine together with the others of its zone. They return with empty disks.
	LoseZone = "lose zone"
	// Wipe and RollBack give a machine an empty disk and an old one. Add, LoseHost and LoseDirectory also leave one that lacks the past.
	Wipe, RollBack, Add, LoseHost, LoseDirectory = "wipe", "roll back", "add", "lose host", "lose directory"
	// SuspendIdle freezes a phone with no payment under way, and SuspendHolding one that holds a payment, until it is woken.
	SuspendIdle    = "suspend when idle"
	SuspendHolding = "suspend in a payment"
	// Upgrade stops a node of the earlier release, which then starts as this one.
	Upgrade = "upgrade"
)

// Fault is something done to a machine. It was in force for all of Start to End.
type Fault struct {
	Start, End float64
	Kind       string
	Node       string
	Machine    int
}

// Exit is a process that ended without being told to.
type Exit struct {
	At      float64
	Process string
	Status  string
}

// Tip says that the chain was no higher than Height at any time up to At.
type Tip struct {
	At     float64
	Height int32
}

// Tx is a confirmed transaction.
type Tx struct {
	ID      string
	Height  int32
	Inputs  []string // TXID:INDEX
	Outputs []Output
}

// Output is an output of a transaction.
type Output struct {
	Sat     int64
	Address string
}

// HeightBy returns a height that the chain had not passed at time t.
func (r *Record) HeightBy(t float64) int32 {
	i := sort.Search(len(r.Tips), func(i int) bool { return r.Tips[i].At >= t })
	return r.Tips[min(i, len(r.Tips)-1)].Height
}
