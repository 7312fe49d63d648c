package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Note is what a payment's request said that only the history needs.
type Note struct {
	Description string `cbor:"1,keyasint,omitzero"`
	Invoice     string `cbor:"2,keyasint,omitzero"`
	// Address is the Lightning address that gave the invoice, or the domain of an LNURL.
	Address string `cbor:"3,keyasint,omitzero"`
}

func (n *Note) walk(w *codec.Walker) {
	codec.Bytes(w, &n.Description)
	codec.Bytes(w, &n.Invoice)
	codec.Bytes(w, &n.Address)
}

// ReadTimeline asks a shard for its Timeline after a key. Keys begin with an inverted time, so they run from newest to oldest.
type ReadTimeline struct {
	After []byte `cbor:"1,keyasint"`
	Limit int    `cbor:"2,keyasint"`
}

// Timeline has a shard's part of one page of the history.
type Timeline struct {
	// Indexing says that the shard has only indexed some more of its old invoices, and must be asked again.
	Indexing bool `cbor:"1,keyasint,omitzero"`
	// Payments has up to Limit rows of Payment, and Notes one for each. Receipts has as many of Invoice, by the time of payment.
	Payments Rows   `cbor:"2,keyasint"`
	Notes    []Note `cbor:"3,keyasint"`
	Receipts Rows   `cbor:"4,keyasint"`
	// Changing has all the channels that are opening, closing or being spliced. It leaves out those that are only a peer's word.
	// A close that has been taken up again has no ClosedAt here.
	Changing []ChannelBooks `cbor:"5,keyasint"`
	// Amended has, of any age, what is still to come of each payment or invoice, or has gone back since it was booked.
	Amended []Amendment `cbor:"6,keyasint,omitzero"`
}

// Amendment is how far the money of a payment or an invoice is from what it was booked at.
type Amendment struct {
	Hash ln.Hash `cbor:"1,keyasint"`
	// Channel is an invoice's.
	Channel ln.ShortID `cbor:"2,keyasint"`
	// Change is positive for what a payment has not delivered, and negative for what an invoice lacks.
	Change ln.Msat `cbor:"3,keyasint"`
}

func init() {
	codec.Register(codec.Messages{
		3750: &ReadTimeline{},
		3751: &Timeline{},
	})
}
