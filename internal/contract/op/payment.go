package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Pay goes to the shard of Hash, and answers with the Payment once it is no longer pending.
// Repeating it joins a pending attempt, returns a final outcome again, and tries anew after a
// retryable failure. A hash is never paid twice, under any key.
type Pay struct {
	Key string
	// Bind is set when the key lives on the same shard, to save a flush.
	Bind   *BindKey
	Payee  ln.NodeID
	Hash   ln.Hash
	Amount ln.Msat
	// Secret and Metadata come from an invoice. Keysend is set instead for a payment without one.
	Secret   [32]byte
	Metadata []byte
	Keysend  *ln.Preimage
	// ShortOnion says that the payee takes short onions, and LocalOnion that those may be local ones.
	ShortOnion, LocalOnion bool
	// LocalRelay says that a trampoline may be given a local onion, which shows it that we are the payer.
	LocalRelay bool
	// FinalDelta is the least number of blocks that the payee wants left.
	FinalDelta uint32
	Hints      [][]ln.Hop
	// Paths, if there are any, are the only ways to the payee. Payee then only names who signed the invoice.
	Paths []ln.PaymentPath
	// FeeLimit is the most that the route may charge. Zero means the node's default, unless NoFee is set.
	FeeLimit ln.Msat
	NoFee    bool
	// Channel, if set, is the only one of ours to use.
	Channel ln.ShortID
	// Issued is the invoice's date in Unix seconds, or zero.
	Issued int64
	// NoHistory says that a caller has chosen the key and named no history, so that it may be a retry from before a restore.
	NoHistory bool
	// MultiPart says that the payee takes a payment in parts.
	MultiPart bool
	// NeedsTrust keeps it from a trampoline: the payee takes any amount, and the caller has not said that it trusts the hub.
	NeedsTrust bool
	// Outlets are the channels of a node that is no hub, if it has them on several shards.
	Outlets []Outlet
	// Note is kept for the history of a node that is no hub.
	Note *Note
}

// GetPayment answers with the Payment as it is now.
type GetPayment struct {
	Hash ln.Hash `cbor:"1,keyasint"`
}

// PaymentStatus is where a payment is in its life.
type PaymentStatus string

// The statuses.
const (
	PaymentPending   PaymentStatus = "pending"
	PaymentSucceeded PaymentStatus = "succeeded"
	PaymentFailed    PaymentStatus = "failed"
	// PaymentUnknown is one whose channel closed without deciding it. It may still succeed or fail.
	PaymentUnknown PaymentStatus = "unknown"
)

// Payment is one that we sent.
type Payment struct {
	Key      string        `cbor:"1,keyasint"`
	Hash     ln.Hash       `cbor:"2,keyasint"`
	Payee    ln.NodeID     `cbor:"3,keyasint"`
	Amount   ln.Msat       `cbor:"4,keyasint"`
	Fee      ln.Msat       `cbor:"5,keyasint"`
	Status   PaymentStatus `cbor:"6,keyasint"`
	Preimage ln.Preimage   `cbor:"7,keyasint"`
	Failure  *Error        `cbor:"8,keyasint"`
	Attempts int           `cbor:"9,keyasint"`
	Created  time.Time     `cbor:"10,keyasint"`
	// Ended is when it got a Status other than pending. It is zero in the records of format 5.
	Ended time.Time `cbor:"11,keyasint,omitzero"`
	// Parts is how many HTLCs carried one that has succeeded, or zero if it was one.
	Parts int `cbor:"12,keyasint,omitzero"`
	// Filed is set only in a row that was booked while the clock was behind an earlier row. See ShardBooks.Covers.
	Filed time.Time `cbor:"13,keyasint,omitzero"`
	// Undelivered is the part of Amount that has come back after the payment succeeded.
	Undelivered ln.Msat `cbor:"14,keyasint,omitzero"`
	// Refunded is the part of that which came as a keysend.
	Refunded ln.Msat `cbor:"15,keyasint,omitzero"`
}

// BookedAt is when a payment that succeeded took effect, as nearly as its record says.
func (p *Payment) BookedAt() time.Time {
	if p.Ended.IsZero() {
		return p.Created
	}
	return p.Ended
}

// AddInvoice goes to the shard of Hash, and answers with the Invoice.
type AddInvoice struct {
	Hash ln.Hash `cbor:"1,keyasint"`
	// Preimage is nil for an invoice that holds the payment until SettleInvoice or CancelInvoice.
	Preimage *ln.Preimage `cbor:"2,keyasint"`
	Secret   [32]byte     `cbor:"3,keyasint"`
	// Amount is zero if the payer chooses.
	Amount      ln.Msat   `cbor:"4,keyasint"`
	Description string    `cbor:"5,keyasint"`
	Expires     time.Time `cbor:"6,keyasint"`
	FinalDelta  uint32    `cbor:"7,keyasint"`
	// Text is the BOLT 11 form, if one was made.
	Text string `cbor:"8,keyasint"`
	// OpeningFee is how much of the payment the last hop may keep.
	OpeningFee ln.Msat `cbor:"9,keyasint,omitzero"`
	// Key, if set, has a repeat get the first invoice. With a Preimage, Hash must be on the shard of Key: see InvoiceElsewhere.
	Key        string `cbor:"10,keyasint,omitzero"`
	ExternalID string `cbor:"11,keyasint,omitzero"`
	// Seller is the one peer that it trusts: to keep OpeningFee, and to pay it over an unconfirmed channel.
	Seller *ln.NodeID `cbor:"12,keyasint,omitzero"`
	// Fallback is as in Invoice.
	Fallback bool `cbor:"20,keyasint,omitzero"`
	// ByPolicy has the wallet's Receiving say what the Seller may keep, when the payment comes. OpeningFee is then only shown.
	ByPolicy bool `cbor:"21,keyasint,omitzero"`
	// Requested says that a payer has asked for it. It is listed only once it is paid, and deleted if it is not.
	Requested bool `cbor:"22,keyasint,omitzero"`
}

// FollowPolicy makes it an invoice that may buy room under a policy.
func (a *AddInvoice) FollowPolicy(policy *Receiving) {
	a.Seller, a.Fallback, a.ByPolicy, a.OpeningFee = new(policy.Hub), true, true, policy.FeeLimit
	if a.Amount != 0 {
		a.OpeningFee = policy.LimitFor(a.Amount)
	}
}

// SettleInvoice accepts a held payment, and answers with the Invoice.
type SettleInvoice struct {
	Preimage ln.Preimage `cbor:"1,keyasint"`
}

// CancelInvoice turns down held and future payments, and answers with the Invoice.
type CancelInvoice struct {
	Hash ln.Hash `cbor:"1,keyasint"`
}

// GetInvoice answers with the Invoice.
type GetInvoice struct {
	Hash ln.Hash `cbor:"1,keyasint"`
	// Key, if set, names it in place of Hash.
	Key string `cbor:"2,keyasint,omitzero"`
}

// InvoiceStatus is where an invoice is in its life.
type InvoiceStatus string

// The statuses.
const (
	InvoiceOpen      InvoiceStatus = "open"
	InvoiceHeld      InvoiceStatus = "held"
	InvoicePaid      InvoiceStatus = "paid"
	InvoiceCancelled InvoiceStatus = "cancelled"
	InvoiceExpired   InvoiceStatus = "expired"
	// InvoiceReversed is one that was paid, and of which the chain has given some back to our peer.
	InvoiceReversed InvoiceStatus = "reversed"
	// InvoiceUnknown is one whose payment a state that we have lost may have claimed, or given back.
	InvoiceUnknown InvoiceStatus = "unknown"
	// InvoiceArriving is one whose payment the hub has collected, and will deliver in a splice.
	InvoiceArriving InvoiceStatus = "arriving"
)

// Invoice is one of ours, or the record of a keysend payment to us.
type Invoice struct {
	Hash             ln.Hash
	Amount, Received ln.Msat
	Description      string
	Status           InvoiceStatus
	Keysend          bool
	Created, Expires time.Time
	// Paid is zero until it is paid or arriving.
	Paid time.Time
	Text string
	// Reversed is the part of Received that went back.
	Reversed ln.Msat `cbor:",omitempty"`
	// OpeningFee is how much of the payment the hub may keep for a channel.
	OpeningFee ln.Msat `cbor:",omitempty"`
	// Fallback says that it names a standing order, so that a fee is due only if it finds no room when it is paid.
	Fallback bool `cbor:",omitempty"`
	// FeeKept is what it has kept, besides Received.
	FeeKept    ln.Msat `cbor:",omitempty"`
	Key        string  `cbor:",omitempty"`
	ExternalID string  `cbor:",omitempty"`
	// Channel is our alias of the one that brought the first part of its payment. A hub need not use the one in the hint.
	Channel ln.ShortID `cbor:",omitempty"`
	// Revealed says that it is unpaid, though the hub has had its preimage.
	Revealed bool `cbor:",omitempty"`
	// Filed is as in a Payment.
	Filed time.Time `cbor:",omitzero"`
	// Warning says why it cannot be paid now. Only CreateInvoice gives it, and it is not stored.
	Warning string `cbor:"-"`
}

func init() {
	codec.Register(codec.Messages{
		170: &BindKey{},
		171: &Pay{},
		172: &GetPayment{},
		173: &Payment{},
		174: &AddInvoice{},
		175: &SettleInvoice{},
		176: &CancelInvoice{},
		177: &GetInvoice{},
		178: &Invoice{},
	})
}
