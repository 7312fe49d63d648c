package letters

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
)

// OpenChannel is a shard's request for a channel to a connected peer, at the market's fee rate. It
// outlasts the control group's leader, and gets exactly one ChannelOpened. Before that the channel may
// be abandoned and proposed again, because another peer of its funding transaction did not sign.
type OpenChannel struct {
	// Tag is the shard's own name for the request.
	Tag     ln.Hash       `cbor:"1,keyasint"`
	Channel op.NewChannel `cbor:"2,keyasint"`
	// Sale is set if a first payment is to pay for the channel. It then counts as unpaid until an Unpaid says otherwise.
	Sale *Sale `cbor:"3,keyasint,omitempty"`
	// UnlessPaidSince, if set, is a height from which an earlier channel may have paid the same debt.
	UnlessPaidSince int32 `cbor:"4,keyasint,omitzero"`
	// UnlessRepaidSince, if set, is a height from which a funding that names the debt has paid it.
	UnlessRepaidSince int32 `cbor:"5,keyasint,omitzero"`
	// Debt tells what the channel repays from the peer's other debts, in every history.
	Debt uint64 `cbor:"6,keyasint,omitzero"`
}

// SignatureRange bounds a Signature.
const SignatureRange ln.Sat = 1000

// Signature is the last digits of a repayment's capacity, which stand in for OpenChannel.Debt before format 8.
func Signature(capacity ln.Sat) ln.Sat { return capacity % SignatureRange }

// Sale is what the control group needs to know of a channel that is sold.
type Sale struct {
	// Payer is the channel that the payment came in by, or zero if it is our own.
	Payer ln.ShortID `cbor:"1,keyasint"`
	// MaxUnpaid is the seller's.
	MaxUnpaid int `cbor:"2,keyasint"`
	// Price is the opening fee.
	Price ln.Sat `cbor:"3,keyasint,omitzero"`
}

// Unpaid says that a channel has yet to be paid for, or with no Capacity that it has been, or is closed.
type Unpaid struct {
	Channel  ln.ShortID `cbor:"1,keyasint"`
	Capacity ln.Sat     `cbor:"2,keyasint"`
	// Paid is then what came of its opening fee. CloseFee is set if it was closed unpaid.
	Paid     ln.Sat `cbor:"3,keyasint,omitzero"`
	CloseFee ln.Sat `cbor:"4,keyasint,omitzero"`
}

// ChannelOpened says that the funding transaction is stored and will never be replaced, or that there is none.
type ChannelOpened struct {
	Tag     ln.Hash        `cbor:"1,keyasint"`
	Peer    ln.NodeID      `cbor:"2,keyasint"`
	Channel ln.ShortID     `cbor:"3,keyasint"`
	TxID    chainhash.Hash `cbor:"4,keyasint"`
	Failure *op.Error      `cbor:"5,keyasint"`
	// Withheld says that the failure is a bound on unpaid channels, or comes of UnlessPaidSince or UnlessRepaidSince.
	Withheld bool `cbor:"6,keyasint,omitzero"`
}

func (*OpenChannel) toControl() {}
func (*Unpaid) toControl()      {}
func (*ChannelOpened) toShard() {}

// CheckUnasked refuses a channel that no operator has asked for, while a plain funding of it would cost over a quarter of its size.
func CheckUnasked(market ln.FeeRate, size ln.Sat) *op.Error {
	const plainFunding ln.Weight = 612
	if market.Fee(plainFunding) > size/4 {
		return op.Errorf(op.Unavailable, "at the market's fee rate the channel's funding would cost over %d sat", size/4)
	}
	return nil
}

// ProposalsLost says that the shard has a new leader, which knows of no channel that had been proposed and not yet signed for.
type ProposalsLost struct {
	// Slots are the shard's.
	Slots slot.Set `cbor:"1,keyasint,omitempty"`
}

func (*ProposalsLost) toControl() {}

func init() {
	codec.Register(codec.Messages{
		460: &OpenChannel{},
		461: &ChannelOpened{},
		462: &Unpaid{},
		463: &ProposalsLost{},
	})
}
