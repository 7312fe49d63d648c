package shard

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/group"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/lsps"
	"harborlane.example/spliced/internal/op"
)

// This file is bLIP 52's talk before a first payment, from both ends. A hub answers, and any other node asks.

func (s *shard) receiveLSPS(r *remote, data []byte) {
	if !s.Coordinator {
		s.receiveAnswer(r, data)
		return
	}
	request, refusal := lsps.ParseRequest(data)
	var result any
	if refusal == nil {
		result, refusal = s.serve(r, &request)
	}
	r.conn.Out = append(r.conn.Out, &lnwire.LSPS{JSON: request.Answer(result, refusal)})
}

func (s *shard) serve(buyer *remote, r *lsps.Request) (any, *lsps.Error) {
	switch r.Method {
	case lsps.ListProtocols:
		return lsps.Protocols{Protocols: []int{2}}, r.Bind(&struct{}{})
	case lsps.GetInfo:
		var p lsps.InfoParams
		if err := r.Bind(&p, "token"); err != nil {
			return nil, err
		}
		menu, refusal := s.Sell.Menu(s.Ring, buyer.id, p.Token, s.shared.Now)
		if refusal == nil && len(buyer.channels) > 0 {
			s.shared.Admit(buyer.id)
		}
		return menu, refusal
	case lsps.Buy:
		var p lsps.BuyParams
		if err := r.Bind(&p, "opening_fee_params", "payment_size_msat"); err != nil {
			return nil, err
		}
		return s.takeOrder(buyer.id, buyer.conn.Init, &p)
	}
	return nil, &lsps.Error{Code: lsps.MethodNotFound, Message: "method not found"}
}

func trustKey(id ln.NodeID) []byte { return append([]byte(keyspace.TrustedPeers), id[:]...) }

func (s *shard) trustedUntil(id ln.NodeID) (until time.Time) {
	if data := s.env.Get(trustKey(id)); data != nil {
		codec.StoredIn(data, &until)
	}
	return until
}

// maxInquiries bounds the callers that wait for a peer's answer.
const maxInquiries = 1024

// inquiry is an OrderChannel that waits for the peer.
type inquiry struct {
	*op.OrderChannel
	call     *group.Call
	deadline time.Time
	// quote is set once one has been chosen, and order then says what it costs.
	quote *lsps.Quote
	order op.ChannelOrder
	// id is that of the request which was sent on this conn. A new connection has it asked again.
	id   string
	conn *channel.Conn
	done bool
}

func (q *inquiry) reply(answer any) {
	q.call.Reply(answer)
	q.done = true
}

func (s *shard) inquire(r *op.OrderChannel, call *group.Call) {
	switch {
	case s.Coordinator:
		call.Reply(op.Errorf(op.Unsupported, "a hub buys no channels"))
	case len(s.inquiries) >= maxInquiries:
		call.Reply(op.Errorf(op.Busy, "too many requests are waiting for the hub"))
	default:
		s.inquiries = append(s.inquiries, &inquiry{OrderChannel: r, call: call, deadline: s.shared.Now.Add(connectTimeout)})
	}
}

func (s *shard) tickInquiries() (wake time.Time) {
	s.inquiries = slices.DeleteFunc(s.inquiries, func(q *inquiry) bool {
		switch r := s.peers[q.Peer]; {
		case q.done:
		case !s.shared.Now.Before(q.deadline):
			q.reply(op.Errorf(op.PeerOffline, "the hub did not answer within %v", connectTimeout))
		case r == nil || r.conn == nil:
		case !r.conn.Init.Has(lnwire.ZeroConf) || !r.conn.Init.Coordinator && !r.conn.Init.Has(lnwire.SupportsLSPS):
			q.reply(errNoSale)
		case q.conn != r.conn:
			s.ask(r, q)
		}
		if !q.done {
			wake = group.Sooner(wake, q.deadline)
		}
		return q.done
	})
	return wake
}

var errNoSale = op.Errorf(op.Unsupported, "the peer sells no channels and no capacity")

func (s *shard) ask(r *remote, q *inquiry) {
	var id [16]byte
	_, _ = s.env.Rand().Read(id[:]) // it cannot fail
	q.id, q.conn = hex.EncodeToString(id[:]), r.conn
	m := &lnwire.LSPS{JSON: lsps.Ask(q.id, lsps.GetInfo, lsps.InfoParams{Token: q.Token})}
	if q.quote != nil {
		m.JSON = lsps.Ask(q.id, lsps.Buy, lsps.BuyParams{Quote: *q.quote, Amount: new(lsps.Amount(q.Amount))})
	}
	r.conn.Out = append(r.conn.Out, m)
	s.flush(r)
}

func (s *shard) receiveAnswer(r *remote, data []byte) {
	i := slices.IndexFunc(s.inquiries, func(q *inquiry) bool { return q.Peer == r.id })
	if i < 0 {
		return
	}
	answer, err := lsps.ParseResponse(data)
	if err != nil {
		s.complain(r, "ignoring an LSPS message", "reason", err)
		return
	}
	for _, q := range s.inquiries[i:] {
		switch {
		case q.done || q.conn != r.conn || !answer.Answers(q.id):
		case q.quote == nil:
			s.takeMenu(q, answer)
		default:
			s.takeBought(q, answer)
		}
	}
}

func (s *shard) takeMenu(q *inquiry, answer *lsps.Response) {
	var menu lsps.Menu
	if err := answer.Bind(&menu); err != nil {
		q.reply(refusedBy(err))
		return
	}
	refusal := errNoSale
	for i := range menu.Quotes {
		quote := &menu.Quotes[i]
		switch fee, err := quote.Fee(q.Amount); {
		case err != nil:
			refusal = op.BadField("amount_msat", "the hub takes amounts from %d to %d msat, that are more than its fee", quote.MinPayment, quote.MaxPayment)
		case quote.Expires().Sub(s.shared.Now) < time.Minute:
			refusal = op.Errorf(op.Unavailable, "the hub's quote has expired; check this device's clock")
		case q.quote == nil || fee < q.order.Fee:
			q.quote, q.order = quote, op.ChannelOrder{Peer: q.Peer, Fee: fee, Expires: quote.Expires()}
		}
	}
	switch {
	case q.quote == nil:
		q.reply(refusal)
	case q.FeeLimit == 0:
		q.reply(&q.order)
	case q.order.Fee > q.FeeLimit:
		q.reply(op.BadField("opening_fee_limit_msat", "the hub asks %d msat for a channel, and the limit is %d", q.order.Fee, q.FeeLimit))
	default:
		q.conn = nil
	}
}

func (s *shard) takeBought(q *inquiry, answer *lsps.Response) {
	var bought lsps.Bought
	switch err := answer.Bind(&bought); {
	case err != nil:
		q.reply(refusedBy(err))
		return
	case bought.Order == 0:
		q.reply(op.Errorf(op.Rejected, "the hub's answer names no order"))
		return
	}
	// The invoice ends within a day, however long the seller keeps its price.
	q.order.Expires = group.Sooner(q.order.Expires, s.shared.Now.Add(24*time.Hour))
	if until := q.order.Expires.Add(orderHold); until.After(s.trustedUntil(q.Peer)) {
		s.env.Put(trustKey(q.Peer), codec.Marshal(until))
	}
	q.order.Hint = ln.Hop{Node: q.Peer, Channel: ln.ShortID(bought.Order), Policy: ln.Policy{ExpiryDelta: bought.ExpiryDelta}}
	q.reply(&q.order)
}

func refusedBy(err error) *op.Error {
	refusal, ok := errors.AsType[*lsps.Error](err)
	switch {
	case !ok:
		return op.Errorf(op.Rejected, "the hub's answer is malformed: %.200q", err.Error())
	case refusal.Code == lsps.BadToken:
		return op.BadField("token", "is not one that the hub takes")
	case refusal.Code == lsps.MethodNotFound:
		return errNoSale
	}
	return op.Errorf(op.Rejected, "the hub refused with %v", refusal)
}
