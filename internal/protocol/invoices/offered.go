package invoices

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/op"
)

// An invoice for an offer has no row until a payment comes. Its terms are the path_id of its blinded path, which only we can
// decrypt, and its preimage is a MAC of them. So terms that we did not write lead to no hash that we have given out.
//
// A restored payer repeats its request, and would pay a second invoice. So the preimage begins with a tag of the request, as a
// keysend's does, and only one hash with that tag is paid.

// Offered is the terms of such an invoice.
type Offered struct {
	Offer op.OfferID
	// Request is the same for each repeat of one request, and for no other.
	Request    []byte
	Amount     ln.Msat
	Expires    time.Time
	FinalDelta uint16
	// Note becomes its description.
	Note string
}

// offeredHead is the start of a path_id, and the note is the rest. An invoice that is out must be readable after an upgrade.
type offeredHead struct {
	Offer op.OfferID
	// Tag was random in format 9, and no part of the preimage.
	Tag        [16]byte
	Amount     ln.Msat
	Expires    int64
	FinalDelta uint16
}

const (
	// OfferedFor is how long such an invoice lasts, so its expiry also dates it.
	OfferedFor = time.Hour
	// maxNote keeps a path small enough for a trampoline's onion.
	maxNote = 140
	// adoptedFor is how long the row of an unpaid invoice stays. A later payment makes it again.
	adoptedFor = 5 * time.Minute
)

// Seal returns the path_id and the hash of a new invoice, and stores nothing. It returns no path_id if the request has been paid.
func (reg *Registry) Seal(terms Offered) (pathID []byte, hash ln.Hash) {
	head := offeredHead{Offer: terms.Offer, Amount: terms.Amount, Expires: terms.Expires.Unix(), FinalDelta: terms.FinalDelta}
	tag := reg.shard.Ring.Secret("offer request", terms.Offer[:], terms.Request)
	if copy(head.Tag[:], tag[:]); reg.env.Get(tagKey(head.Tag[:])) != nil {
		return nil, hash
	}
	pathID, _ = binary.Append(nil, binary.BigEndian, &head) // its size is fixed
	pathID = append(pathID, strings.ToValidUTF8(terms.Note[:min(len(terms.Note), maxNote)], "")...)
	return pathID, reg.preimageOf(pathID, head.Tag[:]).Hash()
}

func (reg *Registry) preimageOf(pathID, tag []byte) *ln.Preimage {
	preimage := ln.Preimage(reg.shard.Ring.Secret("offer preimage", pathID))
	copy(preimage[:], tag)
	return &preimage
}

// keepTag takes an invoice that a payer has asked for, as it enters the listings. Only an offer's has an external id.
func (reg *Registry) keepTag(inv *invoice) {
	if inv.ExternalID != "" {
		reg.env.Put(tagKey(inv.Preimage[:len(ln.KeysendTag{})]), bytes.Clone(inv.Hash[:keptOfHash]))
	}
}

// offeredTerms returns the invoice that a payload's path_id stands for, or nil. It returns nil too if another invoice of its request has been paid.
func (reg *Registry) offeredTerms(hash ln.Hash, payload *onion.Payload) *op.AddInvoice {
	var head offeredHead
	size, err := binary.Decode(payload.PathID, binary.BigEndian, &head)
	if err != nil || reg.env.Get(tagKey(head.Tag[:])) != nil {
		return nil
	}
	preimage := reg.preimageOf(payload.PathID, head.Tag[:])
	if preimage.Hash() != hash {
		preimage = reg.preimageOf(payload.PathID, nil)
	}
	return &op.AddInvoice{
		Hash: preimage.Hash(), Preimage: preimage, Secret: payload.Payment.Secret, Amount: head.Amount, FinalDelta: uint32(head.FinalDelta),
		Description: string(payload.PathID[size:]), ExternalID: hex.EncodeToString(head.Offer[:]), Expires: time.Unix(head.Expires, 0), Requested: true,
	}
}

// adopt makes the row of an offer's or an address's invoice, if a payload is for one that has none and has not expired. From then on
// it is like any other, and so refuses a second payment. Only a wallet has such invoices, and its one shard has every hash.
func (reg *Registry) adopt(hash ln.Hash, payload *onion.Payload, mayBeClaimed bool) {
	var add *op.AddInvoice
	lasts := RequestedFor
	if len(payload.PathID) > 0 {
		add, lasts = reg.offeredTerms(hash, payload), OfferedFor
	} else if payload.Payment != nil && !reg.shard.Hub {
		add = reg.requestedTerms(payload.Payment.Secret)
	}
	if add == nil || add.Hash != hash || !reg.env.Now().Before(add.Expires) && !mayBeClaimed || reg.shard.ShardOf(hash[:]) != reg.env.Self() || reg.invoice(hash) != nil {
		return
	}
	if reg.restore.Predates(add.Expires.Add(-lasts).Unix()) { // A lost state may have been paid for it.
		return
	}
	if until := reg.env.Now().Add(adoptedFor); mayBeClaimed || until.Before(add.Expires) {
		add.Expires = until
	}
	reg.AddRequested(add) // It refuses one that was paid and has been pruned, and the payment then finds no invoice.
}
