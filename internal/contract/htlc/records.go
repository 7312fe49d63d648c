package htlc

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
)

// Walk implements codec.Flat.
func (o *Outgoing) Walk(w *codec.Walker) {
	codec.Number(w, &o.Channel)
	named, deducted := o.Peer != ln.NodeID{}, o.ExtraFee != 0
	rationed := o.Quota != 0
	w.Flags(&named, &deducted, &o.Resumed, &o.Doubtful, &rationed)
	if rationed {
		codec.Number(w, &o.Quota)
	}
	if deducted {
		codec.Number(w, &o.ExtraFee)
	}
	if named {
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
	if w.Reading() {
		o.Reason = BoundReason(o.Reason) // formats 4 and 5 stored any length
	}
	codec.Number(w, &o.Malformed)
	w.Sparse(&o.OnionHash)
	if codec.Present(w, &o.Local) {
		o.Local.Walk(w)
	}
	w.Flags(&o.OnChain, &o.Invoiced, &o.Split)
}
