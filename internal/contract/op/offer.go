package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// OfferID names a BOLT 12 offer of ours. It is the offer's metadata, and follows from the seed and the idempotency key.
type OfferID [16]byte

// Offer is a BOLT 12 offer of ours.
type Offer struct {
	ID   OfferID `cbor:"1,keyasint"`
	Text string  `cbor:"2,keyasint"`
	// Amount is zero if the payer chooses, and Expires for never.
	Amount      ln.Msat   `cbor:"3,keyasint,omitzero"`
	Description string    `cbor:"4,keyasint,omitzero"`
	Expires     time.Time `cbor:"5,keyasint,omitzero"`
	Created     time.Time `cbor:"6,keyasint"`
	Withdrawn   bool      `cbor:"7,keyasint,omitzero"`
}

// CreateOffer goes to a wallet's only shard, and answers with an Offer. A repeat of the Key gets the first.
type CreateOffer struct {
	Key         string    `cbor:"1,keyasint"`
	Amount      ln.Msat   `cbor:"2,keyasint,omitzero"`
	Description string    `cbor:"3,keyasint,omitzero"`
	Expires     time.Time `cbor:"4,keyasint,omitzero"`
}

// WithdrawOffer answers with the Offer. It takes an ID, or else a Text, which serves even if a restore has lost the row.
type WithdrawOffer struct {
	ID   OfferID `cbor:"1,keyasint,omitzero"`
	Text string  `cbor:"2,keyasint,omitzero"`
}

// ListOffers answers with Offers.
type ListOffers struct{}

// Offers has the newest first.
type Offers struct {
	Offers []*Offer `cbor:"1,keyasint,omitempty"`
}

// AnswerOffer takes an invoice_request that has come along a path with that path_id. It answers with an OfferAnswer, or with
// NotFound if the request is for no offer of ours, and must be ignored.
type AnswerOffer struct {
	Request []byte `cbor:"1,keyasint"`
	PathID  []byte `cbor:"2,keyasint"`
}

// OfferAnswer has an invoice, or else the text of an invoice_error.
type OfferAnswer struct {
	Invoice []byte `cbor:"1,keyasint,omitempty"`
	Refusal string `cbor:"2,keyasint,omitzero"`
}

// RequestPaid is the Refusal of a request that has been answered and paid before. Payers know it by these very words.
const RequestPaid = "an invoice for this request has been paid already"

// PostMessage has a hub pass an onion message to a wallet, and wake that if need be. It answers with Done.
type PostMessage struct {
	Peer ln.NodeID `cbor:"1,keyasint"`
	// Order must be the wallet's standing order. That keeps out those who know only its node id.
	Order   ln.ShortID  `cbor:"2,keyasint"`
	PathKey curve.Point `cbor:"3,keyasint"`
	Packet  []byte      `cbor:"4,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		3800: &Offer{},
		3801: &CreateOffer{},
		3802: &WithdrawOffer{},
		3803: &ListOffers{},
		3804: &Offers{},
		3805: &AnswerOffer{},
		3806: &OfferAnswer{},
		3807: &PostMessage{},
	})
}
