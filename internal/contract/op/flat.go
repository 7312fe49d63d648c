package op

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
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
	listed, noted, blinded := len(p.Outlets) > 0, p.Note != nil, len(p.Paths) > 0
	w.Flags(&p.ShortOnion, &p.NoFee, &p.MultiPart, &p.NeedsTrust, &listed, &p.LocalOnion, &noted, &blinded, &p.LocalRelay, &p.NoHistory)
	if noted && codec.Present(w, &p.Note) {
		p.Note.walk(w)
	}
	if blinded {
		codec.List(w, &p.Paths, walkPaymentPath)
	}
	if listed {
		codec.List(w, &p.Outlets, (*Outlet).walk)
	}
	codec.Number(w, &p.FinalDelta)
	codec.List(w, &p.Hints, func(hint *[]ln.Hop, w *codec.Walker) { codec.List(w, hint, walkHop) })
	codec.Number(w, &p.FeeLimit)
	codec.Number(w, &p.Channel)
	codec.Number(w, &p.Issued)
}

func walkHop(h *ln.Hop, w *codec.Walker) {
	w.Array(h.Node[:])
	codec.Number(w, &h.Channel)
	walkPolicy(&h.Policy, w)
}

func walkPaymentPath(p *ln.PaymentPath, w *codec.Walker) {
	start := &p.Path.Introduction
	w.Array(start.Node[:])
	codec.Number(w, &start.Channel)
	codec.Number(w, &start.Side)
	w.Array(p.Path.Key[:])
	codec.List(w, &p.Path.Hops, func(hop *ln.BlindedHop, w *codec.Walker) {
		w.Array(hop.Node[:])
		codec.Bytes(w, &hop.Data)
	})
	walkPolicy(&p.Policy, w)
	codec.Number(w, &p.MinHTLC)
	codec.Number(w, &p.MaxHTLC)
}

func walkPolicy(p *ln.Policy, w *codec.Walker) {
	codec.Number(w, &p.BaseFee)
	codec.Number(w, &p.FeePPM)
	codec.Number(w, &p.ExpiryDelta)
}

// Walk implements codec.Flat.
func (p *Payment) Walk(w *codec.Walker) {
	w.Zero()
	codec.Bytes(w, &p.Key)
	w.Array(p.Hash[:])
	w.Array(p.Payee[:])
	codec.Number(w, &p.Amount)
	codec.Number(w, &p.Fee)
	codec.Bytes(w, &p.Status)
	w.Sparse((*[32]byte)(&p.Preimage))
	if codec.Present(w, &p.Failure) {
		p.Failure.Walk(w)
		codec.Number(w, &p.Failure.RetryAfter)
	}
	codec.Number(w, &p.Attempts)
	w.Time(&p.Created)
	ended, counted := !p.Ended.IsZero(), p.Failure != nil && p.Failure.Refusals != 0
	split, filed, short, refunded := p.Parts != 0, !p.Filed.IsZero(), p.Undelivered != 0, p.Refunded != 0
	w.Flags(new(bool), &ended, &counted, &split, &filed, &short, &refunded) // the first is unused
	if short {
		codec.Number(w, &p.Undelivered)
	}
	if refunded {
		codec.Number(w, &p.Refunded)
	}
	if split {
		codec.Number(w, &p.Parts)
	}
	if ended {
		w.Time(&p.Ended)
	}
	if counted && p.Failure != nil {
		codec.Number(w, &p.Failure.Refusals)
	}
	if filed {
		w.Time(&p.Filed)
	}
}

// Walk implements codec.Flat.
func (i *Invoice) Walk(w *codec.Walker) {
	w.Zero()
	w.Array(i.Hash[:])
	codec.Number(w, &i.Amount)
	codec.Number(w, &i.Received)
	codec.Bytes(w, &i.Description)
	codec.Bytes(w, &i.Status)
	kept, arrived, filed := i.FeeKept != 0, i.Channel != 0, !i.Filed.IsZero()
	w.Flags(&i.Keysend, &kept, &arrived, &filed, &i.Fallback, &i.Revealed)
	w.Time(&i.Created)
	w.Time(&i.Expires)
	w.Time(&i.Paid)
	codec.Bytes(w, &i.Text)
	codec.Number(w, &i.Reversed)
	codec.Number(w, &i.OpeningFee)
	codec.Bytes(w, &i.Key)
	codec.Bytes(w, &i.ExternalID)
	if kept {
		codec.Number(w, &i.FeeKept)
	}
	if arrived {
		codec.Number(w, &i.Channel)
	}
	if filed {
		w.Time(&i.Filed)
	}
}

// Walk implements codec.Flat.
func (e *Event) Walk(w *codec.Walker) {
	w.Zero()
	w.Time(&e.At)
	codec.Bytes(w, &e.Body)
}
