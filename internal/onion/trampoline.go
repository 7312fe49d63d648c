package onion

import (
	"errors"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// hintsRecord is ours. It is even, because a trampoline that skipped it could not reach a private payee.
const hintsRecord = 41002

// TrampolinePayload is the one layer of an inner onion. It asks a trampoline node to pay a BOLT 11 invoice.
type TrampolinePayload struct {
	// Amount and Expiry are what the payee must get.
	Amount ln.Msat
	Expiry uint32
	// Payment has the invoice's total, which is more than Amount if the payer sends the rest another way.
	Payment  PaymentData
	Payee    ln.NodeID
	Metadata []byte
	// Features are the invoice's.
	Features lnwire.Features
	Hints    [][]ln.Hop
	// Set is for the payee, if Amount is only a part.
	Set SetTag
}

// Encode returns the payload as a TLV stream.
func (p *TrampolinePayload) Encode() []byte {
	c := lnwire.NewWriter(nil)
	_ = p.layout(c) // only reading fails
	return c.Bytes()
}

// DecodeTrampolinePayload refuses even records that it does not know.
func DecodeTrampolinePayload(data []byte) (*TrampolinePayload, error) {
	p := new(TrampolinePayload)
	if err := p.layout(lnwire.NewReader(data)); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *TrampolinePayload) layout(c *lnwire.Coder) error {
	layoutTerms(c, &p.Amount, &p.Expiry)
	requireRecord(c, 8, "payment_data")
	p.Payment.layout(c)
	requireRecord(c, 14, "outgoing_node_id")
	c.Fixed(p.Payee[:])
	if c.Record(16, len(p.Metadata) > 0) {
		c.Rest(&p.Metadata)
	}
	if c.Record(21, len(p.Features) > 0) {
		c.Rest((*[]byte)(&p.Features))
	}
	if c.Record(hintsRecord, len(p.Hints) > 0) {
		lnwire.List(c, &p.Hints, 2, func(c *lnwire.Coder, hint *[]ln.Hop) { lnwire.List(c, hint, hopSize, layoutHop) })
	}
	p.Set.layout(c)
	_, err := c.Finish()
	return err
}

func requireRecord(c *lnwire.Coder, record uint64, name string) {
	if !c.Record(record, true) {
		c.Fail(errors.New(name + " is missing"))
	}
}

// hopSize is that of a hint's hop, which is laid out as in BOLT 11.
const hopSize = 51

func layoutHop(c *lnwire.Coder, hop *ln.Hop) {
	c.Fixed(hop.Node[:])
	c.ShortID(&hop.Channel)
	c.Price(&hop.Policy)
}

// SizeFor returns the size of the smallest packet that has room for the hops.
func SizeFor(hops []Hop) int {
	var length [9]byte
	size := headSize + macSize
	for _, hop := range hops {
		size += len(lnwire.AppendBigSize(length[:0], uint64(len(hop.Payload)))) + len(hop.Payload) + macSize
	}
	return size
}
