package liquidity

import (
	"log/slog"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/groups/shard/mailbox"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/channel/splicing"
)

// Seller takes orders for channels, holds the first payment to each, and has its channel opened and paid for.
type Seller struct {
	env        group.Env
	newID      func(buyer ln.NodeID) ln.ShortID
	slotOf     func(ln.NodeID) slot.Slot
	mailbox    *mailbox.Mailbox
	shared     *channel.Env
	chain      Chain
	shard      Shard
	htlcSwitch htlc.Router
	feed       *feed.Feed
	log        *slog.Logger

	orders   orderBook
	standing standingBook
	// closed says that the node is about to stop.
	closed    bool
	splitAsks map[paymentID]splitAsk
}

// SellerConfig is what a Seller works with.
type SellerConfig struct {
	Env group.Env
	// NewID draws an id for an order.
	NewID   func(buyer ln.NodeID) ln.ShortID
	SlotOf  func(ln.NodeID) slot.Slot
	Mailbox *mailbox.Mailbox
	// Shared has the time, the node's keys and its prices.
	Shared *channel.Env
	Chain  Chain
	Shard  Shard
	Switch htlc.Router
	Feed   *feed.Feed
	Log    *slog.Logger
}

// StartSeller loads a shard's orders. Only a hub takes new ones.
func StartSeller(r *service.Registry, cfg SellerConfig) *Seller {
	s := &Seller{
		env: cfg.Env, newID: cfg.NewID, slotOf: cfg.SlotOf, mailbox: cfg.Mailbox, shared: cfg.Shared, chain: cfg.Chain, shard: cfg.Shard,
		htlcSwitch: cfg.Switch, feed: cfg.Feed, log: cfg.Log,
	}
	s.loadOrders()
	s.loadTrials()
	r.OnStep(service.Prepare, func() (due time.Time) {
		s.tickOrders()
		return due
	})
	r.OnStep(service.Review, s.orders.due)
	if s.shared.Coordinator {
		service.OnMessage(r, s.receive)
		service.OnMessage(r, s.receiveAnswer)
		service.OnMessage(r, s.receiveStandingOrder)
		service.OnMessage(r, s.receivePriceAnswer)
		service.OnMessage(r, s.receiveInvoice)
		service.OnCall(r, s.requestInvoice)
		service.OnCall(r, s.postMessage)
	}
	return s
}

// Order returns the peer that has placed an order, and the shard's epoch at that time. A standing order counts as older than
// any restore, since it has the same id in every history.
func (s *Seller) Order(id ln.ShortID) (peer ln.NodeID, epoch uint64, ok bool) {
	if o := s.orders.byID[id]; o != nil {
		return o.Peer, o.Epoch, true
	}
	if standing := s.standingOrder(id); standing != nil {
		return standing.Peer, 0, true
	}
	return peer, 0, false
}

// Holds reports whether an offer is waiting with its order.
func (s *Seller) Holds(offer *htlc.Outgoing) bool {
	o := s.orders.orderOf(offer)
	return o != nil && slices.ContainsFunc(o.Parts, func(p orderPart) bool { return htlc.SameOrigin(p.Origin, offer.Origin) })
}

// Orders yields the id of each order with its peer.
func (s *Seller) Orders(yield func(ln.ShortID, ln.NodeID) bool) {
	for _, o := range s.orders.all {
		if !yield(o.ID, o.Peer) {
			return
		}
	}
}

func everyPart(*orderPart) bool { return true }

// Surrender hands over the payments that it holds. It is for a store that may be a stale backup, since they may have been passed on.
func (s *Seller) Surrender(take func(payee ln.NodeID, part htlc.Outgoing)) {
	for _, o := range s.orders.active {
		for _, part := range s.takeParts(o, everyPart) {
			take(o.Peer, part)
		}
	}
}

// Close refuses the payments that it holds, and holds no more.
func (s *Seller) Close() {
	s.closed = true
	for _, o := range s.orders.active {
		s.refuseParts(o, htlc.ErrAbsent(o.ID), everyPart)
	}
}

func (s *Seller) receive(buyer ln.NodeID, m *lnwire.LSPS) {
	request, refusal := lsps.ParseRequest(m.JSON)
	var result any
	if refusal == nil {
		result, refusal = s.serve(buyer, &request)
	}
	conn := s.shard.Conn(buyer)
	conn.Out = append(conn.Out, &lnwire.LSPS{JSON: request.Answer(result, refusal)})
}

func (s *Seller) serve(buyer ln.NodeID, r *lsps.Request) (any, *lsps.Error) {
	switch r.Method {
	case lsps.ListProtocols:
		return lsps.Protocols{Protocols: []int{2}}, r.Bind(&struct{}{})
	case lsps.GetInfo:
		var p lsps.InfoParams
		if err := r.Bind(&p, "token"); err != nil {
			return nil, err
		}
		menu, refusal := s.menuFor(buyer, p.Token)
		if refusal == nil && len(s.shard.ChannelsOf(buyer)) > 0 {
			splicing.AdmitBuyer(&s.shared.Node, buyer)
		}
		return menu, refusal
	case lsps.Buy:
		var p lsps.BuyParams
		if err := r.Bind(&p, "opening_fee_params", "payment_size_msat"); err != nil {
			return nil, err
		}
		return s.takeOrder(buyer, s.shard.Conn(buyer).Init, &p)
	}
	return nil, &lsps.Error{Code: lsps.MethodNotFound, Message: "method not found"}
}
