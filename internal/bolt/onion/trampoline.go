package onion

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// hintsRecord is ours. It is even, because a trampoline that skipped it could not reach a private payee.
const hintsRecord = 41002

// TrampolinePayload is the one layer of an inner onion. It asks a trampoline node to pay an invoice.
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
	// Paths, if there are any, take the place of the Payee, its hints and metadata, and the Payment's secret.
	Paths []ln.PaymentPath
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
	blinded := len(p.Paths) > 0
	hasData := c.Record(8, !blinded)
	if hasData {
		p.Payment.layout(c)
	}
	hasPayee := c.Record(14, !blinded)
	if hasPayee {
		c.Fixed(p.Payee[:])
	}
	if c.Record(16, len(p.Metadata) > 0) {
		c.Rest(&p.Metadata)
	}
	hasTotal := c.Record(totalRecord, blinded && p.Payment.Total != p.Amount)
	if hasTotal {
		c.TMsat("total_amount_msat", &p.Payment.Total)
	} else if c.Reading() && !hasData {
		p.Payment.Total = p.Amount
	}
	if c.Record(21, len(p.Features) > 0) {
		c.Rest((*[]byte)(&p.Features))
	}
	if c.Record(22, blinded) {
		lnwire.UntilEnd(c, &p.Paths, layoutPaymentPath)
	}
	if c.Record(hintsRecord, len(p.Hints) > 0) {
		lnwire.List(c, &p.Hints, 2, func(c *lnwire.Coder, hint *[]ln.Hop) { lnwire.List(c, hint, hopSize, layoutHop) })
	}
	p.Set.layout(c)
	if _, err := c.Finish(); err != nil {
		return err
	}
	switch {
	case len(p.Paths) == 0 && (!hasData || !hasPayee || hasTotal):
		return errors.New("with no blinded path, it needs payment_data and outgoing_node_id")
	case len(p.Paths) > 0 && (hasData || hasPayee || len(p.Hints) > 0 || len(p.Metadata) > 0):
		return errors.New("it has both blinded paths and a payee")
	}
	return nil
}

func layoutPaymentPath(c *lnwire.Coder, p *ln.PaymentPath) {
	c.BlindedPath(&p.Path)
	if usable := c.PayInfo(p); !usable {
		c.Fail(errors.New("a blinded path requires a feature"))
	}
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
