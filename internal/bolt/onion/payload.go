package onion

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// keysendRecord is where other implementations put the preimage of a payment without an invoice.
const keysendRecord = 5482373484

// setRecord is ours, and odd.
const setRecord = 41003

// SetTag is the same in all parts of one payer's payment, so that a payee does not join them to another payer's. Zero is no tag.
type SetTag uint32

// looseTag marks a payment of which some parts may lose their tag, at a trampoline that does not pass it on.
const looseTag SetTag = 1 << 31

// NewSetTag takes a random number.
func NewSetTag(random uint32, loose bool) SetTag {
	if loose {
		return SetTag(random) | looseTag
	}
	return SetTag(random) &^ looseTag
}

// Join returns the tag of a set once it has another part. If that is another payer's, the tag stays.
func (t SetTag) Join(part SetTag) (_ SetTag, ours bool) {
	if t == part || min(t, part) == 0 && max(t, part) >= looseTag {
		return max(t, part), true
	}
	return t, false
}

func (t *SetTag) layout(c *lnwire.Coder) {
	if c.Record(setRecord, *t != 0) {
		c.U32((*uint32)(t))
	}
}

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
	Set      SetTag
	// Trampoline is an inner onion, for a last hop that is to pay someone else.
	Trampoline *[]byte
	// Peer and PathID come from a blinded path's data, and are not encoded. Peer names the next node if Channel is zero.
	Peer   *ln.NodeID
	PathID []byte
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
	layoutTerms(c, &p.Amount, &p.Expiry)
	if c.Record(6, p.Channel != nil) {
		if c.Reading() {
			p.Channel = room
		}
		c.ShortID(p.Channel)
	}
	if lnwire.Optional(c, 8, &p.Payment) {
		p.Payment.layout(c)
	}
	if c.Record(16, len(p.Metadata) > 0) {
		c.Rest(&p.Metadata)
	}
	if lnwire.Optional(c, 20, &p.Trampoline) {
		c.Rest(p.Trampoline)
	}
	p.Set.layout(c)
	if lnwire.Optional(c, keysendRecord, &p.Keysend) {
		c.Fixed(p.Keysend[:])
	}
	_, err := c.Finish()
	return err
}

func layoutTerms(c *lnwire.Coder, amount *ln.Msat, expiry *uint32) {
	requireRecord(c, 2, "amt_to_forward")
	c.TMsat("amt_to_forward", amount)
	requireRecord(c, 4, "outgoing_cltv_value")
	c.TU32(expiry)
}

func (d *PaymentData) layout(c *lnwire.Coder) {
	c.Fixed(d.Secret[:])
	c.TMsat("total_msat", &d.Total)
}
