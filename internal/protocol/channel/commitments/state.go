package commitments

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/risk"
)

// Side is what one end fixed when the channel opened. The limits apply to HTLCs offered to it.
type Side struct {
	bolt3.Party `cbor:"1,keyasint"`
	MaxInFlight uint64  `cbor:"2,keyasint"`
	MaxHTLCs    uint16  `cbor:"3,keyasint"`
	MinHTLC     ln.Msat `cbor:"4,keyasint"`
	// Reserve is what this side was asked to keep.
	Reserve ln.Sat `cbor:"5,keyasint"`
}

// Terms are what the two ends have agreed.
type Terms struct {
	// Opener says that we opened the channel, and so pay for its commitments.
	Opener bool `cbor:"1,keyasint"`
	Local  Side `cbor:"2,keyasint"`
	Remote Side `cbor:"3,keyasint"`
	// Format is the latest that the peer has ever offered.
	Format Format `cbor:"7,keyasint,omitzero"`
	// PlainBelow is above the id of each HTLC that the peer may have signed before the channel had a claim window.
	PlainBelow uint64 `cbor:"8,keyasint,omitzero"`
	// LocalCutover and RemoteCutover say which of each side's commitments have fixed keys. The State sets them.
	LocalCutover  bolt3.Cutover `cbor:"9,keyasint,omitzero"`
	RemoteCutover bolt3.Cutover `cbor:"10,keyasint,omitzero"`
	// LocalTowerCutover and RemoteTowerCutover say which of those have a branch for the other side's tower.
	LocalTowerCutover  bolt3.Cutover `cbor:"11,keyasint,omitzero"`
	RemoteTowerCutover bolt3.Cutover `cbor:"12,keyasint,omitzero"`
	// SharesFee says that the other side's balance makes up what the opener lacks for a commitment that relays.
	SharesFee bool `cbor:"4,keyasint,omitzero"`
	// Splices says that the peer could splice when it last connected, and Foreign that it was of another implementation.
	Splices bool `cbor:"5,keyasint"`
	Foreign bool `cbor:"6,keyasint,omitzero"`
}

// IsDust reports whether an HTLC is too small for an output in either commitment.
func (t *Terms) IsDust(amount ln.Msat) bool { return t.Local.Trims(amount) || t.Remote.Trims(amount) }

// HasOutput reports whether an HTLC is big enough for an output in either commitment.
func (t *Terms) HasOutput(amount ln.Msat) bool {
	return !t.Local.Trims(amount) || !t.Remote.Trims(amount)
}

// Host gives a State its keys, and hears what becomes of HTLCs. It may read the State, but not change it.
type Host interface {
	Curve() *curve.Batch
	Secrets() *bolt3.Secrets
	FundingKey(index uint64) curve.Scalar

	// Committed says that some incoming HTLCs are irrevocable, oldest first. It must not keep the list.
	Committed(list []*HTLC)
	// Removed says that some HTLCs are in no unrevoked commitment any more. It must not keep the list.
	// For one AckedNumber it is told of each direction once at most.
	Removed(list []*HTLC)
	// Withdrawn says that Rewind has taken back an HTLC of ours, which we never signed. After a restart it has only
	// its ID, Origin and Preimage.
	Withdrawn(h *HTLC)
}

// cut is a point in both update logs: how many of our updates, and of the peer's, come before it.
type cut struct{ own, peer uint64 }

// commitment is one side's commitment, on every funding.
type commitment struct {
	number uint64
	cut    cut
}

// feeUpdate is an update_fee that is not yet irrevocable. seq counts in the opener's log.
type feeUpdate struct {
	seq  uint64
	rate ln.FeeRate
}

// progress is what a signature or a revocation changes.
type progress struct {
	// ours is our balance on the current funding, and rate the fee rate, before any update that is still listed.
	ours ln.Msat
	rate ln.FeeRate
	// held is our commitment, and acked the peer's oldest unrevoked one. latest is the last that we
	// have signed for the peer: acked or the one after it.
	held, acked, latest commitment
	// signedIDs counts the HTLCs of each side that a signature has covered.
	signedIDs cut
	// revokedLast says which of our last revocation and last signature was sent second.
	revokedLast bool
}

// step grows with each signature and revocation.
func (p *progress) step() uint64 { return p.held.number + p.acked.number + p.latest.number }

// points are the per-commitment points of one side's oldest unrevoked commitment, and of the next.
type points struct{ current, next curve.Point }

// State is one end's commitments. It is not safe for concurrent use. The zero State holds nothing, and
// is ready for Open, or for Read and Restore.
type State struct {
	terms *Terms
	host  Host

	progress
	// next is the end of both logs, and nextIDs holds the id of each side's next HTLC.
	next, nextIDs cut
	htlcs         []*HTLC
	fees          []feeUpdate
	// outputs follows htlcs.
	outputs risk.Outputs

	funding    *Funding
	candidates []*Funding
	// spare is a funding that is only signed for, or nil.
	spare *Funding
	// sigs are the peer's for the commitment that we hold.
	sigs []Signatures
	// checking is nil except between Check and Accept.
	checking *draft
	// sigFundings is for sigsEdition. Only addSigs and dropSigs change the length of sigs.
	sigFundings uint64

	// local is derived on first use, so that loading many channels costs little.
	local, remote points
	secrets       secrets
	memo          bolt3.ChannelMemo
	revocations   bolt3.Revocations

	saved saved
	// room spares the usual lists an allocation, and each use of them a cache miss.
	room struct {
		htlcs [4]*HTLC
		sigs  [1]Signatures
		gone  [4]goneHTLC
	}
}

// Open starts a State on its first funding, of which ours is our share. It keeps the pointers, and
// the caller may complete what they point to until the first signature.
func (s *State) Open(terms *Terms, host Host, first *Funding, ours ln.Msat, rate ln.FeeRate) {
	*s = State{terms: terms, host: host, funding: first, progress: progress{ours: ours, rate: rate}}
	terms.announce(0)
}

// LocalNumber is that of our commitment.
func (s *State) LocalNumber() uint64 { return s.held.number }

// RemoteNumber is that of the last commitment that we signed for the peer.
func (s *State) RemoteNumber() uint64 { return s.latest.number }

// AckedNumber is that of the peer's oldest unrevoked commitment.
func (s *State) AckedNumber() uint64 { return s.acked.number }

// AwaitsRevocation reports whether the peer has two commitments that it could publish.
func (s *State) AwaitsRevocation() bool { return s.latest.number != s.acked.number }

// RevokedLast reports whether our last revocation followed our last signature.
func (s *State) RevokedLast() bool { return s.revokedLast }

// OwnSigned reports whether we have signed all our updates.
func (s *State) OwnSigned() bool { return s.latest.cut.own == s.next.own }

// AllSigned reports whether the last commitment that we signed holds every update.
func (s *State) AllSigned() bool { return s.latest.cut == s.next }

// AllHeld reports whether our commitment holds every update.
func (s *State) AllHeld() bool { return s.held.cut == s.next }

// OnlyPeerMoves reports whether the peer has updates that it has yet to sign, and we have none.
func (s *State) OnlyPeerMoves() bool {
	return s.held.cut.peer != s.next.peer && s.latest.cut.own == s.next.own
}

// OwnCommitted reports whether all our updates are irrevocable, and we owe the peer no signature.
func (s *State) OwnCommitted() bool {
	return s.held.cut.own == s.next.own && s.latest.cut.peer >= s.held.cut.peer
}

// Settled reports whether every update is irrevocable.
func (s *State) Settled() bool { return !s.AwaitsRevocation() && s.AllHeld() && s.AllSigned() }

// signed is the end of the updates that a signature covers.
func (p *progress) signed() cut { return cut{own: p.latest.cut.own, peer: p.held.cut.peer} }

// nextSigned is what our next signature covers: all our updates, and the peer's that we have acknowledged.
func (s *State) nextSigned() cut { return cut{own: s.next.own, peer: s.held.cut.peer} }

// nextHeld is what the peer's next signature covers: all its updates, and ours that it has acknowledged.
func (s *State) nextHeld() cut { return cut{own: s.acked.cut.own, peer: s.next.peer} }
