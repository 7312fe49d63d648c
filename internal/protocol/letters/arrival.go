package letters

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/slot"
)

// CheckFunds asks whether the wallet could splice an amount into a channel, for the payment that waits on an order.
type CheckFunds struct {
	Order   ln.ShortID `cbor:"1,keyasint"`
	Ticket  uint64     `cbor:"2,keyasint"`
	Channel ln.ShortID `cbor:"3,keyasint"`
	Amount  ln.Sat     `cbor:"4,keyasint"`
	// Keep has the wallet promise the amount to that channel, if it has enough.
	Keep bool `cbor:"5,keyasint,omitzero"`
	// Void instead ends that promise, and gets no answer.
	Void bool `cbor:"6,keyasint,omitzero"`
}

// FundsChecked answers CheckFunds.
type FundsChecked struct {
	Order  ln.ShortID `cbor:"1,keyasint"`
	Ticket uint64     `cbor:"2,keyasint"`
	Enough bool       `cbor:"3,keyasint,omitzero"`
}

// SettleNow asks for a settlement for one channel, ahead of the timer's. It has no answer, and may be repeated.
type SettleNow struct {
	Waiter `cbor:"1,keyasint"`
	// Draw is what the channel will take from the settlement's coins.
	Draw ln.Sat `cbor:"2,keyasint"`
}

func (*CheckFunds) toControl() {}
func (*SettleNow) toControl()  {}
func (*FundsChecked) toShard() {}

// Addressee implements slot.Addressed.
func (m *FundsChecked) Addressee(d *slot.Directory) (slot.Slot, bool) { return d.OfID(m.Order) }

func init() {
	codec.Register(codec.Messages{406: &CheckFunds{}, 407: &FundsChecked{}, 408: &SettleNow{}})
}
