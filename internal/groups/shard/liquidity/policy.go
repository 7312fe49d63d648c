package liquidity

import (
	"bytes"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
)

// This file is the wallet's end of a standing order: it places one, and repeats it on each connection, so that a hub which has
// lost or forgotten it has it again. Package invoices keeps the fee policy, since it applies that to each payment.

// placed is a standing order that a hub has taken.
type placed struct {
	Hint  ln.Hop `cbor:"1,keyasint"`
	Token string `cbor:"2,keyasint,omitzero"`
	// Expires is zero if the hub keeps it for good.
	Expires time.Time `cbor:"3,keyasint,omitzero"`
	// Requests is what the hub was told.
	Requests bool `cbor:"4,keyasint,omitzero"`
}

// serves reports whether it will do for a request. It takes a nil order.
func (p *placed) serves(r *op.PlaceStandingOrder) bool {
	return p != nil && p.Token == r.Token && (p.Expires.IsZero() || !p.Expires.Before(r.Until))
}

func placedKey(hub ln.NodeID) []byte { return append([]byte(keyspace.PlacedOrders), hub[:]...) }

// placing is a standing order that waits for the hub's answer.
type placing struct {
	op.PlaceStandingOrder
	// call is nil for a repeat.
	call     *group.Call
	deadline time.Time
	number   uint64
	sentOn   *channel.Conn
	requests bool
}

func (p *placing) reply(answer any) {
	if p.call != nil {
		p.call.Reply(answer)
	}
}

func (s *acceptor) startPolicy(r *service.Registry) {
	service.Answer(r, s.setReceiving)
	service.OnCall(r, s.placeStandingOrder)
	service.OnMessage(r, s.receiveStandingAnswer)
	r.OnStep(service.Prepare, s.tickPlacings)
	if hub := s.invoices.Receiving().Hub; hub != (ln.NodeID{}) {
		s.loadSeller(hub)
	}
}

func (s *acceptor) setReceiving(r *op.SetReceiving) *op.Receiving {
	before := s.invoices.Receiving().Hub
	s.invoices.SetReceiving(r.Policy)
	for _, hub := range []ln.NodeID{before, r.Policy.Hub} {
		if hub != (ln.NodeID{}) { // It must hear whether to send requests.
			s.seller(hub).orderedOn = nil
		}
	}
	return &r.Policy
}

func (s *acceptor) placedWith(hub ln.NodeID) *placed {
	if data := s.env.Get(placedKey(hub)); data != nil {
		return codec.Stored[placed](data)
	}
	return nil
}

func (s *acceptor) placeStandingOrder(r *op.PlaceStandingOrder, call *group.Call) {
	conn, last := s.peers.Conn(r.Peer), s.placedWith(r.Peer)
	switch {
	case conn != nil && !conn.Init.Has(lnwire.StandingOrders):
		call.Reply(errNoStandingOrders)
	case last.serves(r) && (conn == nil || last.Requests == s.invoices.Receiving().Names(r.Peer)):
		call.Reply(s.use(last, r))
	case len(s.placings) >= maxInquiries:
		call.Reply(errTooManyInquiries)
	default:
		s.placings = append(s.placings, &placing{PlaceStandingOrder: *r, call: call, deadline: s.shared.Now.Add(answerTimeout)})
	}
}

var errNoStandingOrders = op.Errorf(op.Unsupported, "the peer takes no standing orders")

// use returns the order for one invoice, and trusts its hub for as long as that lasts.
func (s *acceptor) use(p *placed, r *op.PlaceStandingOrder) *op.ChannelOrder {
	if !r.Until.IsZero() {
		s.trust(r.Peer, r.Until.Add(orderHold+answerTimeout).Truncate(time.Minute).Add(time.Minute))
	}
	hint := p.Hint
	for _, e := range s.peers.ChannelsOf(r.Peer) {
		if e.Status() == op.ChannelOpen && e.Hint.Policy != (ln.Policy{}) { // The channel may have terms of its own.
			hint.Policy = e.Hint.Policy
			break
		}
	}
	if op.MayNeedParts(s.channelsWith(r.Peer), r.Peer, r.Amount) {
		hint.Channel = forParts(hint.Channel, r.Amount)
	} else {
		hint.Channel = withAmount(hint.Channel, r.Amount)
	}
	return &op.ChannelOrder{Peer: r.Peer, Expires: p.Expires, Hint: hint}
}

func (s *acceptor) tickPlacings() (due time.Time) {
	s.repeatStandingOrders()
	s.placings = slices.DeleteFunc(s.placings, func(p *placing) bool {
		switch conn := s.peers.Conn(p.Peer); {
		case !s.shared.Now.Before(p.deadline):
			p.reply(errHubSilent)
			return true
		case conn == nil:
		case !conn.Init.Has(lnwire.StandingOrders):
			p.reply(errNoStandingOrders)
			return true
		case conn != p.sentOn:
			p.sentOn, p.number, p.requests = conn, s.env.Rand().Uint64(), s.invoices.Receiving().Names(p.Peer)
			send(s.peers, p.Peer, &lnwire.StandingOrder{Number: p.number, Token: p.Token, Requests: p.requests})
			s.peers.Flush(p.Peer)
		}
		due = group.Sooner(due, p.deadline)
		return false
	})
	return due
}

// repeatStandingOrders also places the policy's first, if the hub was away or had not upgraded when that was set.
func (s *acceptor) repeatStandingOrders() {
	for _, p := range s.sellers {
		conn := s.peers.Conn(p.id)
		if conn == nil || conn == p.orderedOn {
			continue
		}
		p.orderedOn = conn
		repeat := &placing{PlaceStandingOrder: op.PlaceStandingOrder{Peer: p.id}, deadline: s.shared.Now.Add(answerTimeout)}
		if policy := s.invoices.Receiving(); policy.Names(p.id) {
			repeat.Token = policy.Token
		} else if last := s.placedWith(p.id); last != nil {
			repeat.Token = last.Token
		} else {
			continue
		}
		s.placings = append(s.placings, repeat)
	}
}

func (s *acceptor) receiveStandingAnswer(from ln.NodeID, m *lnwire.StandingAnswer) {
	i := slices.IndexFunc(s.placings, func(p *placing) bool { return p.Peer == from && p.sentOn != nil && p.number == m.Number })
	if i < 0 {
		return
	}
	p, last := s.placings[i], s.placedWith(from)
	s.placings = slices.Delete(s.placings, i, i+1)
	if m.Order == 0 {
		if last != nil && last.Token == p.Token {
			s.env.Delete(placedKey(from))
		}
		if m.BadToken {
			p.reply(errBadToken)
		} else {
			p.reply(op.Errorf(op.Busy, "the hub takes no more standing orders for now"))
		}
		return
	}
	taken := &placed{Hint: ln.Hop{Node: from, Channel: m.Order, Policy: m.Policy}, Token: p.Token, Requests: p.requests}
	if m.Days != 0 {
		taken.Expires = s.shared.Now.Add(time.Duration(m.Days) * day).Truncate(day)
	}
	if data := codec.Marshal(taken); !bytes.Equal(data, s.env.Get(placedKey(from))) {
		s.env.Put(placedKey(from), data)
	}
	p.reply(s.use(taken, &p.PlaceStandingOrder))
}

// answerPrice tells a hub whether we pay its price for room. It leaves the hub to ask again while we cannot judge.
func (s *acceptor) answerPrice(from ln.NodeID, m *lnwire.PriceOffer) {
	answer := &lnwire.PriceAnswer{ArrivalID: m.ArrivalID}
	if s.Trusts(from) {
		answer = s.invoices.JudgePrice(from, m)
	}
	if answer == nil {
		return
	}
	send(s.peers, from, answer)
	if answer.Total != 0 {
		s.seller(from).expect(s.shared.Now.Add(sellersTurn))
	}
}
