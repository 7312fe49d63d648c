package htlcswitch

import (
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/onion"
	"harborlane.example/spliced/internal/op"
)

// The layouts of the letters and records that every payment writes.

func (r *resolution) Walk(w *codec.Walker) {
	codec.Number(w, &r.HTLC.Channel)
	codec.Number(w, &r.HTLC.ID)
	r.Outcome.Walk(w)
	if w.More(r.Amount != 0 || r.Voucher.Counted) {
		codec.Number(w, &r.Amount)
		codec.Number(w, &r.Fee)
	}
	r.Voucher.walkLast(w)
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
		if w.More(p.Orphaned != nil || p.Parts != 0) && codec.Present(w, &p.Orphaned) {
			p.Orphaned.Walk(w)
		}
		if w.More(p.Parts != 0) {
			codec.Number(w, &p.Parts)
		}
	}
}

func (f *flight) Walk(w *codec.Walker) {
	requested := f.Request != nil
	w.Flags(&requested, new(false)) // Up to format 6, the second said that the last round was refused as busy.
	if requested && w.Reading() {
		f.Request = new(op.Pay)
	}
	if requested {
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
	reversed, buys, named := inv.Reversed != 0, inv.OpeningFee != 0, inv.Key != "" || inv.ExternalID != ""
	owed, sold, tagged := inv.Owed != 0, inv.Seller != nil, inv.Set != 0
	w.Flags(&inv.Keysend, &reversed, &buys, &named, &inv.Inherited, &owed, &sold, &tagged)
	if tagged {
		codec.Number(w, &inv.Set)
	}
	if sold && codec.Present(w, &inv.Seller) {
		w.Array(inv.Seller[:])
	}
	if owed {
		codec.Number(w, &inv.Owed)
	}
	if named {
		codec.Bytes(w, &inv.Key)
		codec.Bytes(w, &inv.ExternalID)
	}
	if buys {
		codec.Number(w, &inv.OpeningFee)
	}
	if reversed {
		codec.Number(w, &inv.Reversed)
	}
	w.Time(&inv.Created)
	w.Time(&inv.Expires)
	w.Time(&inv.Paid)
	codec.Bytes(w, &inv.Description)
	codec.Bytes(w, &inv.Text)
	if w.More(inv.Channel != 0 || inv.FeeKept != 0) {
		codec.Number(w, &inv.Channel)
		codec.Number(w, &inv.FeeKept)
	}
}
