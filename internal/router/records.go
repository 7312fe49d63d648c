package router

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onion"
)

// The layouts of the letters and records that every payment writes.

// Walk implements codec.Flat.
func (o *Offer) Walk(w *codec.Walker) {
	codec.Number(w, &o.Channel)
	named := o.Peer != ln.NodeID{}
	if w.Flags(&named); named {
		w.Array(o.Peer[:])
	}
	codec.Number(w, &o.Amount)
	w.Array(o.Hash[:])
	codec.Number(w, &o.Expiry)
	codec.Bytes(w, &o.Onion)
	codec.Bytes(w, &o.Origin)
}

// Walk implements codec.Flat.
func (o *Outcome) Walk(w *codec.Walker) {
	if codec.Present(w, &o.Preimage) {
		w.Array(o.Preimage[:])
	}
	codec.Bytes(w, &o.Reason)
	codec.Number(w, &o.Malformed)
	w.Sparse(&o.OnionHash)
	if codec.Present(w, &o.Local) {
		o.Local.Walk(w)
	}
	w.Flags(&o.OnChain, &o.Invoiced, &o.Split)
}

func (r *resolution) Walk(w *codec.Walker) {
	codec.Number(w, &r.HTLC.Channel)
	codec.Number(w, &r.HTLC.ID)
	r.Outcome.Walk(w)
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
}

func (f *flight) Walk(w *codec.Walker) {
	if codec.Present(w, &f.Request) {
		f.Request.Walk(w)
	}
	codec.Number(w, &f.Route)
	codec.List(w, &f.Secrets, func(s *onion.Secret, w *codec.Walker) { w.Array(s[:]) })
	codec.Number(w, &f.FinalExpiry)
}

func (inv *invoice) Walk(w *codec.Walker) {
	w.Array(inv.Hash[:])
	if codec.Present(w, &inv.Preimage) {
		w.Array(inv.Preimage[:])
	}
	w.Array(inv.Secret[:])
	codec.Number(w, &inv.Amount)
	codec.Number(w, &inv.Received)
	codec.Number(w, &inv.FinalDelta)
	codec.Bytes(w, &inv.Status)
	reversed := inv.Reversed != 0
	if w.Flags(&inv.Keysend, &reversed); reversed {
		codec.Number(w, &inv.Reversed)
	}
	w.Time(&inv.Created)
	w.Time(&inv.Expires)
	w.Time(&inv.Paid)
	codec.Bytes(w, &inv.Description)
	codec.Bytes(w, &inv.Text)
}
