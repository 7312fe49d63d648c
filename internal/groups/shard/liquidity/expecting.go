package liquidity

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
)

// An app that was woken for a first payment has no channel or HTLC that shows it. This file tells it to keep running.

const (
	// sellersTurn is the time for a seller to begin on a payment that it holds, or to offer it over the channel that it has opened.
	sellersTurn = 2 * time.Second
	// payersTurn keeps a woken app running for the payment that is likely to follow an invoice, which spares it a second wake.
	// Anybody can ask for invoices, so those turns end within payersShare of the first, and others begin only after payersRound.
	payersTurn, payersShare, payersRound = 5 * time.Second, 10 * time.Second, time.Minute
)

// seller is a peer from which we have ordered, or that owes us.
type seller struct {
	id ln.NodeID
	// conn and awake are the connection, and the end of our last suspension, since which it has been heard.
	conn  *channel.Conn
	awake time.Time
	// turnEnds is when its silence shows that it holds no payment for us, or that it cannot be reached.
	turnEnds time.Time
	// roundBegan is when the first of the present payers got its turn.
	roundBegan time.Time
	// announced holds the payments for which it has said that it will open a channel.
	announced []ln.Hash
	// orderedOn is the connection on which it has been sent our standing order.
	orderedOn *channel.Conn
	// reversed and lostFunding are why it may owe us a channel, besides an acceptance.
	reversed    []ln.Hash
	lostFunding bool
}

// expect gives it a turn until then, at least.
func (p *seller) expect(until time.Time) {
	if until.After(p.turnEnds) {
		p.turnEnds = until
	}
}

// awaitPayer gives a turn to a payer who has just been given an invoice.
func (p *seller) awaitPayer(now time.Time) {
	if now.Sub(p.roundBegan).Abs() >= payersRound {
		p.roundBegan = now
	}
	p.expect(group.Sooner(now.Add(payersTurn), p.roundBegan.Add(payersShare)))
}

// loadSeller is for a start, after which a seller has yet to connect.
func (s *acceptor) loadSeller(id ln.NodeID) {
	p := s.seller(id)
	p.conn, p.turnEnds = nil, s.shared.Now.Add(answerTimeout)
}

func (s *acceptor) seller(id ln.NodeID) *seller {
	i := slices.IndexFunc(s.sellers, func(p *seller) bool { return p.id == id })
	if i >= 0 {
		return s.sellers[i]
	}
	p := &seller{id: id, conn: s.peers.Conn(id), awake: s.peers.Awake()}
	s.sellers = append(s.sellers, p)
	return p
}

// followSellers gives a seller a turn after each start, suspension or new connection, and while it opens a channel.
func (s *acceptor) followSellers() (due time.Time) {
	now, awake := s.shared.Now, s.peers.Awake()
	s.sellers = slices.DeleteFunc(s.sellers, func(p *seller) bool { return !s.invoices.Receiving().Names(p.id) && !s.Trusts(p.id) && !s.owes(p) })
	for _, p := range s.sellers {
		if !p.awake.Equal(awake) {
			p.conn, p.awake, p.turnEnds, p.roundBegan = nil, awake, now.Add(answerTimeout), time.Time{}
		}
		switch conn := s.peers.Conn(p.id); {
		case conn == nil:
		case conn != p.conn && s.peers.Probe(p.id) == Running:
			p.conn, p.turnEnds = conn, now.Add(sellersTurn)
		case conn == p.conn && s.isOpening(p):
			p.expect(now.Add(sellersTurn))
		}
		p.announced = slices.DeleteFunc(p.announced, func(hash ln.Hash) bool { return !s.invoices.Awaits(hash) })
	}
	return due
}

func (s *acceptor) isOpening(p *seller) bool {
	channels := s.peers.ChannelsOf(p.id)
	return slices.ContainsFunc(channels, openingOnTrust) || slices.ContainsFunc(channels, unsigned) && s.owes(p)
}

func openingOnTrust(e *channel.Channel) bool {
	return e.Opening.Unconfirmed() && e.Status() == op.ChannelOpening
}

// Duty says why a payment that names one of our orders might fail if the node stopped now, or a debt stay unpaid, or is empty.
func (s *Buyer) Duty() string {
	if s.acceptor == nil {
		return ""
	}
	s.acceptor.followSellers()
	if len(s.acceptor.questions) > 0 {
		return "the hub has asked about a payment"
	}
	if len(s.acceptor.offerRequests) > 0 {
		return "a payer has asked for an invoice"
	}
	if slices.ContainsFunc(s.acceptor.placings, func(p *placing) bool { return p.sentOn != nil }) {
		return "the hub has yet to take the standing order"
	}
	for _, p := range s.acceptor.sellers {
		if len(p.announced) > 0 {
			return "the hub is opening a channel for a payment"
		}
		if s.shared.Now.Before(p.turnEnds) && (s.acceptor.invoices.Receiving().Names(p.id) || s.acceptor.invoices.HasOpenOrder(p.id)) {
			return "the hub has yet to say whether it holds a payment"
		}
		if s.shared.Now.Before(p.turnEnds) && s.acceptor.owes(p) {
			return "the hub has yet to have its turn to pay what it owes"
		}
	}
	return ""
}
