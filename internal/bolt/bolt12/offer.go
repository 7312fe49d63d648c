package bolt12

import (
	"errors"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// OfferTerms is what an offer says. Its texts come from the issuer, so they must not be shown as they are.
type OfferTerms struct {
	// Chains is empty for Bitcoin's main chain alone.
	Chains   []chainhash.Hash
	Metadata []byte
	// Amount is for one item, and zero if the payer chooses. It is in msat, or else in the smallest unit of an ISO 4217 Currency.
	Currency    string
	Amount      uint64
	Description string
	Features    lnwire.Features
	// Expires is zero if it does not.
	Expires time.Time
	Paths   []ln.BlindedPath
	Issuer  string
	// MaxQuantity is nil if the offer is for one item, and points to zero if there is no limit.
	MaxQuantity *uint64
	// IssuerID is zero if each path's last blinded id signs the invoices.
	IssuerID ln.NodeID
}

const offerAmountRecord, descriptionRecord, currencyRecord, chainsRecord = 8, 10, 6, 2

func (t *OfferTerms) layout(c *lnwire.Coder) {
	if c.Record(chainsRecord, len(t.Chains) > 0) {
		lnwire.UntilEnd(c, &t.Chains, func(c *lnwire.Coder, h *chainhash.Hash) { c.Fixed(h[:]) })
	}
	layoutBytes(c, 4, &t.Metadata)
	layoutText(c, currencyRecord, t.Currency != "", &t.Currency)
	if c.Record(offerAmountRecord, t.Amount != 0) {
		c.TU64(&t.Amount)
	}
	layoutText(c, descriptionRecord, t.Description != "" || t.Amount != 0, &t.Description)
	layoutFeatures(c, 12, &t.Features, nil)
	layoutTime(c, 14, &t.Expires)
	layoutPaths(c, 16, &t.Paths)
	layoutText(c, 18, t.Issuer != "", &t.Issuer)
	if lnwire.Optional(c, 20, &t.MaxQuantity) {
		c.TU64(t.MaxQuantity)
	}
	layoutKey(c, 22, &t.IssuerID)
}

// LastSecond, in the year 9000, stands for any later time. A timestamp in JSON ends with the year 9999.
const LastSecond = 221_845_392_000

func layoutTime(c *lnwire.Coder, kind uint64, t *time.Time) {
	if c.Record(kind, !t.IsZero()) {
		seconds := uint64(t.Unix())
		c.TU64(&seconds)
		*t = time.Unix(int64(min(seconds, LastSecond)), 0).UTC()
	}
}

// Offer is a reusable request for payments. Each begins with an invoice request to its issuer.
type Offer struct {
	OfferTerms
	records stream
}

// NewOffer makes an offer.
func NewOffer(terms OfferTerms) (*Offer, error) {
	s, err := stream(nil).extend(terms.layout)
	if err != nil {
		return nil, err
	}
	return DecodeOffer(s.encode())
}

// ParseOffer reads an offer's text, in either case. The caller checks the chain and Expires.
func ParseOffer(text string) (*Offer, error) { return parse(offerPrefix, text, DecodeOffer) }

// DecodeOffer is ParseOffer for a TLV stream.
func DecodeOffer(data []byte) (*Offer, error) {
	o := new(Offer)
	s, err := read(data, inOffer, o.layout)
	if err == nil {
		err = o.adopt(s)
	}
	if err != nil {
		return nil, err
	}
	return o, nil
}

// adopt takes the offer's records from those that its fields were read from, and checks the fields against each other.
func (o *Offer) adopt(s stream) error {
	o.records = s.only(inOffer)
	switch priced := s.has(offerAmountRecord); {
	case s.has(chainsRecord) && len(o.Chains) == 0:
		return errors.New("its list of chains is empty")
	case priced && o.Amount == 0:
		return errors.New("its amount is zero")
	case priced && !s.has(descriptionRecord):
		return errors.New("it has an amount and no description")
	case s.has(currencyRecord) && (!priced || len(o.Currency) != 3):
		return errors.New("its currency has no amount, or is not of three letters")
	case o.IssuerID == ln.NodeID{} && len(o.Paths) == 0:
		return errors.New("it has neither an issuer's id nor a path")
	}
	return nil
}

// Encode returns the TLV stream.
func (o *Offer) Encode() []byte { return o.records.encode() }

// String returns the text, in small letters and on one line.
func (o *Offer) String() string { return toText(offerPrefix, o.Encode()) }

// ID is the root of the offer's Merkle tree.
func (o *Offer) ID() [32]byte { return *o.records.merkleRoot() }

// MainChain is meant wherever no chain is named.
var MainChain = *chaincfg.MainNetParams.GenesisHash

// Accepts reports whether the offer can be paid on a chain.
func (o *Offer) Accepts(chain chainhash.Hash) bool {
	return slices.Contains(o.Chains, chain) || len(o.Chains) == 0 && chain == MainChain
}

// Price returns what a quantity costs, or false if the offer has no amount in bitcoin or that is beyond all money. Zero counts as one.
func (o *Offer) Price(quantity uint64) (ln.Msat, bool) {
	quantity = max(quantity, 1)
	if o.Currency != "" || o.Amount == 0 || o.Amount > uint64(ln.MaxMoney.Msat())/quantity {
		return 0, false
	}
	return ln.Msat(o.Amount * quantity), true
}
