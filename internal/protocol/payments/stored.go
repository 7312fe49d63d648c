package payments

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/payer"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

func init() {
	keyspace.Declare(keyspace.Payments, new(payment))
	keyspace.Declare(keyspace.Bindings, keyspace.Bytes("the digest of a request, and any salt"))
	keyspace.Declare(keyspace.SharedBindings, keyspace.Bytes("the digest of a request, and any salt"))
	keyspace.Declare(keyspace.TwinBindings, keyspace.Bytes("the digest of a request"))
	keyspace.Declare(keyspace.KeyClaims, keyspace.Bytes("the name of a token"))
	keyspace.Declare(keyspace.PrunedPayments, keyspace.Bytes("a zero, for a payment that succeeded"))
}

func earlierPaymentKey(hash ln.Hash, key string) []byte {
	return append(append(switchkit.HashKey(keyspace.Payments, hash), ':'), key...)
}

func (p *payment) Walk(w *codec.Walker) {
	codec.Bytes(w, &p.Key)
	w.Array(p.Hash[:])
	w.Array(p.Payee[:])
	codec.Number(w, &p.Amount)
	codec.Number(w, &p.Fee)
	codec.Bytes(w, &p.Status)
	w.Sparse((*[32]byte)(&p.Preimage))
	if codec.Present(w, &p.Failure) {
		p.Failure.Walk(w)
	}
	codec.Number(w, &p.Rounds)
	w.Time(&p.Created)
	if codec.Present(w, &p.Flight) {
		p.Flight.Walk(w)
	}
	if w.More(!p.Ended.IsZero()) {
		w.Time(&p.Ended)
		if w.More(p.Orphaned != nil || p.Parts != 0 || p.Undelivered != 0) && codec.Present(w, &p.Orphaned) {
			p.Orphaned.Walk(w)
		}
		if w.More(p.Parts != 0 || p.Undelivered != 0) {
			codec.Number(w, &p.Parts)
		}
		if w.More(p.Undelivered != 0) {
			codec.Number(w, &p.Undelivered)
		}
		if w.More(p.Refunded != 0) {
			codec.Number(w, &p.Refunded)
		}
	}
}

func (f *flight) Walk(w *codec.Walker) {
	requested, seeded := f.Request != nil, f.Seed != payer.OnionSeed{}
	w.Flags(&requested, new(false), &seeded) // Up to format 6, the second said that the last round was refused as busy.
	if requested && w.Reading() {
		f.Request = new(op.Pay)
	}
	if requested {
		f.Request.Walk(w)
	}
	codec.Number(w, &f.Route)
	codec.List(w, &f.Secrets, func(s *onion.Secret, w *codec.Walker) { w.Array(s[:]) })
	codec.Number(w, &f.FinalExpiry)
	if seeded {
		w.Array(f.Seed[:])
	}
}
