package op

import (
	"time"

	"harborlane.example/spliced/internal/codec"
)

// Keyed carries a Pay, AddInvoice, RequestSplice, Withdraw, Open or Settle to the group that owns it. It answers
// with the request's result, or with Overtaken or Refused.
type Keyed struct {
	Request any
	// Refusals is how often the key had been refused when the call arrived. The request begins only if that is still so.
	Refusals uint64
	// Refusal, if set, is the answer unless the key is already at work or done.
	Refusal *Error
	// Until, if set, is the last moment by the group's own clock at which the request may begin.
	Until time.Time
}

// Overtaken says that a Keyed named the wrong number of refusals, and did nothing.
type Overtaken struct {
	Refusals uint64
	// Age is the least time that has passed since the last of them left its group.
	Age time.Duration
	// Last is nil if the leader does not remember it.
	Last *Error
}

// Refused is a refusal that has been counted.
type Refused struct {
	Refusals uint64
	Error    *Error
	// Payment is set if the refusal is its failure.
	Payment *Payment `cbor:",omitzero"`
}

// Walk implements codec.Flat.
func (k *Keyed) Walk(w *codec.Walker) {
	w.Packed(&k.Request)
	codec.Number(w, &k.Refusals)
	if codec.Present(w, &k.Refusal) {
		k.Refusal.Walk(w)
		codec.Number(w, &k.Refusal.RetryAfter)
	}
	if w.More(!k.Until.IsZero()) {
		w.Time(&k.Until)
	}
}

// BindKey ties an idempotency key to the digest of a request, on the key's shard. It answers Bound,
// or Conflict if the key was used for another request.
type BindKey struct {
	Key    string
	Digest [32]byte
	// Former, if set, is the digest that format 5 made of the same request.
	Former [32]byte `cbor:",omitzero"`
	// Salt is kept with a key that is new.
	Salt []byte `cbor:",omitzero"`
	// Twin, if set, is another token's name for the key. If that stands for the same request, nothing is bound.
	Twin string `cbor:",omitzero"`
}

// FindKey answers with the key's Bound, which is empty if there is no such key.
type FindKey struct{ Key string }

// Bound has the Salt that a key was first bound with.
type Bound struct {
	Salt []byte `cbor:",omitzero"`
	// AsTwin says that the request has been made under the BindKey's Twin.
	AsTwin bool `cbor:",omitzero"`
}

func init() { codec.Register(280, &Keyed{}, &Overtaken{}, &Refused{}, &FindKey{}, &Bound{}) }
