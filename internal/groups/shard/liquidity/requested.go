package liquidity

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/invoices"
)

// This file is the wallet's end of a request for an invoice. Anybody who knows its Lightning address can cause one,
// so those that nobody pays need no row, and leave no trace.

const (
	// OpeningBlocks may be found while a payment's channel is opened, so its invoice asks for that many more.
	OpeningBlocks = 2
	// maxRequested bounds the unpaid invoices that have a row, and so are listed with their text once they are paid.
	maxRequested = 16
)

// requested lists the invoices of this kind that have a row and may be unpaid, oldest first.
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
		answer.Invoice = s.makeRequested(from, m, policy, order)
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

// makeRequested returns the text of a new invoice, which is empty if it can make none now.
func (s *acceptor) makeRequested(hub ln.NodeID, m *lnwire.InvoiceRequest, policy *op.Receiving, order *placed) string {
	created := s.shared.Date().Truncate(time.Second)
	add := &op.AddInvoice{Amount: m.Amount, FinalDelta: s.finalDelta, Expires: created.Add(invoices.RequestedFor)}
	if !s.invoices.SealRequested(add) {
		return ""
	}
	// A slow clock still measures the invoice's life, but the payer reads its date by a true one.
	dated := group.Later(created, time.Unix(int64(m.Time), 0))
	inv := invoice.Invoice{
		Network: s.network, Payee: s.shared.Ring.NodeID(), Amount: m.Amount, DescriptionHash: &m.DescriptionHash, Hash: add.Hash, Secret: add.Secret,
		Created: dated, Expiry: invoices.RequestedFor, FinalDelta: s.finalDelta + OpeningBlocks, Features: invoice.OwnFeatures(false),
	}
	use := &op.PlaceStandingOrder{Peer: hub, Amount: m.Amount}
	if policy.FeeLimit > 0 {
		use.Until = add.Expires
	}
	inv.Hints = HintsTo(s.use(order, use).Hint)
	text, err := inv.Encode(s.shared.Ring.NodeKey())
	if err != nil {
		return ""
	}
	add.Text = text
	s.keepRequested(add)
	s.seller(hub).awaitPayer(s.shared.Now)
	return text
}

// keepRequested gives an invoice a row, unless too many are unpaid.
func (s *acceptor) keepRequested(add *op.AddInvoice) {
	list := new(requested)
	if data := s.env.Get([]byte(keyspace.RequestedInvoices)); data != nil {
		codec.StoredIn(data, list)
	}
	list.Invoices = slices.DeleteFunc(list.Invoices, func(r requestedInvoice) bool { return !s.invoices.IsOpen(r.Hash) })
	if len(list.Invoices) < maxRequested && s.invoices.AddRequested(add) {
		list.Invoices = append(list.Invoices, requestedInvoice{Hash: add.Hash, Made: s.shared.Now})
		s.env.Put([]byte(keyspace.RequestedInvoices), codec.Marshal(list))
	}
}
