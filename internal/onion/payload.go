package onion

import (
	"errors"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// keysendRecord is where other implementations put the preimage of a payment without an invoice.
const keysendRecord = 5482373484

// Payload is what a payer tells one hop.
type Payload struct {
	// Amount and Expiry are those of the next HTLC or, at the last hop, the least that should arrive.
	Amount ln.Msat
	Expiry uint32
	// Channel is the one to forward over. The rest is for the last hop.
	Channel  *ln.ShortID
	Payment  *PaymentData
	Metadata []byte
	Keysend  *ln.Preimage
}

// PaymentData shows that the payer has seen the invoice, and says what all the parts add up to.
type PaymentData struct {
	Secret [32]byte
	Total  ln.Msat
}

// Encode returns the payload as a TLV stream.
func (p *Payload) Encode() []byte {
	c := lnwire.NewWriter(make([]byte, 0, 96))
	_ = p.layout(c, nil) // only reading fails
	return c.Bytes()
}

// DecodePayload refuses even records that it does not know, those of blinded paths among them.
func DecodePayload(data []byte) (*Payload, error) {
	read := new(struct { // in one allocation
		Payload
		channel ln.ShortID
		reader  lnwire.Coder
	})
	read.reader = *lnwire.NewReader(data)
	if err := read.layout(&read.reader, &read.channel); err != nil {
		return nil, err
	}
	return &read.Payload, nil
}

// layout reads Channel into room.
func (p *Payload) layout(c *lnwire.Coder, room *ln.ShortID) error {
	if !c.Record(2, true) {
		c.Fail(errors.New("amt_to_forward is missing"))
	}
	c.TMsat("amt_to_forward", &p.Amount)
	if !c.Record(4, true) {
		c.Fail(errors.New("outgoing_cltv_value is missing"))
	}
	c.TU32(&p.Expiry)
	if c.Record(6, p.Channel != nil) {
		if c.Reading() {
			p.Channel = room
		}
		c.ShortID(p.Channel)
	}
	if lnwire.Optional(c, 8, &p.Payment) {
		c.Fixed(p.Payment.Secret[:])
		c.TMsat("total_msat", &p.Payment.Total)
	}
	if c.Record(16, len(p.Metadata) > 0) {
		c.Rest(&p.Metadata)
	}
	if lnwire.Optional(c, keysendRecord, &p.Keysend) {
		c.Fixed(p.Keysend[:])
	}
	_, err := c.Finish()
	return err
}
