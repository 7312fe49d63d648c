package payer

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// After a restore, a lost state may have sent parts that this one has never heard of, or have been told how some ended.
// So the payment's own list no longer says when it is over. Two things take its place:
//
//   - Each peer that a part can have gone to gets a doubtful offer. That is never sent. It waits in the peer's channels,
//     watching for the preimage, until the peer has confirmed them or the latest possible part has expired.
//   - Every shard is asked whether it still carries anything of the payment, a doubtful offer included. It first repeats
//     the preimages that its parts have brought.

// firstPartNumber leaves the numbers below it to doubtful offers.
const firstPartNumber = 1 << 16

// IsGuess reports whether an offer's origin is that of such a one.
func IsGuess(origin []byte) bool {
	return htlc.IsPart(origin) && htlc.ReadPart(origin).Number < firstPartNumber
}

var errInterrupted = op.Errorf(op.Unavailable, "the payment was under way when the node stopped")

// errUnconfirmed is no failure, since the absent peer may have been paid.
var errUnconfirmed = op.Errorf(op.OutcomeUnknown, "the payment was under way when the node stopped, and a peer that it may have gone to has not been heard since")

// Inquiry asks a shard about a payment's parts.
type Inquiry struct {
	Payment htlc.PaymentID `cbor:"1,keyasint,omitzero"`
	Horizon uint32         `cbor:"2,keyasint,omitzero"`
	Ticket  uint64         `cbor:"3,keyasint,omitzero"`
	// Carried is the answer.
	Carried bool `cbor:"4,keyasint,omitzero"`
	// Slots are those that are asked, or that the answer speaks for.
	Slots slot.Set `cbor:"10,keyasint,omitempty"`
}

// inquiry is one round of them. It is not stored, since a new leader asks again.
type inquiry struct {
	// ticket is zero before the first.
	ticket     uint64
	unanswered slot.Set
	carried    bool
	// outdated says that the answers may have changed since it began.
	outdated bool
}

// Doubt says that this shard or another may have lost records.
func (py *Payer) Doubt() {
	for _, p := range py.sorted(func(*payment) bool { return true }) {
		py.doubt(p)
	}
}

func (py *Payer) doubt(p *payment) {
	// A node of one shard that makes no search starts a part only when an open one has failed. So their channels speak for any lost state.
	alone := p.Relay == nil && len(py.cfg.Slots.Spans) == 1 && !py.Searches() && p.has(open)
	if alone || p.isRefund() && len(p.Parts) == 0 { // A payee takes a keysend once, and a wait for the routing peers could be long.
		return
	}
	p.Doubted, p.inquiry = true, inquiry{}
	py.stop(p, errInterrupted)
	if p.Preimage != nil {
		return
	}
	due, _ := p.left()
	for i, peer := range py.firstPeers(p) {
		origin := htlc.Part{Of: p.ID, Number: uint32(i), Amount: max(1, due), Expiry: p.Horizon - min(p.Horizon, py.margin(p)), Horizon: p.Horizon}
		refusal := py.host.AddHTLC(&htlc.Outgoing{Peer: peer, Amount: origin.Amount, Hash: p.To.Hash, Expiry: origin.Expiry, Doubtful: true, Origin: origin.Origin()})
		if refusal != nil {
			py.Result(origin, htlc.Outcome{Local: refusal})
		}
	}
}

// firstPeers lists all to which a part of the payment may be offered, in this state or any other.
func (py *Payer) firstPeers(p *payment) []ln.NodeID {
	peers := slices.Clip(py.cfg.RoutingPeers)
	add := func(peer ln.NodeID) {
		if !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	for _, way := range WaysTo(py.cfg.Self, &p.To) {
		add(way.Route.Node(0))
	}
	for _, outlet := range p.Nearby.Outlets {
		add(outlet.Peer)
	}
	return peers
}

func (py *Payer) isFirstPeer(p *payment, peer ln.NodeID) bool {
	return slices.Contains(py.cfg.RoutingPeers, peer) || slices.Contains(py.firstPeers(p), peer)
}

// Block has the shards asked again about the payments that are in doubt, and each refund tried once.
func (py *Payer) Block(height int32) {
	py.wakeRefunds(maxBackoffs-1, func(*payment) bool { return true })
	for _, p := range py.sorted(func(p *payment) bool { return p.Doubted }) {
		p.inquiry = inquiry{} // A shard that has lost its leader may never answer the last round.
		p.overdue = int64(height) >= int64(p.Horizon)
		py.queue(p)
	}
}

// inquire begins a round, unless one is running or the last one's answers still hold.
func (py *Payer) inquire(p *payment) {
	if q := &p.inquiry; q.ticket == 0 || len(q.unanswered) == 0 && q.outdated {
		*q = inquiry{ticket: py.env.Rand().Uint64() | 1, unanswered: slot.All()}
		py.host.Inquire(Inquiry{Payment: p.ID, Horizon: p.Horizon, Ticket: q.ticket, Slots: slot.All()})
	}
}

// Reply takes a shard's answer. Mail keeps its order, so the results of that shard's parts have come before it.
func (py *Payer) Reply(answer Inquiry) {
	p := py.payments[answer.Payment]
	if p == nil || p.inquiry.ticket != answer.Ticket {
		return
	}
	q := &p.inquiry
	q.unanswered = q.unanswered.Without(answer.Slots)
	q.carried = q.carried || answer.Carried
	if len(q.unanswered) > 0 {
		return
	}
	if !q.carried {
		if p.has(open) { // Its result was lost.
			p.distrust()
		}
		p.Doubted = false
		p.drop(func(pt *part) bool { return pt.State == open })
		py.save(p)
	}
	py.queue(p)
}
