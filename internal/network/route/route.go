// Package route finds paths for payments through the public graph, and learns from how they end.
//
// It knows nothing of gossip or signatures, and has no clock or goroutines, so the simulator runs it unchanged.
// Its answers are advice: whoever sends a part checks the finished HTLC against the payment's limits.
package route

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

const (
	// MaxHops is the most channels in a path, our own included.
	MaxHops = 12
	// MaxParts is the most parts that one search plans.
	MaxParts = 16
	// MinPart is the least that a payment is split into.
	MinPart ln.Msat = 10_000_000
	// minRest takes its place once parts wait at the payee. What is left must then fit into what those have left of the channels.
	minRest ln.Msat = 1_000_000
)

// The ways in which a search fails.
var (
	ErrNoGraph = errors.New("this machine has not learned the network's graph yet")
	ErrNoRoute = errors.New("no route to the payee within the limits on fee and expiry")
	ErrBusy    = errors.New("too many route searches are waiting")
	// ErrNoRoom is an ErrNoRoute that may soon pass.
	ErrNoRoom = fmt.Errorf("%w: our channels that lead there are offline, or cannot send that much", ErrNoRoute)
)

// Finder is what a payment needs of the graph. No method waits for a search.
type Finder interface {
	// Find calls done once, on any goroutine or before it returns. The paths deliver exactly q.Amount.
	// Nobody may change q, or what it refers to, until then.
	Find(q *Query, done func([]Path, error))
	// Learn tells later searches how a part ended.
	Learn(Result)
	// Ends returns the nodes of a public channel, the lesser id first.
	Ends(ln.ShortID) (ends [2]ln.NodeID, known bool)
}

// Path is the route of one part.
type Path struct {
	// Hops begins with our peer. It is empty if the payee is that peer.
	Hops []ln.Hop `cbor:"1,keyasint,omitzero"`
	// Amount is what the payee gets.
	Amount ln.Msat `cbor:"2,keyasint,omitzero"`
}

// Fee is what the hops charge in all.
func (p Path) Fee() ln.Msat {
	amount := p.Amount
	for _, hop := range slices.Backward(p.Hops) {
		amount += hop.Policy.Fee(amount)
	}
	return amount - p.Amount
}

// Delta is the sum of the hops' CLTV deltas.
func (p Path) Delta() (blocks uint32) {
	for _, hop := range p.Hops {
		blocks += uint32(hop.Policy.ExpiryDelta)
	}
	return blocks
}

// Query asks for paths for what is left of one payment.
type Query struct {
	Payee ln.NodeID
	Hints [][]ln.Hop
	// HintLimits is empty, or has the limits of each hint.
	HintLimits []HTLCLimits
	// Amount is still to be delivered, and FeeLimit is for all the new paths together.
	Amount, FeeLimit ln.Msat
	// Negotiable says that a higher FeeLimit can be asked for, which is better than parts that are unlikely to arrive.
	Negotiable bool
	// MaxDelta limits each path's Delta.
	MaxDelta uint32
	// MaxParts is the most paths to return. Below 2 the amount is not split.
	MaxParts int
	// Direct is what each of our channels to the payee can send. The graph has those only of a routing peer.
	Direct []ln.Msat
	// InFlight is the payment's open parts.
	InFlight []Path
	// Failed is the payment's failures, oldest first. Unlike what other payments have taught, they are binding.
	Failed []Result
}

// HTLCLimits bounds the amount of one HTLC.
type HTLCLimits struct{ Min, Max ln.Msat }

// Result is how one part ended.
type Result struct {
	Payee ln.NodeID `cbor:"1,keyasint,omitzero"`
	Path  Path      `cbor:"2,keyasint,omitzero"`
	// Hop is the index in Path.Hops of the channel or node that failed, or OwnHop.
	Hop  int  `cbor:"3,keyasint,omitzero"`
	Kind Kind `cbor:"4,keyasint,omitzero"`
	// Policy comes from the channel_update of a NewPolicy failure.
	Policy *ln.Policy `cbor:"5,keyasint,omitzero"`
}

// OwnHop is the Result.Hop of our own channels to the path's first node.
const OwnHop = -1

// Kind says what a Result shows.
type Kind uint8

// The kinds of Result.
const (
	Arrived     Kind = iota + 1 // the part reached the payee, which refused it or let it time out
	Paid                        // the part was settled
	NoLiquidity                 // the channel cannot carry that much now
	ChannelDown                 // the channel is disabled, closed or unknown
	NodeDown                    // the node forwards nothing
	NewPolicy                   // the channel asks another fee or CLTV delta
	Unreadable                  // the failure names no hop
)

// Inline is a Finder that searches before Find returns, for tests and the simulator.
type Inline struct {
	Graph *Graph
	Now   func() time.Time
}

// Find implements Finder.
func (f Inline) Find(q *Query, done func([]Path, error)) { done(f.Graph.Find(q, f.Now())) }

// Learn implements Finder.
func (f Inline) Learn(r Result) { f.Graph.Learn(f.Now(), r) }

// Ends implements Finder, by a look at every channel.
func (f Inline) Ends(channel ln.ShortID) (ends [2]ln.NodeID, known bool) {
	f.Graph.mu.RLock()
	defer f.Graph.mu.RUnlock()
	for _, to := range f.Graph.nodes {
		if i := slices.IndexFunc(to.in, func(e edge) bool { return e.channel == channel }); i >= 0 {
			ends = [2]ln.NodeID{f.Graph.nodes[to.in[i].from].id, to.id}
			slices.SortFunc(ends[:], func(a, b ln.NodeID) int { return slices.Compare(a[:], b[:]) })
			return ends, true
		}
	}
	return ends, false
}
