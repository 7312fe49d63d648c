package op

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
)

// Walk implements codec.Flat.
func (e *Error) Walk(w *codec.Walker) {
	codec.Bytes(w, &e.Code)
	codec.Bytes(w, &e.Field)
	codec.Bytes(w, &e.Message)
}

// Walk implements codec.Flat.
func (p *Pay) Walk(w *codec.Walker) {
	codec.Bytes(w, &p.Key)
	if codec.Present(w, &p.Bind) {
		codec.Bytes(w, &p.Bind.Key)
		w.Array(p.Bind.Digest[:])
	}
	w.Array(p.Payee[:])
	w.Array(p.Hash[:])
	codec.Number(w, &p.Amount)
	w.Sparse(&p.Secret)
	codec.Bytes(w, &p.Metadata)
	if codec.Present(w, &p.Keysend) {
		w.Array(p.Keysend[:])
	}
	w.Flags(&p.ShortOnion)
	codec.Number(w, &p.FinalDelta)
	codec.List(w, &p.Hints, func(hint *[]ln.Hop, w *codec.Walker) { codec.List(w, hint, walkHop) })
	codec.Number(w, &p.FeeLimit)
	codec.Number(w, &p.Channel)
	codec.Number(w, &p.Attempt)
}

func walkHop(h *ln.Hop, w *codec.Walker) {
	w.Array(h.Node[:])
	codec.Number(w, &h.Channel)
	codec.Number(w, &h.Policy.BaseFee)
	codec.Number(w, &h.Policy.FeePPM)
	codec.Number(w, &h.Policy.ExpiryDelta)
}
