package liquidity

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/mailbox"
)

// This file is the hub's end of a request for an invoice, which it makes for a payer that has only the wallet's Lightning address.
// It stores nothing. requested.go has the wallet's end.

// fetch is the tag of a request in the mailbox.
type fetch struct {
	number uint64
	call   *group.Call
}

var errNoRequests = &op.Error{Code: op.NotFound, Field: "node_id", Message: "is no wallet that takes requests for invoices from this node"}

// wakeable returns a wallet's standing order, or nil unless that asks for wakes.
func (s *Seller) wakeable(peer ln.NodeID) *standingOrder {
	if standing, _ := s.standingOf(peer); standing != nil && standing.Requests && s.shared.Sell.Admits(peer, standing.Token) {
		return standing
	}
	return nil
}

// postMessage takes an onion message, such as an invoice request for one of the wallet's offers.
func (s *Seller) postMessage(r *op.PostMessage, call *group.Call) {
	if standing := s.wakeable(r.Peer); standing == nil || standing.ID != r.Order {
		call.Reply(errNoRequests)
		return
	}
	entry := &mailbox.Entry{Message: func() lnwire.Message { return &lnwire.OnionMessage{PathKey: r.PathKey, Packet: r.Packet} }}
	if err := s.mailbox.Post(r.Peer, entry, s.shared.Now); err != nil {
		call.Reply(err)
		return
	}
	call.Reply(&op.Done{})
}

func (s *Seller) requestInvoice(r *op.RequestInvoice, call *group.Call) {
	standing := s.wakeable(r.Peer)
	if standing == nil {
		call.Reply(errNoRequests)
		return
	}
	f := &fetch{number: s.env.Rand().Uint64(), call: call}
	entry := &mailbox.Entry{
		Message: func() lnwire.Message {
			m := &lnwire.InvoiceRequest{Number: f.number, Amount: r.Amount, DescriptionHash: r.DescriptionHash, Fee: s.feeNow(standing, r.Amount)}
			if format.Has(format.DatedRequests) {
				m.Time = uint32(s.shared.Date().Unix())
			}
			return m
		},
		Answered: true, Dropped: func(why *op.Error) { call.Reply(why) }, Tag: f,
	}
	if err := s.mailbox.Post(r.Peer, entry, s.shared.Now); err != nil {
		call.Reply(err)
	}
}

// feeNow is as in lnwire.InvoiceRequest.
func (s *Seller) feeNow(standing *standingOrder, amount ln.Msat) ln.Msat {
	if s.withRoom(standing.Peer, amount) != nil {
		return 0
	}
	if quote := s.quoteFor(standing); quote != nil {
		if fee, refusal := quote.Fee(amount); refusal == nil {
			return fee
		}
	}
	return amount
}

func (s *Seller) receiveInvoice(from ln.NodeID, m *lnwire.InvoiceAnswer) {
	entry := s.mailbox.Remove(from, func(e *mailbox.Entry) bool {
		f, ok := e.Tag.(*fetch)
		return ok && f.number == m.Number
	})
	if entry == nil {
		return
	}
	switch call := entry.Tag.(*fetch).call; {
	case m.Invoice != "":
		call.Reply(&op.RequestedInvoice{Text: m.Invoice})
	case m.Refusal == lnwire.RefusedAlways: // A wallet that was restored from its seed knows of no order to take back.
		if standing, _ := s.standingOf(from); standing != nil && standing.Requests {
			standing.Requests = false
			s.env.Put(idKey(keyspace.StandingOrders, standing.ID), codec.Marshal(standing))
		}
		call.Reply(errNoRequests)
	case m.Refusal == lnwire.RefusedAmount:
		call.Reply(op.BadField("amount_msat", "is outside the range that the wallet takes"))
	case m.Refusal == lnwire.RefusedFee:
		call.Reply(op.Errorf(op.Rejected, "the wallet has no room for this amount, and cannot buy it within its fee limit"))
	default:
		call.Reply(op.Errorf(op.Unavailable, "the wallet cannot make an invoice just now"))
	}
}
