package commitments

import (
	"iter"
	"slices"
	"unsafe"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/money/risk"
)

// Add is what an HTLC's offerer says of it.
type Add struct {
	Amount ln.Msat
	Fees   lnwire.ClaimFees
	Expiry uint32
	// Windowed says that it has a claim window. Otherwise it is plain, as in BOLT 3.
	Windowed bool
	// Bonded says that its receiver can claim it with no second stage.
	Bonded bool
	// DelayedRefund says that its offerer takes it back from its own commitment by a delayed refund.
	DelayedRefund bool
	// Onion stays in memory until the Save after it has been forwarded or acknowledged. See StoredOnion.
	// A restart loses that of a forward of ours.
	Onion []byte
	// ExtraFee is what the offerer has kept of the amount in the onion.
	ExtraFee ln.Msat
	Hash     ln.Hash
	// Source is set only in an HTLC of the peer's.
	Source ln.SourceTag
	// PathKey is set only in an HTLC of the peer's, inside a blinded path.
	PathKey *curve.Point
}

// HTLC is a payment from its addition until its removal is irrevocable. The caller may change only
// Preimage, ClaimedAt, AddedAt, Sound, Unblinded, Delayed and Retaken, and give back a lost Onion.
//
// A pass over all HTLCs reads only the first passSize bytes of each, which end inside Add. The whole is five cache lines,
// so the allocator aligns it to them.
type HTLC struct {
	shortHash [20]byte
	// ClaimedAt is for the height at which the caller resolved it. It is not stored.
	ClaimedAt int32
	savedEnd  end
	// addSeq counts in the log of the side that offered it, and removeSeq in the other's.
	addSeq, removeSeq uint64
	ID                uint64
	// Preimage outlives the removal that brought it, which Rewind can take back.
	Preimage *ln.Preimage
	// Sound is for the caller to note that it was worth claiming when it was taken. It is not stored.
	Sound bool
	// Unblinded is for the caller to note that it is in no blinded path. It is not stored.
	Unblinded bool `cbor:"-"`
	// Delayed is for the caller to keep a failure that is decided from being sent. It is not stored.
	Delayed bool `cbor:"-"`
	// Retaken is as in htlc.Outgoing.
	Retaken  bool `cbor:"-"`
	Incoming bool
	removal  removal
	// fulfilled says that the outcome has a preimage.
	fulfilled bool
	savedAdd  addition
	Add
	outcome htlc.Outcome
	// Origin is the caller's name for an HTLC of ours.
	Origin []byte
	since  uint64
	// AddedAt is for the caller to note when it was added. It is not stored.
	AddedAt op.UnixTime `cbor:"-"`
}

// passSize is two cache lines, and reaches as far as the length of the Onion.
const passSize = unsafe.Offsetof(HTLC{}.Add) + unsafe.Offsetof(Add{}.Onion) + 16

// setOutcome is the one way in which an outcome changes.
func (h *HTLC) setOutcome(r removal, o htlc.Outcome) {
	h.removal, h.outcome, h.fulfilled = r, o, o.Preimage != nil
}

// removal is how far an HTLC's end has come.
type removal uint8

const (
	notRemoved removal = iota
	// decided is for a removal of ours that waits, without a place in the log, until it can be sent.
	decided
	logged
)

// Outcome returns how the HTLC is being removed, or nil if it is not.
func (h *HTLC) Outcome() *htlc.Outcome {
	if h.removal == notRemoved {
		return nil
	}
	return &h.outcome
}

// RemovalSent reports whether the HTLC's removal has been told to the other end.
func (h *HTLC) RemovalSent() bool { return h.removal == logged }

// Since is the first of the peer's commitments that could hold the HTLC.
func (h *HTLC) Since() uint64 { return h.since }

// ShortHash returns the RIPEMD-160 of Hash, which each commitment's script for the HTLC holds.
func (h *HTLC) ShortHash() *[20]byte {
	if h.shortHash == [20]byte{} {
		h.shortHash = hashes.RIPEMD160(h.Hash)
	}
	return &h.shortHash
}

// FeeOn returns the fee of the HTLC's prepaid transaction on our commitment, or on the peer's.
func (h *HTLC) FeeOn(local bool) ln.Sat {
	if h.Incoming == local {
		return ln.Sat(h.Fees.Success)
	}
	return ln.Sat(h.Fees.Timeout)
}

func (h *HTLC) addedBy(at cut) bool {
	if h.Incoming {
		return h.addSeq < at.peer
	}
	return h.addSeq < at.own
}

func (h *HTLC) removedBy(at cut) bool {
	if h.Incoming {
		return h.removal == logged && h.removeSeq < at.own
	}
	return h.removal == logged && h.removeSeq < at.peer
}

func (h *HTLC) within(at cut) bool { return h.addedBy(at) && !h.removedBy(at) }

// gain is what paying the HTLC adds to our balance.
func (h *HTLC) gain() ln.Msat {
	if h.Incoming {
		return h.Amount
	}
	return -h.Amount
}

// paid is what the HTLC's removal adds to our balance.
func (h *HTLC) paid() ln.Msat {
	if !h.fulfilled {
		return 0
	}
	return h.gain()
}

// HTLCs lists every HTLC whose removal is not yet irrevocable. The caller must not change or keep the list.
func (s *State) HTLCs() []*HTLC { return s.htlcs }

// InFlight lists the HTLCs that no update has removed.
func (s *State) InFlight() iter.Seq[*HTLC] {
	return func(yield func(*HTLC) bool) {
		for _, h := range s.htlcs {
			if h.within(s.next) && !yield(h) {
				return
			}
		}
	}
}

// Find returns nil if there is no such HTLC.
func (s *State) Find(incoming bool, id uint64) *HTLC {
	for _, h := range s.htlcs {
		if h.ID == id && h.Incoming == incoming {
			return h
		}
	}
	return nil
}

func (s *State) add(h *HTLC) {
	if s.htlcs == nil {
		s.htlcs = s.room.htlcs[:0]
	}
	s.htlcs = append(s.htlcs, h)
}

// list adds an HTLC to a State that has its terms.
func (s *State) list(h *HTLC) {
	s.add(h)
	s.countOutput(h, 1)
}

func (s *State) countOutput(h *HTLC, change int) {
	switch {
	case !s.terms.HasOutput(h.Amount):
	case h.Incoming:
		s.outputs.Theirs += change
	default:
		s.outputs.Ours += change
	}
}

// Outputs counts the listed HTLCs that have an output in either commitment.
func (s *State) Outputs() risk.Outputs { return s.outputs }

// Committed reports whether an incoming HTLC has been given to Host.Committed.
func (s *State) Committed(h *HTLC) bool { return h.addedBy(s.acked.cut) }

// fold retires the fee updates and removals that have become irrevocable. d lends it room.
func (s *State) fold(d *draft) {
	final := cut{own: s.held.cut.own, peer: s.acked.cut.peer}
	s.rate = s.rateAt(final)
	s.fees = slices.Delete(s.fees, 0, len(s.feesBy(final)))
	d.removed = d.removed[:0]
	for _, h := range s.htlcs {
		if h.removedBy(final) {
			s.ours += h.paid()
			d.removed = append(d.removed, h)
		}
	}
	if len(d.removed) == 0 {
		return
	}
	s.host.Removed(d.removed)
	clear(d.removed)
	s.erase(func(h *HTLC) bool { return h.removedBy(final) })
}

// Arriving reports whether an incoming HTLC has yet to become irrevocable.
func (s *State) Arriving() bool {
	return slices.ContainsFunc(s.htlcs, func(h *HTLC) bool { return h.Incoming && !h.addedBy(s.acked.cut) })
}

// passOn hands over the incoming HTLCs that the peer's revocation has made irrevocable. before is
// what acked held until now.
func (s *State) passOn(d *draft, before cut) {
	list := d.removed[:0]
	for _, h := range s.htlcs {
		if h.Incoming && !h.addedBy(before) && h.addedBy(s.acked.cut) {
			list = append(list, h)
		}
	}
	if len(list) > 0 {
		s.host.Committed(list)
		clear(list)
	}
	d.removed = list
}
