package channel

import (
	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
)

// The layouts of the records that payments write.

func (c *cut) Walk(w *codec.Walker) {
	codec.Number(w, &c.Own)
	codec.Number(w, &c.Peer)
}

func (c *commitment) walkNumbers(w *codec.Walker) {
	codec.Number(w, &c.Number)
	c.Cut.Walk(w)
}

func (f *feeUpdate) Walk(w *codec.Walker) {
	codec.Number(w, &f.Seq)
	codec.Number(w, &f.Rate)
}

// Walk leaves out the points, which change less often. The peer's are stored apart, and ours are derived.
func (r *round) Walk(w *codec.Walker) {
	codec.Number(w, &r.Ours)
	codec.Number(w, &r.Theirs)
	codec.Number(w, &r.Rate)
	codec.List(w, &r.Fees, (*feeUpdate).Walk)
	r.Next.Walk(w)
	r.NextID.Walk(w)
	r.Held.walkNumbers(w)
	r.Acked.walkNumbers(w)
	if codec.Present(w, &r.Signed) {
		r.Signed.walkNumbers(w)
	}
	w.Flags(&r.RevokedLast)
}

// points are those of the peer's oldest unrevoked commitment, and of the next.
type points struct{ current, next curve.Point }

func (p *points) Walk(w *codec.Walker) {
	w.Array(p.current[:])
	w.Array(p.next[:])
}

func (r *round) peerPoints() points { return points{r.Acked.Point, r.NextRemotePoint} }

func (r *round) setPeerPoints(p points) {
	r.Acked.Point, r.NextRemotePoint = p.current, p.next
	if r.Signed != nil {
		r.Signed.Point = r.NextRemotePoint
	}
}

// sigList holds the peer's signatures on each funding.
type sigList []fundingSigs

// Walk leaves out the txids, which seldom change and are stored apart.
func (l *sigList) Walk(w *codec.Walker) {
	codec.List(w, l, func(s *fundingSigs, w *codec.Walker) {
		w.Array(s.Sigs.Commit[:])
		codec.List(w, &s.Sigs.HTLCs, func(sig *curve.Signature, w *codec.Walker) { w.Array(sig[:]) })
	})
}

type txidList []chainhash.Hash

func (l *txidList) Walk(w *codec.Walker) {
	codec.List(w, l, func(id *chainhash.Hash, w *codec.Walker) { w.Array(id[:]) })
}

type slotRecord commit.Slot

func (s *slotRecord) Walk(w *codec.Walker) {
	codec.Number(w, &s.Number)
	w.Array(s.Secret[:])
}

func (h *htlc) Walk(w *codec.Walker) {
	success, timeout := h.Fees.Success != 0, h.Fees.Timeout != 0
	w.Flags(&h.Incoming, &success, &timeout)
	if success {
		codec.Number(w, &h.Fees.Success)
	}
	if timeout {
		codec.Number(w, &h.Fees.Timeout)
	}
	codec.Number(w, &h.ID)
	codec.Number(w, &h.Amount)
	w.Array(h.Hash[:])
	codec.Number(w, &h.Expiry)
	codec.Number(w, &h.AddSeq)
	codec.Number(w, &h.Since)
	codec.Bytes(w, &h.Origin)
	codec.Bytes(w, &h.onion)
	if codec.Present(w, &h.Preimage) {
		w.Array(h.Preimage[:])
	}
	if codec.Present(w, &h.Removal) {
		h.Removal.Outcome.Walk(w)
		w.Flags(&h.Removal.Logged)
		codec.Number(w, &h.Removal.Seq)
	}
}

func (h *pastHTLC) Walk(w *codec.Walker) {
	w.Array(h.Hash[:])
	codec.Number(w, &h.Expiry)
	codec.Number(w, &h.Since)
}
