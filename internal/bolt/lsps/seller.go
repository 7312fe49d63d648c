package lsps

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
)

const (
	// quoteLasts is a little over an invoice's usual hour, which must end first.
	quoteLasts = 70 * time.Minute
	// Lifetime is the MinLifetime of our quotes, a week.
	Lifetime = 1008
	// MaxToken keeps a request within what a hub reads.
	MaxToken = 256
	// maxDelay is the most that any channel of ours allows.
	maxDelay = 2016
)

// Terms are what a hub sells channels and inbound capacity for.
type Terms struct {
	// The fee is FeePPM of the payment, or of the capacity, and at least MinFee. Quote raises it with the feerate.
	MinFee ln.Msat
	FeePPM uint32
	// MaxPayment is the largest first payment, and the most capacity that one request buys.
	MaxPayment ln.Msat
	// Spare is what a new channel can receive after its first payment.
	Spare ln.Sat
	// MaxUnpaid bounds the channels that are opened and not paid for.
	MaxUnpaid int
	// Token, if set, must come with each request for a quote.
	Token string
	// TokenKey, if set, gives each buyer a token of its own instead, and one unpaid channel at a time.
	TokenKey string
}

// TokenFor returns the token that a buyer must show: with a TokenKey, the HMAC-SHA256 of its node id. Both are in hex.
func (t *Terms) TokenFor(buyer ln.NodeID) string {
	if t.TokenKey == "" {
		return t.Token
	}
	mac := hmac.New(sha256.New, []byte(t.TokenKey))
	mac.Write([]byte(buyer.String()))
	return hex.EncodeToString(mac.Sum(nil))
}

// Admits reports whether a buyer's token is right. Nil Terms ask for none.
func (t *Terms) Admits(buyer ln.NodeID, token string) bool {
	if t == nil {
		return true
	}
	given, wanted := sha256.Sum256([]byte(token)), sha256.Sum256([]byte(t.TokenFor(buyer)))
	return subtle.ConstantTimeCompare(given[:], wanted[:]) == 1
}

// Menu answers GetInfo. Nil Terms sell nothing.
func (t *Terms) Menu(ring *keys.Ring, buyer ln.NodeID, token string, rate ln.FeeRate, now time.Time) (*Menu, *Error) {
	if t == nil {
		return &Menu{Quotes: []Quote{}}, nil
	}
	if !t.Admits(buyer, token) {
		return nil, &Error{Code: BadToken, Message: "unrecognized_or_stale_token"}
	}
	q := t.Quote(FirstChannel, rate)
	q.EndAt(now.Add(quoteLasts))
	q.Promise = q.promise(ring, buyer)
	return &Menu{Quotes: []Quote{q}}, nil
}

// promise covers the buyer too, so that a quote cannot stand in for the token.
func (q *Quote) promise(ring *keys.Ring, buyer ln.NodeID) string {
	bare := *q
	bare.Promise = ""
	mac := ring.Secret("lsps2/promise", buyer[:], encode(bare))
	return hex.EncodeToString(mac[:])
}

// Check is the seller's check of a purchase. It first puts the quote's time back into the seller's own form, because LDK
// parses the time and writes it again without a fraction of ".000".
func (p *BuyParams) Check(ring *keys.Ring, buyer ln.NodeID, now time.Time) *Error {
	q := &p.Quote
	q.EndAt(q.Expires())
	if subtle.ConstantTimeCompare([]byte(q.Promise), []byte(q.promise(ring, buyer))) != 1 || !now.Before(q.Expires()) {
		return &Error{Code: BadQuote, Message: "invalid_opening_fee_params"}
	}
	if p.Amount == nil {
		return nil
	}
	_, err := q.Fee(p.Amount.Msat())
	return err
}
