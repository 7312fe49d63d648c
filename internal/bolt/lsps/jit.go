package lsps

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"math/bits"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// The methods.
const (
	ListProtocols = "lsps0.list_protocols"
	GetInfo       = "lsps2.get_info"
	Buy           = "lsps2.buy"
)

// The parameters and results of the methods.
type (
	// Protocols answers ListProtocols.
	Protocols struct {
		Protocols []int `json:"protocols"`
	}
	// InfoParams are those of GetInfo.
	InfoParams struct {
		Token string `json:"token,omitempty"`
	}
	// Menu answers GetInfo, with the cheapest first.
	Menu struct {
		Quotes []Quote `json:"opening_fee_params_menu"`
	}
	// BuyParams are those of Buy. Without an Amount, the first HTLC is the whole payment.
	BuyParams struct {
		Quote  Quote   `json:"opening_fee_params"`
		Amount *Amount `json:"payment_size_msat,omitempty"`
	}
	// Bought answers Buy with what the invoice's route hint must say.
	Bought struct {
		Order       ShortID `json:"jit_channel_scid"`
		ExpiryDelta uint16  `json:"lsp_cltv_expiry_delta"`
	}
)

// Quote is bLIP 52's opening_fee_params: a price that the seller keeps to until ValidUntil.
type Quote struct {
	MinFee     Amount `cbor:"1,keyasint" json:"min_fee_msat"`
	FeePPM     uint32 `cbor:"2,keyasint" json:"proportional"`
	ValidUntil string `cbor:"3,keyasint" json:"valid_until"`
	// MinLifetime is the confirmations before which the seller will not close a channel that was paid for.
	MinLifetime uint32 `cbor:"4,keyasint" json:"min_lifetime"`
	MaxDelay    uint32 `cbor:"5,keyasint" json:"max_client_to_self_delay"`
	MinPayment  Amount `cbor:"6,keyasint" json:"min_payment_size_msat"`
	MaxPayment  Amount `cbor:"7,keyasint" json:"max_payment_size_msat"`
	// Promise lets the seller recognise a quote without having stored it.
	Promise string `cbor:"8,keyasint" json:"promise"`
}

const (
	maxPromise = 512
	timeLayout = "2006-01-02T15:04:05.000Z"
)

// UnmarshalJSON refuses a field that it does not know, since that might change the fee.
func (q *Quote) UnmarshalJSON(data []byte) error {
	type fields Quote
	d := json.NewDecoder(bytes.NewReader(data))
	d.DisallowUnknownFields()
	if err := d.Decode((*fields)(q)); err != nil {
		return err
	}
	if q.Promise == "" || len(q.Promise) > maxPromise || q.Expires().IsZero() {
		return errors.New("a quote needs a promise of at most 512 bytes, and a time")
	}
	return nil
}

// Expires reads ValidUntil, which is kept as text because the buyer must send it back as it came.
func (q *Quote) Expires() time.Time {
	t, _ := time.Parse(time.RFC3339, q.ValidUntil)
	return t
}

// EndAt sets ValidUntil.
func (q *Quote) EndAt(t time.Time) { q.ValidUntil = t.UTC().Format(timeLayout) }

// Fee is what a payment of that size loses to pay for the channel.
func (q *Quote) Fee(payment ln.Msat) (ln.Msat, *Error) {
	high, low := bits.Mul64(uint64(payment), uint64(q.FeePPM))
	if Amount(payment) > q.MaxPayment || high != 0 || low > math.MaxUint64-999_999 {
		return 0, &Error{Code: PaymentTooLarge, Message: "payment_size_too_large"}
	}
	fee := max(Amount((low+999_999)/1_000_000), q.MinFee)
	if Amount(payment) < q.MinPayment || Amount(payment) <= fee {
		return 0, &Error{Code: PaymentTooSmall, Message: "payment_size_too_small"}
	}
	return ln.Msat(fee), nil
}
