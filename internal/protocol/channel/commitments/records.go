package commitments

import (
	"encoding/binary"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/crypto/curve"
)

// The kinds of record, which are the first bytes of their keys. Each is written by one kind of change.
const (
	progressKind = 'g' // or see walkRider

	// The addition of an HTLC, ours or the peer's, goes on with its id. See addRecord.
	ownAddKind  = 'i'
	peerAddKind = 'j'
	// The end of such an HTLC holds its removal and its preimage.
	ownEndKind  = 'k'
	peerEndKind = 'l'

	txidsKind = 'o' // the fundings that the signatures are on
	sigsKind  = 's'
	slotKind  = 'v' // then the slot: one revocation
)

// htlcKey names the two records of an HTLC.
type htlcKey struct {
	id       uint64
	incoming bool
}

func (k htlcKey) append(prefix []byte, ownKind byte) []byte {
	if k.incoming {
		ownKind++
	}
	return binary.AppendUvarint(append(prefix, ownKind), k.id)
}

// above walks a number that is seldom far above one that was walked before.
func above(w *codec.Walker, field *uint64, base uint64) {
	gap := *field - base
	codec.Number(w, &gap)
	*field = base + gap
}

// progressRecord is a State's progress, with the fee updates that a signature covers.
type progressRecord struct {
	progress
	fees []feeUpdate
	// first holds the peer's points until its revocations have brought two.
	first points
}

func (r *progressRecord) Walk(w *codec.Walker) {
	awaiting, hasFees := r.latest.number != r.acked.number, len(r.fees) > 0
	w.Flags(&r.revokedLast, &awaiting, &hasFees)
	codec.Number(w, &r.ours)
	codec.Number(w, &r.rate)
	codec.Number(w, &r.held.number)
	codec.Number(w, &r.acked.number)
	r.signedIDs.Walk(w)
	codec.Number(w, &r.held.cut.own)
	codec.Number(w, &r.acked.cut.peer)
	above(w, &r.acked.cut.own, r.held.cut.own)
	above(w, &r.held.cut.peer, r.acked.cut.peer)
	if awaiting {
		r.latest.number = r.acked.number + 1
		above(w, &r.latest.cut.own, r.acked.cut.own)
		above(w, &r.latest.cut.peer, r.acked.cut.peer)
	} else {
		r.latest = r.acked
	}
	if hasFees {
		codec.List(w, &r.fees, (*feeUpdate).Walk)
	}
	if r.acked.number < 2 {
		r.first.Walk(w)
	}
}

func (c *cut) Walk(w *codec.Walker) {
	codec.Number(w, &c.own)
	codec.Number(w, &c.peer)
}

func (f *feeUpdate) Walk(w *codec.Walker) {
	codec.Number(w, &f.seq)
	codec.Number(w, &f.rate)
}

func (p *points) Walk(w *codec.Walker) {
	w.Array(p.current[:])
	w.Array(p.next[:])
}

// walkRider walks the progress that may end the signatures or the revocation that moved it, which spares it a key.
func walkRider(w *codec.Walker, rider **progressRecord) {
	if !w.More(*rider != nil) {
		return
	}
	if w.Reading() {
		*rider = new(progressRecord)
	}
	(*rider).Walk(w)
}

// sigsRecord leaves out the txids, which seldom change.
type sigsRecord struct {
	list  []Signatures
	rider *progressRecord
}

func (r *sigsRecord) Walk(w *codec.Walker) {
	codec.List(w, &r.list, func(s *Signatures, w *codec.Walker) {
		w.Array(s.Sigs.Commit[:])
		codec.List(w, &s.Sigs.HTLCs, func(sig *curve.Signature, w *codec.Walker) { w.Array(sig[:]) })
	})
	walkRider(w, &r.rider)
}

type txidsRecord []chainhash.Hash

func (l *txidsRecord) Walk(w *codec.Walker) {
	codec.List(w, l, func(id *chainhash.Hash, w *codec.Walker) { w.Array(id[:]) })
}

// slotRecord is a revocation: the secret of one commitment, and the point of the second after it. Two
// revocations in a row never share a slot, so the two points that matter are always there.
type slotRecord struct {
	bolt3.Slot
	point curve.Point
	rider *progressRecord
	// staleBelow spares a reader the riders of the revocations before that number.
	staleBelow uint64
}

func (r *slotRecord) Walk(w *codec.Walker) {
	codec.Number(w, &r.Number)
	w.Array(r.Secret[:])
	if w.More(r.point != curve.Point{}) {
		w.Array(r.point[:])
	}
	if r.Number < r.staleBelow {
		w.SkipRest()
	}
	walkRider(w, &r.rider)
}

// addRecord leaves the direction and the id to its key. Until we sign an HTLC of ours, it has only the origin, and
// the terms by which a restored disk would look for it. Format 5 left those out.
type addRecord HTLC

func (h *addRecord) Walk(w *codec.Walker) {
	if w.Reading() {
		h.walkToOnion(w, &h.Origin)
		if h.savedAdd == whole {
			codec.Bytes(w, &h.Onion)
		}
		return
	}
	origin, onion := htlc.ToStore(h.Origin, h.Onion)
	if htlc.Rebuildable(origin) {
		onion = nil
	}
	h.walkToOnion(w, &origin)
	if h.savedAdd == whole {
		codec.Bytes(w, &onion)
	}
}

func (h *addRecord) walkToOnion(w *codec.Walker, origin *[]byte) {
	success, timeout, signed := h.Fees.Success != 0, h.Fees.Timeout != 0, h.savedAdd == whole
	success, timeout = success && signed, timeout && signed
	deducted, described := h.ExtraFee != 0, !signed && h.Amount != 0
	tagged := h.Source != ln.SourceTag{}
	// An HTLC that is loaded without its path key fails all the same, since its onion is for a blinded key.
	blinded := h.PathKey != nil
	w.Flags(&success, &timeout, &signed, &deducted, &described, &h.Windowed, &h.Bonded, &tagged, &blinded, &h.DelayedRefund)
	if blinded {
		if w.Reading() {
			h.PathKey = new(curve.Point)
		}
		w.Array(h.PathKey[:])
	}
	if tagged {
		w.Array(h.Source[:])
	}
	if deducted {
		codec.Number(w, &h.ExtraFee)
	}
	h.savedAdd = originOnly
	if signed {
		h.savedAdd = whole
		h.walkFees(w, success, timeout)
		h.walkTerms(w)
	} else if described {
		h.walkPayment(w)
	}
	codec.Bytes(w, origin)
}

// addReader reads an addRecord, but leaves its onion in the store.
type addReader HTLC

// unsignedSeq is beyond the end of any log.
const unsignedSeq = 1 << 63

func (h *addReader) Walk(w *codec.Walker) {
	(*addRecord)(h).walkToOnion(w, &h.Origin)
	w.SkipRest()
	if h.savedAdd == originOnly {
		h.addSeq, h.since = unsignedSeq+h.ID, unsignedSeq
	}
}

func (h *addRecord) walkFees(w *codec.Walker, success, timeout bool) {
	if success {
		codec.Number(w, &h.Fees.Success)
	}
	if timeout {
		codec.Number(w, &h.Fees.Timeout)
	}
}

func (h *addRecord) walkTerms(w *codec.Walker) {
	h.walkPayment(w)
	codec.Number(w, &h.addSeq)
	codec.Number(w, &h.since)
}

func (h *addRecord) walkPayment(w *codec.Walker) {
	codec.Number(w, &h.Amount)
	w.Array(h.Hash[:])
	codec.Number(w, &h.Expiry)
}

// end is all that can differ between two versions of an HTLC's end record. The zero end has none.
type end struct {
	seq     uint64
	removal removal
	// paid says that the removal has a preimage, and known that the HTLC has.
	paid, known bool
	// uncut says that an earlier release has stored a long reason, so that the record must be written again.
	uncut bool
}

// endRecord holds h.savedEnd, and a preimage only once.
type endRecord HTLC

func (h *endRecord) Walk(w *codec.Walker) {
	e := &h.savedEnd
	isDecided, isLogged := e.removal == decided, e.removal == logged
	w.Flags(&e.paid, &e.known, &isDecided, &isLogged, &h.outcome.Invoiced, &h.outcome.Split)
	switch {
	case isDecided:
		e.removal = decided
	case isLogged:
		e.removal = logged
		codec.Number(w, &e.seq)
	}
	switch {
	case e.paid:
		if w.Reading() {
			h.outcome.Preimage = new(ln.Preimage)
		}
		w.Array(h.outcome.Preimage[:])
	case e.removal != notRemoved:
		h.outcome.Walk(w)
	}
	switch {
	case !e.known:
	case !e.paid:
		if codec.Present(w, &h.Preimage) {
			w.Array(h.Preimage[:])
		}
	case w.Reading():
		h.Preimage = h.outcome.Preimage
	}
	if w.Reading() {
		(*HTLC)(h).setOutcome(e.removal, h.outcome)
		h.removeSeq = e.seq
	}
}
