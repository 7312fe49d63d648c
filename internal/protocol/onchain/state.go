package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Kind says what spent the channel's funding. The numbers are stored.
type Kind uint8

const (
	// Unspent means that no close is in a block yet.
	Unspent Kind = iota
	// Mutual is a cooperative close.
	Mutual
	// Ours is our latest commitment.
	Ours
	// Theirs is an unrevoked commitment of the peer's.
	Theirs
	// Revoked is a commitment that the peer had promised not to publish.
	Revoked
	// Unknown is a commitment that the snapshot lacks. Our balance is recovered, and HTLCs if it is Named.
	Unknown
	// Lost is a splice that the snapshot lacks. The channel lives on where we cannot follow it, so
	// we sweep whatever any commitment, this peer's or our own, pays us, and never finish.
	Lost
)

func (k Kind) String() string {
	return [...]string{"unspent", "mutual close", "our commitment", "their commitment", "revoked commitment", "unknown commitment", "unknown splice"}[k]
}

// state is all that a Monitor stores. A height of 0 means "has not happened".
type state struct {
	// What the chain shows. A reorg takes these back.
	ConfirmedAt []int32     `cbor:"1,keyasint"` // by funding
	Close       closing     `cbor:"2,keyasint"`
	Outputs     []output    `cbor:"3,keyasint"`
	Forgotten   []forgotten `cbor:"4,keyasint"`
	Trail       []lostSpend `cbor:"5,keyasint,omitempty"`
	Unread      *unread     `cbor:"6,keyasint,omitempty"`

	// What we have learned or done. A reorg leaves these alone.
	Behind    bool            `cbor:"7,keyasint"`
	HTLCs     []progress      `cbor:"8,keyasint"` // as in the snapshot
	Bids      map[claimID]bid `cbor:"9,keyasint"`
	Coins     []heldCoin      `cbor:"10,keyasint"`
	Asking    int             `cbor:"11,keyasint"` // Needs without a Grant
	RefusedAt int32           `cbor:"12,keyasint"` // when the wallet last had no coins for us
	AskedAt   int32           `cbor:"13,keyasint,omitzero"`
	// PublishedAt is when we first published our commitment.
	PublishedAt int32 `cbor:"14,keyasint,omitzero"`
	// Backs has the unconfirmed splices that this close has been chosen to pay for.
	Backs []chainhash.Hash `cbor:"15,keyasint,omitempty"`
	// Resting has the height until which a lease whose loan came to nothing takes no other, unless it is pressing.
	Resting map[lease]int32 `cbor:"16,keyasint,omitempty"`
	// Waiting has the height since which we have put off the spend of an output, for a dear market, an unmined funding or another member.
	Waiting map[wire.OutPoint]int32 `cbor:"17,keyasint,omitempty"`
	// DearAt and DearSince have the feebump.Dear of those that wait for the market. Only their fee limits go by it.
	DearAt    map[wire.OutPoint]int32 `cbor:"83,keyasint,omitzero"`
	DearSince map[wire.OutPoint]int32 `cbor:"84,keyasint,omitzero"`
	// TimingOut has the offered HTLCs whose timeouts we have published. Of the received ones, Acknowledged
	// has those that the peer counts as paid, and Unclaimable those reported as that.
	TimingOut    htlcSet `cbor:"18,keyasint,omitempty"`
	Acknowledged htlcSet `cbor:"19,keyasint,omitempty"`
	Unclaimable  htlcSet `cbor:"20,keyasint,omitempty"`
	// Racing has the preimages that the peer has shown against a timeout of ours, outside a block.
	// Kept has the offered HTLCs that were reported as paid, and have come back to us all the same.
	Racing map[int]ln.Preimage `cbor:"21,keyasint,omitempty"`
	Kept   htlcSet             `cbor:"22,keyasint,omitempty"`
	// Shown has the preimages in spends of a commitment that the snapshot lacks, for HTLCs that are added later.
	Shown []ln.Preimage `cbor:"23,keyasint,omitempty"`
	// NewerPoint is the peer's word for the per-commitment point of its commitment, if the snapshot lacks that.
	NewerPoint curve.Point `cbor:"24,keyasint,omitzero"`
	// NewerMute is set only by format 6. It says that the peer that named the point could not tell us what it had settled.
	NewerMute bool `cbor:"25,keyasint,omitzero"`
	// RecalledPoints are the Monitor's.
	RecalledPoints [2]curve.Point `cbor:"44,keyasint,omitzero"`
	// RecalledSigned is set by RecallSigned.
	RecalledSigned SignedCommitment `cbor:"45,keyasint,omitzero"`
	// PaidOut has the peer's claims of offered HTLCs in such a commitment. The first ToldPaidOut have been dealt with.
	PaidOut     []PaidOut `cbor:"26,keyasint,omitempty"`
	ToldPaidOut int       `cbor:"27,keyasint,omitzero"`
	// Owing is what has yet to be reported as Result.Owed.
	Owing []uint64 `cbor:"28,keyasint,omitempty"`
	// Forfeited has the offered HTLCs that were reported as failed, and that the peer has claimed all the same.
	Forfeited htlcSet `cbor:"29,keyasint,omitempty"`
	// WrittenOff has the received HTLCs whose preimages we have, and whose money the close does not bring us.
	WrittenOff htlcSet `cbor:"30,keyasint,omitempty"`
	// Revealed has the received HTLCs whose claims we have published, and Unsure those that stand as PayerUnsure.
	Revealed htlcSet `cbor:"31,keyasint,omitempty"`
	Unsure   htlcSet `cbor:"32,keyasint,omitempty"`
	// NoLoss has the offers that were failed or dismissed beside a payout of their hash, which was another's.
	NoLoss htlcSet `cbor:"33,keyasint,omitzero"`
	// PeerForgets is set by ExpectNoAcknowledgement.
	PeerForgets bool `cbor:"34,keyasint,omitzero"`
	// PeerReports are in the order in which they were heard. TakingBack has the short hashes of those whose timeouts we have published.
	PeerReports  []PeerReport   `cbor:"40,keyasint,omitempty"`
	TakingBack   [][20]byte     `cbor:"41,keyasint,omitempty"`
	PeersOffers  OpenOffers     `cbor:"42,keyasint,omitzero"`
	PaidIncoming []PaidIncoming `cbor:"43,keyasint,omitzero"`
	// Stranded has the indexes of the outputs that have been written off as that.
	Stranded []uint32 `cbor:"50,keyasint,omitempty"`
	// Cosigned has the peer's signatures for a commitment of ours that the snapshot lacks.
	Cosigned []Cosigned    `cbor:"51,keyasint,omitzero"`
	Timeouts []toldTimeout `cbor:"52,keyasint,omitzero"`
	// ChildSince is when the commitment's child got its present coins, and PassedOver counts the blocks for which it had
	// those that were recalled.
	ChildSince int32 `cbor:"60,keyasint,omitzero"`
	PassedOver int32 `cbor:"61,keyasint,omitzero"`
	// Pinned says that they have passed over a child that paid the market.
	Pinned bool `cbor:"62,keyasint,omitzero"`
	// Left has the outputs that were not worth claiming when the close was settled, and their second stages.
	Left []wire.OutPoint `cbor:"95,keyasint,omitzero"`
	// Accounted has the outputs that have been reported as a Collection, or as owed to the peer.
	Accounted []wire.OutPoint `cbor:"53,keyasint,omitzero"`
}

// htlcSet holds indexes into Snapshot.HTLCs, in order.
type htlcSet []int

func (s htlcSet) has(index int) bool {
	_, found := slices.BinarySearch(s, index)
	return found
}

func (s *htlcSet) add(index int) {
	if at, found := slices.BinarySearch(*s, index); !found {
		*s = slices.Insert(*s, at, index)
	}
}

// put adds an index or takes it out.
func (s *htlcSet) put(index int, in bool) {
	if in {
		s.add(index)
	} else {
		*s = slices.DeleteFunc(*s, func(i int) bool { return i == index })
	}
}

// closing is the transaction that spent the funding.
type closing struct {
	Kind    Kind           `cbor:"1,keyasint"`
	TxID    chainhash.Hash `cbor:"2,keyasint"`
	Height  int32          `cbor:"3,keyasint"`
	Funding int            `cbor:"4,keyasint"`
	// These describe a commitment. Of an Unknown one, Point and Keys are as if it were ours, unless it is Named.
	Number uint64      `cbor:"5,keyasint"`
	Point  curve.Point `cbor:"6,keyasint"`
	Keys   bolt3.Keys  `cbor:"7,keyasint"`
	// IfFixed is the Point that the commitment has if it is ours, and turns out to have fixed keys.
	IfFixed curve.Point `cbor:"20,keyasint,omitzero"`
	// Named says that Point and Keys are those of the Unread commitment, which may also follow a Lost splice.
	Named bool `cbor:"8,keyasint,omitzero"`
	// Search lasts while a Revoked one has outputs that the Past may yet explain.
	Search *search `cbor:"9,keyasint,omitempty"`
}

type progress struct {
	Preimage *ln.Preimage `cbor:"1,keyasint"`
	// Reported says that an offered HTLC has had its last outcome, or that a received one stands as lapsed.
	Reported bool `cbor:"2,keyasint"`
	// Undecided says that a payment of ours was reported as that, and is still watched.
	Undecided bool `cbor:"3,keyasint"`
}

// role says what an output is to us. The numbers are stored.
type role uint8

const (
	roleOther        role = iota // not recognised; watched for preimages and HTLC transactions
	roleToRemote                 // our balance in their commitment
	roleOurDelayed               // to_local or an HTLC transaction's output, on our commitment
	roleTheirDelayed             // the same on a revoked commitment
	roleHTLC
)

// noHTLC is output.HTLC for an output that is not one of the snapshot's HTLCs.
const noHTLC = -1

// output is a confirmed output that we watch.
type output struct {
	OutPoint wire.OutPoint `cbor:"1,keyasint"`
	Amount   ln.Sat        `cbor:"2,keyasint"`
	Role     role          `cbor:"3,keyasint"`
	At       int32         `cbor:"4,keyasint"`
	SpentAt  int32         `cbor:"5,keyasint"`
	Swept    ln.Sat        `cbor:"6,keyasint"`  // what its spend paid to our wallet
	TimedOut bool          `cbor:"7,keyasint"`  // its spend was no claim by a payee
	Terms    *bolt3.HTLC   `cbor:"8,keyasint"`  // for roleHTLC, or if it is Cosigned
	HTLC     int           `cbor:"9,keyasint"`  // index in the snapshot
	Sig      int           `cbor:"10,keyasint"` // on our commitment, the index of the peer's HTLC signature
}

// undo forgets the blocks from height up.
func (s *state) undo(height int32) {
	erase := func(at *int32) {
		if *at >= height {
			*at = 0
		}
	}
	for i := range s.ConfirmedAt {
		erase(&s.ConfirmedAt[i])
	}
	if s.Close.Height >= height {
		s.Close = closing{}
	}
	if s.Unread != nil && s.Unread.At >= height {
		s.Unread, s.Close.Named = nil, false
	}
	s.Outputs = slices.DeleteFunc(s.Outputs, func(o output) bool { return o.At >= height })
	s.Forgotten = slices.DeleteFunc(s.Forgotten, func(f forgotten) bool { return f.At >= height })
	s.Trail = slices.DeleteFunc(s.Trail, func(l lostSpend) bool { return l.At >= height })
	for i := range s.Outputs {
		erase(&s.Outputs[i].SpentAt)
	}
	for i := range s.Coins {
		erase(&s.Coins[i].SpentAt)
	}
}
