package bolt12

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// RequestTerms is what a payer adds to an offer.
type RequestTerms struct {
	// Metadata must be unpredictable. An issuer may answer a repeat with the same invoice.
	Metadata []byte
	Chain    chainhash.Hash
	// Amount is for the whole Quantity. It is zero if the offer's will do.
	Amount   ln.Msat
	Features lnwire.Features
	// Quantity is zero unless the offer has a MaxQuantity.
	Quantity uint64
	// PayerID signs. Offer.Request sets it.
	PayerID curve.Point
	// Note comes from the payer, so it must not be shown as it is.
	Note  string
	Paths []ln.BlindedPath
	// Name and Domain are those of BIP 353, if the offer was found so.
	Name, Domain string
}

const metadataRecord, requestAmountRecord, quantityRecord = 0, 82, 86

// layout has the offer's layout called where its records belong.
func (t *RequestTerms) layout(c *lnwire.Coder, offer func(*lnwire.Coder)) {
	layoutBytes(c, metadataRecord, &t.Metadata)
	offer(c)
	if c.Record(80, t.Chain != MainChain) {
		c.Fixed(t.Chain[:])
	} else {
		t.Chain = MainChain
	}
	if c.Record(requestAmountRecord, t.Amount != 0) {
		c.TMsat("invreq_amount", &t.Amount)
	}
	layoutFeatures(c, 84, &t.Features, nil)
	if c.Record(quantityRecord, t.Quantity != 0) {
		c.TU64(&t.Quantity)
	}
	layoutKey(c, 88, &t.PayerID)
	layoutText(c, 89, t.Note != "", &t.Note)
	layoutPaths(c, 90, &t.Paths)
	if c.Record(91, t.Name != "") {
		layoutLabel(c, &t.Name)
		layoutLabel(c, &t.Domain)
	}
}

var label = regexp.MustCompile(`^[0-9a-zA-Z_.-]*$`)

func layoutLabel(c *lnwire.Coder, v *string) {
	text, n := []byte(*v), uint8(len(*v))
	c.U8(&n)
	c.Sized(&text, int(n))
	if !label.Match(text) {
		c.Fail(errors.New("the name has a character that BIP 353 does not allow"))
	}
	*v = string(text)
}

// Request is an invoice request that answers an offer. Those that stand alone, as for refunds, are refused.
type Request struct {
	Offer Offer
	RequestTerms
	// records has the signature too, unless the Request is part of an Invoice.
	records stream
}

// Request makes a request that the payer's key signs. That key should serve for nothing else.
func (o *Offer) Request(terms RequestTerms, payer curve.Scalar) (*Request, error) {
	terms.PayerID = curve.Public(payer)
	data, err := o.records.signed(requestTag, payer, func(c *lnwire.Coder) { terms.layout(c, func(*lnwire.Coder) {}) })
	if err != nil {
		return nil, err
	}
	return DecodeRequest(data)
}

// ParseRequest is DecodeRequest for text.
func ParseRequest(text string) (*Request, error) { return parse(requestPrefix, text, DecodeRequest) }

// DecodeRequest reads a TLV stream, checks its signature, and checks it against the offer that it repeats. The caller checks
// that the offer is its own and has not expired, the chain, and any amount in another currency.
func DecodeRequest(data []byte) (*Request, error) {
	r, sig := new(Request), new(signature)
	s, err := read(data, func(t uint64) bool { return inRequest(t) || isSignature(t) }, func(c *lnwire.Coder) {
		r.layout(c, r.Offer.layout)
		sig.layout(c)
	})
	if err == nil {
		err = r.adopt(s)
	}
	if err == nil {
		err = s.verify(requestTag, r.PayerID, sig)
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Request) adopt(s stream) error {
	r.records = s
	if !s.has(metadataRecord) || r.PayerID == (curve.Point{}) {
		return errors.New("the payer's metadata or id is missing")
	}
	if !r.Offer.Accepts(r.Chain) {
		return errors.New("the offer is for another chain")
	}
	return cmp.Or(r.Offer.adopt(s), r.checkQuantity(), r.checkAmount())
}

func (r *Request) checkQuantity() error {
	switch most := r.Offer.MaxQuantity; {
	case most == nil && r.records.has(quantityRecord):
		return errors.New("the offer takes no quantity")
	case most == nil:
	case r.Quantity == 0:
		return errors.New("the offer needs a quantity")
	case *most != 0 && r.Quantity > *most:
		return fmt.Errorf("the offer is for at most %d items", *most)
	}
	return nil
}

func (r *Request) checkAmount() error {
	price, priced := r.Offer.Price(r.Quantity)
	switch {
	case r.Amount == 0 && (r.Offer.Amount == 0 || r.records.has(requestAmountRecord)):
		return errors.New("it needs an amount")
	case r.Offer.Amount != 0 && r.Offer.Currency == "" && !priced:
		return errors.New("its price is beyond all the money there is")
	case r.Amount != 0 && r.Amount < price:
		return fmt.Errorf("the offer asks for %d msat", price)
	}
	return nil
}

// Encode returns the TLV stream.
func (r *Request) Encode() []byte { return r.records.encode() }

// String returns the text.
func (r *Request) String() string { return toText(requestPrefix, r.Encode()) }
