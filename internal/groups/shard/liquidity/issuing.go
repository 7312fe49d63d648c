package liquidity

import (
	"cmp"
	"crypto/hmac"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/network/destination"
	"harborlane.example/spliced/internal/protocol/invoices"
)

// This file answers the invoice requests for a wallet's offers. Anybody can send one, so an invoice gets no row until it is paid.

// maxOfferRequests may wait for the chain to be read.
const maxOfferRequests = 16

func (s *acceptor) startOffers(r *service.Registry) {
	service.OnCall(r, func(c *op.CreateOffer, call *group.Call) { call.Reply(s.createOffer(c)) })
	service.OnCall(r, func(w *op.WithdrawOffer, call *group.Call) { call.Reply(s.withdrawOffer(w)) })
	service.Answer(r, s.listOffers)
	service.OnCall(r, func(_ *op.AnswerOffer, call *group.Call) {
		if len(s.offerRequests) >= maxOfferRequests {
			call.Reply(errTooManyInquiries)
			return
		}
		s.offerRequests = append(s.offerRequests, call)
	})
	r.OnStep(service.Prepare, s.answerOfferRequests)
}

// answerOfferRequests runs only once the chain has been read, since a path's constraints need the height.
func (s *acceptor) answerOfferRequests() (due time.Time) {
	for _, call := range s.offerRequests {
		call.Reply(s.answerOffer(call.Request.(*op.AnswerOffer)))
	}
	s.offerRequests = nil
	return due
}

func (s *acceptor) answerOffer(r *op.AnswerOffer) any {
	request, err := bolt12.DecodeRequest(r.Request)
	if err != nil || !hmac.Equal(r.PathID, s.offerPathID(request.Offer.Metadata)) {
		return errNoOffer
	}
	offer := &request.Offer
	key, ours := s.keyOf(offer)
	if !ours {
		return errNoOffer
	}
	id, hub := op.OfferID(offer.Metadata), offer.Paths[0].Introduction.Node
	terms := invoices.Offered{
		Offer: id, Request: slices.Concat(request.PayerID[:], request.Metadata),
		Amount: cmp.Or(request.Amount, ln.Msat(offer.Amount)), Note: cmp.Or(destination.SafeText(request.Note), offer.Description),
		Expires: s.shared.Now.Truncate(time.Second).Add(invoices.OfferedFor), FinalDelta: uint16(s.finalDelta),
	}
	policy, order, row := s.invoices.Receiving(), s.placedWith(hub), s.storedOffer(id)
	switch {
	case row != nil && row.Withdrawn:
		return &op.OfferAnswer{Refusal: "the offer has been withdrawn"}
	case !offer.Expires.IsZero() && s.shared.Now.After(offer.Expires):
		return &op.OfferAnswer{Refusal: "the offer has expired"}
	case !policy.Names(hub) || order == nil || s.shared.Trust.Halted:
		return &op.OfferAnswer{Refusal: "the wallet takes no payments just now"}
	case !policy.Covers(terms.Amount) && !s.hasRoom(hub, terms.Amount) || terms.Amount > ln.MaxMoney.Msat():
		return &op.OfferAnswer{Refusal: fmt.Sprintf("the wallet takes no payment of %d msat", terms.Amount)}
	}
	invoice, err := s.invoiceFor(request, key, terms, order)
	if errors.Is(err, errRequestPaid) {
		return &op.OfferAnswer{Refusal: op.RequestPaid}
	} else if err != nil {
		return op.Errorf(op.Invalid, "%v", err)
	}
	s.seller(hub).awaitPayer(s.shared.Now)
	return &op.OfferAnswer{Invoice: invoice.Encode()}
}

var errRequestPaid = errors.New(op.RequestPaid)

func (s *acceptor) invoiceFor(request *bolt12.Request, key curve.Scalar, terms invoices.Offered, order *placed) (*bolt12.Invoice, error) {
	use := &op.PlaceStandingOrder{Peer: order.Hint.Node, Amount: terms.Amount}
	if s.invoices.Receiving().FeeLimit > 0 { // Rounded, so that requests renew the hub's trust at most once an hour.
		use.Until = terms.Expires.Truncate(invoices.OfferedFor).Add(invoices.OfferedFor)
	}
	pathID, hash := s.invoices.Seal(terms)
	if pathID == nil {
		return nil, errRequestPaid
	}
	// Each path names the standing order. Their limits tell the payer how to split, and the twin tells the hub one from the next.
	ways, hints := s.inParts(use.Peer, terms.Amount), HintsTo(s.use(order, use).Hint)
	if ways == nil {
		ways = []op.Channel{{Receivable: ln.MaxMoney.Msat()}}
	}
	// Payers add blocks to hide the route's length, so any expiry that the hub would take now is allowed.
	bounds := &onion.Constraints{MaxExpiry: uint32(s.shared.Tip) + htlc.MaxExpiry, MinHTLC: 1}
	var paths []ln.PaymentPath
	for i, way := range ways {
		hint := hints[i%len(hints)][0]
		path, err := s.pathFrom(hint, curve.NewSecret(s.env.Rand()), onion.HopData{Relay: &hint.Policy, Constraints: bounds}, onion.HopData{PathID: pathID})
		if err != nil {
			return nil, err
		}
		whole := hint.Policy
		whole.ExpiryDelta += terms.FinalDelta + OpeningBlocks
		paths = append(paths, ln.PaymentPath{Path: path, Policy: whole, MinHTLC: 1, MaxHTLC: way.Receivable})
	}
	return request.Invoice(bolt12.InvoiceTerms{
		Paths:   paths,
		Created: terms.Expires.Add(-invoices.OfferedFor), Expiry: invoices.OfferedFor, Hash: hash, Amount: terms.Amount, Features: lnwire.Features(nil).Offer(lnwire.BasicMPP),
	}, key)
}
