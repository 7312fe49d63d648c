package op

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
)

// Keyed carries a Pay, AddInvoice, RequestSplice, Withdraw, Open, Settle or BindKey to the group that owns it. It answers
// with the request's result, or with Overtaken or Refused.
type Keyed struct {
	Request any
	// Refusals is how often the key had been refused when the call arrived. The request begins only if that is still so.
	Refusals uint64
	// Named says that the caller gave that count. A wrong one is then refused as StaleAttempt, and never Overtaken.
	Named bool
	// Refusal, if set, is the answer unless the key is already at work or done.
	Refusal *Error
	// Until, if set, is the last moment by the group's own clock at which the request may begin.
	Until time.Time
}

// Overtaken says that a Keyed named the wrong number of refusals, and did nothing.
type Overtaken struct {
	Refusals uint64 `cbor:"1,keyasint"`
	// Age is the least time that has passed since the last of them left its group.
	Age time.Duration `cbor:"2,keyasint"`
	// Last is nil if the leader does not remember it.
	Last *Error `cbor:"3,keyasint"`
}

// Refused is a refusal that has been counted.
type Refused struct {
	Refusals uint64 `cbor:"1,keyasint"`
	Error    *Error `cbor:"2,keyasint"`
	// Payment is set if the refusal is its failure.
	Payment *Payment `cbor:"3,keyasint,omitzero"`
}

// Walk implements codec.Flat.
func (k *Keyed) Walk(w *codec.Walker) {
	w.Packed(&k.Request)
	codec.Number(w, &k.Refusals)
	if codec.Present(w, &k.Refusal) {
		k.Refusal.Walk(w)
		codec.Number(w, &k.Refusal.RetryAfter)
	}
	if w.More(!k.Until.IsZero() || k.Named) {
		w.Time(&k.Until)
		w.Flags(&k.Named)
	}
}

// BindKey ties an idempotency key to the digest of a request, on the key's shard. It answers Bound,
// or Conflict if the key was used for another request.
type BindKey struct {
	Key    string   `cbor:"1,keyasint"`
	Digest [32]byte `cbor:"2,keyasint"`
	// Former, if set, is the digest that format 5 made of the same request. For a request with a Salt, it is
	// instead the digest of a binding that only kept the key for it, and which this one replaces.
	Former [32]byte `cbor:"3,keyasint,omitzero"`
	// Salt is kept with a key that is new. It decides the payment hash: it is random for a keysend, the invoice for a
	// Lightning address, and that hash itself for any other payment.
	Salt []byte `cbor:"4,keyasint,omitzero"`
	// Twin, if set, is another token's name for the key. If that stands for the same request, nothing is bound.
	Twin string `cbor:"5,keyasint,omitzero"`
	// NoHistory says that a caller has chosen the key and named no history, and that nothing else would stop a second payment.
	NoHistory bool `cbor:"6,keyasint,omitzero"`
}

// TwinMark begins the name of a key that a narrow token has used. That is bound where the admin's name for it would be.
const TwinMark = "\x01"

// FindKey answers with the key's Bound, which is empty if there is no such key.
type FindKey struct {
	Key string `cbor:"1,keyasint"`
}

// Bound has the Salt that a key was first bound with.
type Bound struct {
	Salt []byte `cbor:"1,keyasint,omitzero"`
	// AsTwin says that the request has been made under the BindKey's Twin.
	AsTwin bool `cbor:"2,keyasint,omitzero"`
}

func init() {
	codec.Register(codec.Messages{
		280: &Keyed{},
		281: &Overtaken{},
		282: &Refused{},
		283: &FindKey{},
		284: &Bound{},
	})
}

// TaggedSaltSize is that of a keysend's Salt which begins with an ln.KeysendTag. It is less than that of a payment hash, which other bindings have in its place.
const TaggedSaltSize = 31
