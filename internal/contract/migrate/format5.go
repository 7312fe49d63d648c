package migrate

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborlane.example/spliced/internal/base/codec"
)

// Formats 4 and 5 stored events and the rows of payments and invoices as CBOR, under the field names of the types
// below, which must therefore never be renamed. Their Walk methods are the flat form of formats 6 and 7. That
// begins with a zero, which no CBOR map does.

// lenient ignores the fields that a struct lacks.
var lenient, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

func isFlat(value []byte) bool { return len(value) > 0 && value[0] == 0 }

// flattened is the conversion of a T, whose pointer is a codec.Flat.
func flattened[T any](old []byte) ([]byte, error) {
	if isFlat(old) {
		return old, nil
	}
	v := new(T)
	err := lenient.Unmarshal(old, v)
	return codec.Marshal(v), err
}

func inEvent(convert conversion) conversion {
	return func(old []byte) (_ []byte, err error) {
		var e event
		if err := codec.Borrow(old, &e); err != nil {
			return nil, err
		}
		e.Body, err = convert(e.Body)
		return codec.Marshal(&e), err
	}
}

type event struct {
	At   time.Time
	Body []byte
}

func (e *event) Walk(w *codec.Walker) {
	w.Zero()
	w.Time(&e.At)
	codec.Bytes(w, &e.Body)
}

type paymentRow struct {
	Key, Status           string
	Hash, Preimage        [32]byte
	Payee                 [33]byte
	Amount, Fee, Attempts int64
	Created, Ended        time.Time
	Failure               *struct {
		Code, Field, Message string
		RetryAfter           int64
	}
}

func (p *paymentRow) Walk(w *codec.Walker) {
	w.Zero()
	codec.Bytes(w, &p.Key)
	w.Array(p.Hash[:])
	w.Array(p.Payee[:])
	codec.Number(w, &p.Amount)
	codec.Number(w, &p.Fee)
	codec.Bytes(w, &p.Status)
	w.Sparse(&p.Preimage)
	if codec.Present(w, &p.Failure) {
		codec.Bytes(w, &p.Failure.Code)
		codec.Bytes(w, &p.Failure.Field)
		codec.Bytes(w, &p.Failure.Message)
		codec.Number(w, &p.Failure.RetryAfter)
	}
	codec.Number(w, &p.Attempts)
	w.Time(&p.Created)
	ended := !p.Ended.IsZero()
	w.Flags(new(bool), &ended)
	if ended {
		w.Time(&p.Ended)
	}
}

type invoiceRow struct {
	Hash                                       [32]byte
	Amount, Received, Reversed, OpeningFee     int64
	Description, Status, Text, Key, ExternalID string
	Keysend                                    bool
	Created, Expires, Paid                     time.Time
}

func (i *invoiceRow) Walk(w *codec.Walker) {
	w.Zero()
	w.Array(i.Hash[:])
	codec.Number(w, &i.Amount)
	codec.Number(w, &i.Received)
	codec.Bytes(w, &i.Description)
	codec.Bytes(w, &i.Status)
	w.Flags(&i.Keysend)
	w.Time(&i.Created)
	w.Time(&i.Expires)
	w.Time(&i.Paid)
	codec.Bytes(w, &i.Text)
	codec.Number(w, &i.Reversed)
	codec.Number(w, &i.OpeningFee)
	codec.Bytes(w, &i.Key)
	codec.Bytes(w, &i.ExternalID)
}
