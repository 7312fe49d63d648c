package bolt12

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
)

// DefaultExpiry applies when an invoice does not say.
const DefaultExpiry = 2 * time.Hour

// InvoiceTerms is what an issuer adds to a request. On-chain fallback addresses are skipped.
type InvoiceTerms struct {
	// Paths has the best first. One that requires a feature is left out when it is read.
	Paths   []ln.PaymentPath
	Created time.Time
	// Expiry is counted from Created, in whole seconds. Request.Invoice reads zero as DefaultExpiry.
	Expiry   time.Duration
	Hash     ln.Hash
	Amount   ln.Msat
	Features lnwire.Features
	// Payee signs. Request.Invoice sets it.
	Payee ln.NodeID
}

const createdRecord, hashRecord = 164, 168

func (t *InvoiceTerms) layout(c *lnwire.Coder) {
	t.layoutPaths(c)
	layoutTime(c, createdRecord, &t.Created)
	if c.Record(166, t.Expiry != 0 && t.Expiry != DefaultExpiry) {
		seconds := uint32(t.Expiry / time.Second)
		c.TU32(&seconds)
		t.Expiry = time.Duration(seconds) * time.Second
	} else {
		t.Expiry = DefaultExpiry
	}
	if c.Record(hashRecord, true) {
		c.Fixed(t.Hash[:])
	}
	if c.Record(170, true) {
		c.TMsat("invoice_amount", &t.Amount)
	}
	layoutBytes(c, 172, new([]byte))
	layoutFeatures(c, 174, &t.Features, lnwire.Features(nil).Offer(lnwire.BasicMPP))
	layoutKey(c, 176, &t.Payee)
}

// layoutPaths codes the paths in one record, and their terms in the next.
func (t *InvoiceTerms) layoutPaths(c *lnwire.Coder) {
	var paths []ln.BlindedPath
	for _, p := range t.Paths {
		paths = append(paths, p.Path)
	}
	layoutPaths(c, 160, &paths)
	if !c.Record(162, true) {
		return
	}
	for i, path := range paths {
		if !c.Reading() {
			c.PayInfo(&t.Paths[i])
		} else if read := (ln.PaymentPath{Path: path}); c.PayInfo(&read) {
			t.Paths = append(t.Paths, read)
		}
	}
}

// Expires returns the time after which the invoice must not be paid.
func (t *InvoiceTerms) Expires() time.Time { return t.Created.Add(t.Expiry) }

// Invoice asks for one payment of an offer.
type Invoice struct {
	Request Request
	InvoiceTerms
	records stream
}

// Invoice answers a request. The key is that of the offer's IssuerID, or else of the blinded id at which the request arrived.
func (r *Request) Invoice(terms InvoiceTerms, key curve.Scalar) (*Invoice, error) {
	terms.Payee = curve.Public(key)
	data, err := r.records.only(inRequest).signed(invoiceTag, key, terms.layout)
	if err != nil {
		return nil, err
	}
	return DecodeInvoice(data)
}

// ParseInvoice is DecodeInvoice for text.
func ParseInvoice(text string) (*Invoice, error) { return parse(invoicePrefix, text, DecodeInvoice) }

// DecodeInvoice reads a TLV stream, and checks its signature. Anybody can sign one, so a payer must also call Answers, and check Expires.
func DecodeInvoice(data []byte) (*Invoice, error) {
	inv, sig := new(Invoice), new(signature)
	s, err := read(data, func(t uint64) bool { return inInvoice(t) || isSignature(t) }, func(c *lnwire.Coder) {
		inv.Request.layout(c, inv.Request.Offer.layout)
		inv.layout(c)
		sig.layout(c)
	})
	if err == nil {
		err = inv.adopt(s)
	}
	if err == nil {
		err = s.verify(invoiceTag, inv.Payee, sig)
	}
	if err != nil {
		return nil, err
	}
	return inv, nil
}

func (inv *Invoice) adopt(s stream) error {
	inv.records = s
	switch {
	case !s.has(createdRecord) || !s.has(hashRecord) || inv.Amount == 0 || inv.Payee == ln.NodeID{}:
		return errors.New("its date, payment hash, amount or payee is missing")
	case len(inv.Paths) == 0:
		return errors.New("it has no path that can be used")
	}
	return inv.Request.adopt(s.only(inRequest))
}

// Answers checks that the invoice is the issuer's answer to a request. recipient is the last blinded id of the path that the
// request was sent along. The caller checks an amount that was converted from another currency.
func (inv *Invoice) Answers(r *Request, recipient ln.NodeID) error {
	signer, asked := r.Offer.IssuerID, r.Amount
	if signer == (ln.NodeID{}) {
		signer = recipient
	}
	if asked == 0 {
		asked, _ = r.Offer.Price(r.Quantity)
	}
	switch {
	case !bytes.Equal(inv.Request.Encode(), r.records.only(inRequest).encode()):
		return errors.New("it does not repeat the request")
	case inv.Payee != signer:
		return errors.New("it is not signed by the offer's issuer")
	case asked != 0 && inv.Amount != asked:
		return fmt.Errorf("it is for %d msat, and not %d", inv.Amount, asked)
	}
	return nil
}

// Encode returns the TLV stream.
func (inv *Invoice) Encode() []byte { return inv.records.encode() }

// String returns the text.
func (inv *Invoice) String() string { return toText(invoicePrefix, inv.Encode()) }

// Refusal is an invoice_error: the answer to a request that gets no invoice.
type Refusal struct {
	// Field is the type of the record at fault, or nil.
	Field     *uint64
	Suggested []byte
	// Message comes from the other side, so it must not be shown as it is.
	Message string
}

func (r *Refusal) layout(c *lnwire.Coder) {
	if lnwire.Optional(c, 1, &r.Field) {
		c.TU64(r.Field)
	}
	layoutBytes(c, 3, &r.Suggested)
	layoutText(c, 5, true, &r.Message)
}

// Encode returns the TLV stream.
func (r Refusal) Encode() []byte {
	c := lnwire.NewWriter(nil)
	r.layout(c)
	_, _ = c.Finish() // only reading fails
	return c.Bytes()
}

// DecodeRefusal reads a TLV stream.
func DecodeRefusal(data []byte) (r Refusal, _ error) {
	_, err := read(data, func(uint64) bool { return true }, r.layout)
	return r, err
}
