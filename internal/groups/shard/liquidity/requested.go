package liquidity

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// This file is the wallet's end of a request for an invoice. Anybody who knows its Lightning address can cause one,
// so those that nobody pays are bounded, and leave no trace.

const (
	// OpeningBlocks may be found while a payment's channel is opened, so its invoice asks for that many more.
	OpeningBlocks = 2
	// requestedFor is how long a requested invoice lasts, and requestedAtLeast how long if a newer one needs its place.
	requestedFor     = 10 * time.Minute
	requestedAtLeast = time.Minute
	maxRequested     = 16
	// payersTurn keeps a woken app running for the payment that is likely to follow, which spares it a second wake.
	payersTurn = 5 * time.Second
)

// requested lists the invoices of this kind that may be unpaid, oldest first.
type requested struct {
	Invoices []requestedInvoice `cbor:"1,keyasint"`
}

type requestedInvoice struct {
	Hash ln.Hash   `cbor:"1,keyasint"`
	Made time.Time `cbor:"2,keyasint"`
}

func (s *acceptor) answerRequest(from ln.NodeID, m *lnwire.InvoiceRequest) {
	answer := &lnwire.InvoiceAnswer{Number: m.Number}
	policy, order, parts := s.invoices.Receiving(), s.placedWith(from), s.inParts(from, m.Amount)
	switch {
	case !policy.Names(from):
		answer.Refusal = lnwire.RefusedAlways
	case m.Amount == 0 || !policy.Covers(m.Amount):
		answer.Refusal = lnwire.RefusedAmount
	case parts == nil && (m.Fee >= m.Amount || m.Fee > policy.LimitFor(m.Amount)):
		answer.Refusal = lnwire.RefusedFee
	case order != nil && !s.shared.Trust.Halted:
		answer.Invoice = s.makeRequested(from, m, policy, order, parts)
	}
	send(s.peers, from, answer)
}

func (s *acceptor) channelsWith(hub ln.NodeID) (views []op.Channel) {
	for _, e := range s.peers.ChannelsOf(hub) {
		if e.Listed() {
			views = append(views, *e.View())
		}
	}
	return views
}

// inParts is op.InParts.
func (s *acceptor) inParts(hub ln.NodeID, amount ln.Msat) []op.Channel {
	return op.InParts(s.channelsWith(hub), hub, amount)
}

// hasRoom reports whether a payment need buy none.
func (s *acceptor) hasRoom(hub ln.NodeID, amount ln.Msat) bool {
	return s.inParts(hub, amount) != nil || slices.ContainsFunc(s.channelsWith(hub), func(c op.Channel) bool { return c.Receivable >= amount })
}

// makeRequested stores an invoice and returns its text, which is empty if it can make none now.
func (s *acceptor) makeRequested(hub ln.NodeID, m *lnwire.InvoiceRequest, policy *op.Receiving, order *placed, parts []op.Channel) string {
	list, ok := s.makeRoomForRequested()
	if !ok {
		return ""
	}
	add := &op.AddInvoice{Preimage: new(ln.Preimage), Amount: m.Amount, FinalDelta: s.finalDelta, Requested: true}
	_, _ = s.env.Rand().Read(add.Preimage[:]) // it cannot fail
	_, _ = s.env.Rand().Read(add.Secret[:])
	add.Hash = add.Preimage.Hash()
	inv := invoice.Invoice{
		Network: s.network, Payee: s.shared.Ring.NodeID(), Amount: m.Amount, DescriptionHash: &m.DescriptionHash, Hash: add.Hash, Secret: add.Secret,
		Created: s.shared.Date().Truncate(time.Second), Expiry: requestedFor, FinalDelta: s.finalDelta + OpeningBlocks, Features: invoice.OwnFeatures(false),
	}
	add.Expires = inv.Expires()
	use := &op.PlaceStandingOrder{Peer: hub, Amount: m.Amount}
	if policy.FeeLimit > 0 {
		add.FollowPolicy(policy)
		use.Until = add.Expires
	}
	if inv.Hints = op.HintsTo(parts); parts == nil {
		inv.Hints = [][]ln.Hop{{s.use(order, use).Hint}}
	}
	text, err := inv.Encode(s.shared.Ring.NodeKey())
	add.Text = text
	if err != nil || !s.invoices.AddRequested(add) {
		return ""
	}
	list.Invoices = append(list.Invoices, requestedInvoice{Hash: add.Hash, Made: s.shared.Now})
	s.env.Put([]byte(keyspace.RequestedInvoices), codec.Marshal(list))
	s.seller(hub).expect(s.shared.Now.Add(payersTurn))
	return text
}

// makeRoomForRequested withdraws the oldest unpaid invoice if there are too many. Refusing instead would let a few requests shut out every payer.
func (s *acceptor) makeRoomForRequested() (list *requested, ok bool) {
	list = new(requested)
	if data := s.env.Get([]byte(keyspace.RequestedInvoices)); data != nil {
		codec.StoredIn(data, list)
	}
	list.Invoices = slices.DeleteFunc(list.Invoices, func(r requestedInvoice) bool { return !s.invoices.IsOpen(r.Hash) })
	for i, r := range list.Invoices {
		if len(list.Invoices) >= maxRequested && s.shared.Now.Sub(r.Made).Abs() >= requestedAtLeast && s.invoices.WithdrawRequested(r.Hash) {
			list.Invoices = slices.Delete(list.Invoices, i, i+1)
			break
		}
	}
	return list, len(list.Invoices) < maxRequested
}
