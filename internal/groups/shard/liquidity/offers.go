package liquidity

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// This file has a wallet's BOLT 12 offers. All that is secret about one follows from the seed and its text, so it outlasts
// any restore. Its row only lists it, and says whether it is withdrawn. See journal/issuing-offers.md.

// maxOffers counts the withdrawn ones too, since their rows must stay.
const maxOffers = 1000

var (
	errNoPolicy  = op.Errorf(op.Conflict, "an offer is reached through the hub of the policy for receiving, so set that first")
	errNotPlaced = op.Errorf(op.Unavailable, "the hub has not taken the wallet's standing order yet")
	errNoOffer   = &op.Error{Code: op.NotFound, Field: "offer", Message: "is no offer of this wallet's"}
)

func offerKey(id op.OfferID) []byte { return append([]byte(keyspace.Offers), id[:]...) }

func (s *acceptor) storedOffer(id op.OfferID) *op.Offer {
	if data := s.env.Get(offerKey(id)); data != nil {
		return codec.Stored[op.Offer](data)
	}
	return nil
}

// isRecalled reports whether a row comes from a peer's backup, and so has only the id of a withdrawn offer.
func isRecalled(row *op.Offer) bool { return row != nil && row.Text == "" }

func (s *acceptor) listOffers(*op.ListOffers) *op.Offers {
	all := slices.DeleteFunc(group.All[op.Offer](s.env, []byte(keyspace.Offers)), isRecalled)
	slices.SortStableFunc(all, func(a, b *op.Offer) int { return b.Created.Compare(a.Created) })
	return &op.Offers{Offers: all}
}

func (s *acceptor) createOffer(r *op.CreateOffer) any {
	secret := s.shared.Ring.Secret("offer id", []byte(r.Key))
	id, hub := op.OfferID(secret[:]), s.invoices.Receiving().Hub
	old, order := s.storedOffer(id), s.placedWith(hub)
	switch {
	case isRecalled(old):
		return &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "is that of an offer which was withdrawn before a restore"}
	case old != nil && (old.Amount != r.Amount || old.Description != r.Description || !old.Expires.Equal(r.Expires)):
		return &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "another offer has this key"}
	case old != nil:
		return old
	case !r.Expires.IsZero() && !r.Expires.After(s.shared.Now):
		return op.BadField("expires_at", "has passed")
	case r.Expires.Unix() > bolt12.LastSecond:
		return op.BadField("expires_at", "is too far away; leave it out for an offer that lasts")
	case hub == ln.NodeID{}:
		return errNoPolicy
	case order == nil || !order.Requests:
		return errNotPlaced
	case len(s.listOffers(nil).Offers) >= maxOffers:
		return op.Errorf(op.Rejected, "a wallet makes at most %d offers", maxOffers)
	}
	offer, err := s.makeOffer(id, order.Hint, r)
	if err != nil {
		return op.Errorf(op.Invalid, "%v", err)
	}
	row := s.rowOf(offer)
	s.env.Put(offerKey(id), codec.Marshal(row))
	return row
}

func (s *acceptor) makeOffer(id op.OfferID, hint ln.Hop, r *op.CreateOffer) (*bolt12.Offer, error) {
	session := s.shared.Ring.Secret("offer session", id[:], hint.Node[:], []byte(hint.Channel.String()))
	path, err := s.pathFrom(hint, session, onion.HopData{}, onion.HopData{PathID: s.offerPathID(id[:])})
	if err != nil {
		return nil, err
	}
	terms := bolt12.OfferTerms{Metadata: id[:], Amount: uint64(r.Amount), Description: r.Description, Expires: r.Expires, Paths: []ln.BlindedPath{path}}
	if s.shared.Chain != bolt12.MainChain {
		terms.Chains = []chainhash.Hash{s.shared.Chain}
	}
	offer, _, err := s.withIssuer(terms)
	return offer, err
}

// pathFrom makes a path from the hub to us. The hub's layer names our standing order, and also our id, by which the hub
// finds us when it is the sender.
func (s *acceptor) pathFrom(hint ln.Hop, session curve.Scalar, hub, own onion.HopData) (ln.BlindedPath, error) {
	self := s.shared.Ring.NodeID()
	hub.Channel, hub.Next = &hint.Channel, &self
	return onion.Blind(s.env.Curve(), session, []onion.Hop{{Node: hint.Node, Payload: hub.Encode()}, {Node: self, Payload: own.Encode()}})
}

// offerPathID shows that a request has come along the offer's own path. To answer any other would tell a prober whose offer it is.
func (s *acceptor) offerPathID(id []byte) []byte {
	secret := s.shared.Ring.Secret("offer path", id)
	return secret[:16]
}

// withIssuer completes an offer, and returns the key that signs its invoices. That key depends on every term, so nobody can alter one.
func (s *acceptor) withIssuer(terms bolt12.OfferTerms) (_ *bolt12.Offer, key curve.Scalar, _ error) {
	terms.IssuerID = ln.NodeID{}
	bare, err := bolt12.NewOffer(terms)
	if err != nil {
		return nil, key, err
	}
	key = s.shared.Ring.Secret("offer key", bare.Encode())
	terms.IssuerID = curve.Public(key)
	offer, err := bolt12.NewOffer(terms)
	return offer, key, err
}

// keyOf reports whether we have issued an offer, to the byte.
func (s *acceptor) keyOf(offer *bolt12.Offer) (_ curve.Scalar, ours bool) {
	issued, key, err := s.withIssuer(offer.OfferTerms)
	return key, err == nil && issued.ID() == offer.ID()
}

func (s *acceptor) rowOf(ours *bolt12.Offer) *op.Offer {
	return &op.Offer{
		ID: op.OfferID(ours.Metadata), Text: ours.String(), Amount: ln.Msat(ours.Amount), Description: ours.Description, Expires: ours.Expires, Created: s.shared.Date(),
	}
}

func (s *acceptor) withdrawOffer(r *op.WithdrawOffer) any {
	row := s.storedOffer(r.ID)
	if r.Text != "" {
		offer, err := bolt12.ParseOffer(r.Text)
		if err != nil {
			return op.BadField("offer", "is neither an offer nor the id of one: %v", err)
		}
		if _, ours := s.keyOf(offer); !ours {
			return errNoOffer
		}
		if row = s.storedOffer(op.OfferID(offer.Metadata)); row == nil || isRecalled(row) {
			row = s.rowOf(offer)
		}
		if row.Text != s.rowOf(offer).Text {
			return &op.Error{Code: op.Conflict, Field: "offer", Message: "is from before a restore, and a later offer has its key; withdrawing that one by its id withdraws both"}
		}
	}
	if row == nil {
		return errNoOffer
	}
	row.Withdrawn = true
	s.env.Put(offerKey(row.ID), codec.Marshal(row))
	s.env.Post(service.OfferWithdrawn{})
	return row
}
