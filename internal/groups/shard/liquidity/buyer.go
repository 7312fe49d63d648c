package liquidity

import (
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Buyer asks a hub for its prices, and orders channels from it.
type Buyer struct {
	env       group.Env
	shared    *channel.Env
	peers     Peers
	inquiries []*inquiry
	// acceptor is nil on a hub.
	acceptor *acceptor
}

// BuyerConfig is what a Buyer works with.
type BuyerConfig struct {
	Env      group.Env
	Shared   *channel.Env
	Peers    Peers
	Invoices Invoices
	// Network and FinalDelta are for the invoices that the hub asks for.
	Network    string
	FinalDelta uint32
}

// StartBuyer returns a shard's Buyer. A hub's refuses every request.
func StartBuyer(r *service.Registry, cfg BuyerConfig) *Buyer {
	s := &Buyer{env: cfg.Env, shared: cfg.Shared, peers: cfg.Peers}
	service.OnCall(r, s.inquire)
	if !s.shared.Coordinator {
		service.Answer(r, func(*op.GetReceiving) *op.Receiving { return new(*cfg.Invoices.Receiving()) })
		service.OnMessage(r, s.receiveAnswer)
		r.OnStep(service.Prepare, s.tickInquiries)
		s.acceptor = &acceptor{Buyer: s, invoices: cfg.Invoices, network: cfg.Network, finalDelta: cfg.FinalDelta}
		s.acceptor.start(r)
		for _, a := range s.acceptor.accepted {
			s.acceptor.loadSeller(a.Peer)
		}
	}
	return s
}

// Trusts reports whether we have ordered a channel from a peer, and so accept a zero-conf channel from it. Until it
// confirms, such a channel pays only the invoices that trust that peer.
func (s *Buyer) Trusts(peer ln.NodeID) bool { return s.shared.Now.Before(s.trustedUntil(peer)) }

// HasOrderedFrom reports whether we ever have.
func (s *Buyer) HasOrderedFrom(peer ln.NodeID) bool { return !s.trustedUntil(peer).IsZero() }

func (s *Buyer) trust(peer ln.NodeID, until time.Time) {
	if until.After(s.trustedUntil(peer)) {
		s.env.Put(trustKey(peer), codec.Marshal(until))
	}
	s.acceptor.seller(peer)
}

func trustKey(id ln.NodeID) []byte { return append([]byte(keyspace.TrustedPeers), id[:]...) }

func (s *Buyer) trustedUntil(id ln.NodeID) (until time.Time) {
	if data := s.env.Get(trustKey(id)); data != nil {
		codec.StoredIn(data, &until)
	}
	return until
}

// answerTimeout is how long a caller waits for the hub to connect and answer.
const answerTimeout = 15 * time.Second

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

func (s *Buyer) inquire(r *op.OrderChannel, call *group.Call) {
	switch {
	case s.shared.Coordinator:
		call.Reply(op.Errorf(op.Unsupported, "a hub buys no channels"))
	case len(s.inquiries) >= maxInquiries:
		call.Reply(errTooManyInquiries)
	default:
		s.inquiries = append(s.inquiries, &inquiry{OrderChannel: r, call: call, deadline: s.shared.Now.Add(answerTimeout)})
	}
}

func (s *Buyer) tickInquiries() (wake time.Time) {
	s.inquiries = slices.DeleteFunc(s.inquiries, func(q *inquiry) bool {
		switch conn := s.peers.Conn(q.Peer); {
		case q.done:
		case !s.shared.Now.Before(q.deadline):
			q.reply(errHubSilent)
		case conn == nil:
		case !conn.Init.Has(lnwire.ZeroConf) || !conn.Init.Coordinator && !conn.Init.Has(lnwire.SupportsLSPS):
			q.reply(errNoSale)
		case q.conn != conn:
			s.ask(conn, q)
		}
		if !q.done {
			wake = group.Sooner(wake, q.deadline)
		}
		return q.done
	})
	return wake
}

var (
	errNoSale           = op.Errorf(op.Unsupported, "the peer sells no channels and no capacity")
	errTooManyInquiries = op.Errorf(op.Busy, "too many requests are waiting for the hub")
	errHubSilent        = op.Errorf(op.PeerOffline, "the hub did not answer within %v", answerTimeout)
	errBadToken         = op.BadField("token", "is not one that the hub takes")
)

func (s *Buyer) ask(conn *channel.Conn, q *inquiry) {
	var id [16]byte
	_, _ = s.env.Rand().Read(id[:]) // it cannot fail
	q.id, q.conn = hex.EncodeToString(id[:]), conn
	m := &lnwire.LSPS{JSON: lsps.Ask(q.id, lsps.GetInfo, lsps.InfoParams{Token: q.Token})}
	if q.quote != nil {
		m.JSON = lsps.Ask(q.id, lsps.Buy, lsps.BuyParams{Quote: *q.quote, Amount: new(lsps.Amount(q.Amount))})
	}
	conn.Out = append(conn.Out, m)
	s.peers.Flush(q.Peer)
}

func (s *Buyer) receiveAnswer(from ln.NodeID, m *lnwire.LSPS) {
	i := slices.IndexFunc(s.inquiries, func(q *inquiry) bool { return q.Peer == from })
	if i < 0 {
		return
	}
	answer, err := lsps.ParseResponse(m.JSON)
	if err != nil {
		s.peers.Complain(from, "ignoring an LSPS message", "reason", err)
		return
	}
	for _, q := range s.inquiries[i:] {
		switch {
		case q.done || q.conn != s.peers.Conn(from) || !answer.Answers(q.id):
		case q.quote == nil:
			s.takeMenu(q, answer)
		default:
			s.takeBought(q, answer)
		}
	}
}

func (s *Buyer) takeMenu(q *inquiry, answer *lsps.Response) {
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
	if init := q.conn.Init; init.Coordinator && init.Has(lnwire.QueuedPushes) { // A hub of 0.5.0 goes by a capacity that it does not tell.
		q.order.Reserve = channel.BuyersReserve(init, (q.Amount - q.order.Fee).Sat())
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

func (s *Buyer) takeBought(q *inquiry, answer *lsps.Response) {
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
	s.trust(q.Peer, q.order.Expires.Add(orderHold))
	q.order.Hint = ln.Hop{Node: q.Peer, Channel: ln.ShortID(bought.Order), Policy: ln.Policy{ExpiryDelta: bought.ExpiryDelta}}
	q.reply(&q.order)
}

func refusedBy(err error) *op.Error {
	refusal, ok := errors.AsType[*lsps.Error](err)
	switch {
	case !ok:
		return op.Errorf(op.Rejected, "the hub's answer is malformed: %.200q", err.Error())
	case refusal.Code == lsps.BadToken:
		return errBadToken
	case refusal.Code == lsps.MethodNotFound:
		return errNoSale
	}
	return op.Errorf(op.Rejected, "the hub refused with %v", refusal)
}
