package lnwire

import "harborlane.example/spliced/internal/base/ln"

// StandingOrder asks a hub for an id that the sender's invoices can name whether or not it has a channel, or room in one.
type StandingOrder struct {
	// Number is repeated in the answer.
	Number uint64
	// Token is as in lsps2.get_info.
	Token string
	// Requests says that the sender answers invoice_request, and may be woken for one.
	Requests bool
	Extension
}

func (m *StandingOrder) layout(c *Coder) {
	c.U64(&m.Number)
	c.Text(&m.Token)
	c.Bool(&m.Requests)
}

// StandingAnswer answers a StandingOrder.
type StandingAnswer struct {
	Number uint64
	// Order is zero for a refusal. BadToken then says whether the token was the reason.
	Order    ln.ShortID
	BadToken bool
	// Policy is for the route hint of a wallet that has no channel.
	Policy ln.Policy
	// Days is for how long the order is kept, or zero for good.
	Days uint16
	Extension
}

func (m *StandingAnswer) layout(c *Coder) {
	c.U64(&m.Number)
	c.ShortID(&m.Order)
	c.Bool(&m.BadToken)
	c.Price(&m.Policy)
	c.U16(&m.Days)
}

// PriceOffer shows a payee one part of a payment that names its standing order and finds no room, with the price of more.
type PriceOffer struct {
	ArrivalID
	Part ArrivalPart
	// The price is FeePPM of the whole payment, and at least MinFee.
	MinFee ln.Msat
	FeePPM uint32
	Extension
}

func (m *PriceOffer) layout(c *Coder) {
	m.code(c)
	c.U32(&m.Part.Expiry)
	c.Var(&m.Part.Onion)
	c.Msat("min_fee", &m.MinFee)
	c.U32(&m.FeePPM)
}

// PriceAnswer answers a PriceOffer. With neither field set, the payee buys nothing and the payment is an ordinary forward.
type PriceAnswer struct {
	ArrivalID
	// Total is the whole payment, if the payee will pay the price for that.
	Total ln.Msat
	// Failure is the reason of an update_fail_htlc for the part.
	Failure []byte
	Extension
}

func (m *PriceAnswer) layout(c *Coder) {
	m.code(c)
	c.Msat("total", &m.Total)
	c.Var(&m.Failure)
}

// InvoiceRequest asks a wallet for a BOLT 11 invoice, on behalf of a payer that has only its Lightning address.
type InvoiceRequest struct {
	// Number is repeated in the answer.
	Number          uint64
	Amount          ln.Msat
	DescriptionHash [32]byte
	// Fee is what the hub would keep of that amount now: zero if a channel has room, and all of it if the hub sells none.
	Fee ln.Msat
	// Time is the hub's, in Unix seconds, or zero.
	Time uint32
	Extension
}

func (m *InvoiceRequest) layout(c *Coder) {
	c.U64(&m.Number)
	c.Msat("amount", &m.Amount)
	c.Fixed(m.DescriptionHash[:])
	c.Msat("fee", &m.Fee)
	if c.Record(1, m.Time != 0) {
		c.U32(&m.Time)
	}
}

// InvoiceAnswer answers an InvoiceRequest.
type InvoiceAnswer struct {
	Number uint64
	// Invoice is empty for a refusal.
	Invoice string
	Refusal InvoiceRefusal
	Extension
}

func (m *InvoiceAnswer) layout(c *Coder) {
	c.U64(&m.Number)
	c.Text(&m.Invoice)
	c.U8((*uint8)(&m.Refusal))
}

// InvoiceRefusal says why a wallet has made no invoice.
type InvoiceRefusal uint8

// The refusals. An unknown one reads as RefusedForNow.
const (
	RefusedForNow InvoiceRefusal = iota
	RefusedAlways
	RefusedAmount
	RefusedFee
)
