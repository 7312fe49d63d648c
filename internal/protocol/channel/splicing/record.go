package splicing

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Record is the splice as it is stored. Its flags could say what no spliceState can,
// so nothing but this file reads them.
type Record struct {
	Candidates []*candidateRecord `cbor:"1,keyasint,omitzero"`
	LockSent   chainhash.Hash     `cbor:"2,keyasint,omitzero"`
	LockGot    chainhash.Hash     `cbor:"3,keyasint,omitzero"`
	Part       *partRecord        `cbor:"4,keyasint,omitzero"`
	Given      givenCommitments   `cbor:"5,keyasint,omitzero"`
	Owed       commitments.Past   `cbor:"6,keyasint,omitzero"`
	Spare      *candidateRecord   `cbor:"7,keyasint,omitzero"`
}

type candidateRecord struct {
	Candidate `cbor:"1,keyasint"`
	Signed    bool `cbor:"2,keyasint"`
	// Standard is nil for a candidate of a settlement, which uses the rest.
	Standard *standardRecord `cbor:"3,keyasint,omitzero"`
	Roll     uint64          `cbor:"4,keyasint"`
	Asked    bool            `cbor:"5,keyasint"`
	DeadSent bool            `cbor:"6,keyasint,omitzero"`
	DeadGot  bool            `cbor:"7,keyasint,omitzero"`
}

type standardRecord struct {
	splice.Result `cbor:"1,keyasint"`
	Coins         []wallet.Coin `cbor:"2,keyasint"`
	Complete      bool          `cbor:"3,keyasint"`
	Vouched       bool          `cbor:"4,keyasint,omitzero"`
	Withdrawn     bool          `cbor:"5,keyasint,omitzero"`
	Aborted       bool          `cbor:"6,keyasint,omitzero"`
	FeeLimit      ln.Sat        `cbor:"7,keyasint,omitzero"`
	TriedAt       int32         `cbor:"8,keyasint,omitzero"`
}

type partRecord struct {
	base.FundingOutput `cbor:"1,keyasint"`
	Roll               uint64         `cbor:"2,keyasint"`
	Rate               ln.FeeRate     `cbor:"3,keyasint"`
	Request            uint64         `cbor:"4,keyasint"`
	PeerRequest        uint64         `cbor:"5,keyasint"`
	Member             splice.Share   `cbor:"6,keyasint"`
	Hub                splice.Share   `cbor:"7,keyasint"`
	Planned            bool           `cbor:"8,keyasint"`
	Agreed             bool           `cbor:"9,keyasint"`
	Draft              chainhash.Hash `cbor:"10,keyasint"`
	Step               letters.Step   `cbor:"11,keyasint"`
	Held               bool           `cbor:"12,keyasint,omitzero"`
	Until              time.Time      `cbor:"13,keyasint,omitzero"`
	Dropped            bool           `cbor:"14,keyasint,omitzero"`
	Over               bool           `cbor:"15,keyasint,omitzero"`
	DraftedAt          int32          `cbor:"16,keyasint,omitzero"`
	Pace               pace           `cbor:"17,keyasint,omitzero"`
	Push               lnwire.Push    `cbor:"20,keyasint,omitzero"`
	Joined             []lnwire.Push  `cbor:"45,keyasint,omitzero"`
	TriedAt            int32          `cbor:"21,keyasint,omitzero"`
	Superseded         bool           `cbor:"22,keyasint,omitzero"`
	Half               uint64         `cbor:"23,keyasint,omitzero"`
}

// HasRecord reports whether there is a Record to store.
func (sp *Splicer) HasRecord() bool { return sp.Open() || as[*standardSplice](sp).spare() != nil }

// Encode returns the stored Record, or nil.
func (sp *Splicer) Encode() []byte {
	if !sp.HasRecord() {
		return nil
	}
	return codec.Marshal(sp.Record())
}

// Record shares its slices with the open splice.
func (sp *Splicer) Record() *Record {
	r := new(Record)
	sp.splice.record(r)
	return r
}

func (r *Record) splice(sp *Splicer) spliceState {
	switch {
	case r.Part != nil && sp.node.Coordinator:
		return r.hub(sp)
	case r.Part != nil:
		return r.member(sp)
	case len(r.Candidates) > 0 || r.Spare != nil:
		return r.standard(sp)
	}
	return noSplice{}
}

func (s *standardSplice) record(r *Record) {
	r.LockSent, r.LockGot, r.Given, r.Owed = s.Lock.Sent, s.Lock.Got, s.Given, s.Owed
	for _, k := range s.Candidates {
		r.Candidates = append(r.Candidates, k.record())
	}
	if s.Spare != nil {
		r.Spare = s.Spare.record()
	}
}

func (k *standardCandidate) record() *candidateRecord {
	return &candidateRecord{
		Candidate: k.Candidate, Signed: k.Phase != inputsUnsigned,
		Standard: &standardRecord{
			Result: k.Tx, Coins: k.Coins, Complete: k.Phase == inputsComplete,
			Vouched: k.Vouched, Withdrawn: k.Withdrawn, Aborted: k.Aborted, FeeLimit: k.FeeLimit, TriedAt: k.TriedAt,
		},
	}
}

func (r *Record) standard(sp *Splicer) *standardSplice {
	s := newStandardSplice(sp)
	s.Lock, s.Given, s.Owed = lock{Sent: r.LockSent, Got: r.LockGot}, r.Given, r.Owed
	for _, stored := range r.Candidates {
		s.Candidates = append(s.Candidates, stored.standard())
	}
	if r.Spare != nil {
		s.Spare = r.Spare.standard()
	}
	return s
}

func (r *candidateRecord) standard() *standardCandidate {
	k := &standardCandidate{Candidate: r.Candidate, Tx: r.Standard.Result, Coins: r.Standard.Coins, TriedAt: r.Standard.TriedAt}
	k.Vouched, k.Withdrawn, k.Aborted, k.FeeLimit = r.Standard.Vouched, r.Standard.Withdrawn, r.Standard.Aborted, r.Standard.FeeLimit
	if r.Standard.Complete {
		k.Phase = inputsComplete
	} else if r.Signed {
		k.Phase = inputsSigned
	}
	return k
}

func (r *Record) putPart(p *part) {
	r.LockSent, r.LockGot, r.Owed = p.Lock.Sent, p.Lock.Got, p.Owed
	r.Part = &partRecord{FundingOutput: p.Planned, Roll: p.Roll, Rate: p.Rate, Request: p.Request, Draft: p.Draft, Over: p.Over, Push: p.Push, Joined: p.Joined}
	for _, k := range p.Candidates {
		r.Candidates = append(r.Candidates, &candidateRecord{
			Candidate: k.Candidate, Roll: p.Roll, Asked: k.Phase == asked, Signed: k.Phase == memberSigned,
			DeadSent: k.Dead.Has(base.ByUs), DeadGot: k.Dead.Has(base.ByPeer),
		})
	}
}

func (r *Record) getPart(p *part) {
	p.Lock, p.Owed = lock{Sent: r.LockSent, Got: r.LockGot}, r.Owed
	p.Planned, p.Roll, p.Rate, p.Request, p.Draft = r.Part.FundingOutput, r.Part.Roll, r.Part.Rate, r.Part.Request, r.Part.Draft
	p.Over, p.Push, p.Joined = r.Part.Over, r.Part.Push, r.Part.Joined
	for _, stored := range r.Candidates {
		k := &settlementCandidate{Candidate: stored.Candidate}
		if stored.Signed {
			k.Phase = memberSigned
		} else if stored.Asked {
			k.Phase = asked
		}
		if stored.DeadSent {
			k.Dead |= base.ByUs
		}
		if stored.DeadGot {
			k.Dead |= base.ByPeer
		}
		p.Candidates = append(p.Candidates, k)
	}
}

func (s *memberSplice) record(r *Record) {
	r.putPart(&s.part)
	r.Part.Member, r.Part.Planned, r.Part.Agreed = s.Own, s.Phase == answered, s.Phase == answered
	r.Part.Pace = s.Pace
	r.Part.TriedAt = s.TriedAt
}

func (r *Record) member(sp *Splicer) *memberSplice {
	s := newMemberSplice(sp)
	r.getPart(&s.part)
	s.Own, s.Pace, s.TriedAt = r.Part.Member, r.Part.Pace, r.Part.TriedAt
	if r.Part.Agreed {
		s.Phase = answered
	}
	return s
}

func (s *hubSplice) record(r *Record) {
	r.putPart(&s.part)
	p := r.Part
	p.Hub, p.Member, p.PeerRequest, p.Step, p.Until = s.Own, s.Member, s.PeerRequest, s.Step, s.Until
	p.Planned, p.Agreed, p.Held, p.Dropped = s.Phase != planning, s.Phase == agreed, s.Place == held, s.Place == dropped
	p.DraftedAt, p.Superseded, p.Half = s.DraftedAt, s.Superseded, s.Half
	for _, k := range r.Candidates {
		k.Asked = k.Asked || k.Signed
	}
}

func (r *Record) hub(sp *Splicer) *hubSplice {
	s, p := newHubSplice(sp), r.Part
	r.getPart(&s.part)
	s.Own, s.Member, s.PeerRequest, s.Step, s.Until = p.Hub, p.Member, p.PeerRequest, p.Step, p.Until
	s.DraftedAt, s.Superseded, s.Half = p.DraftedAt, p.Superseded, p.Half
	if p.Agreed {
		s.Phase = agreed
	} else if p.Planned {
		s.Phase = called
	}
	if p.Held {
		s.Place = held
	} else if p.Dropped {
		s.Place = dropped
	}
	return s
}

// Digest changes whenever the result of Encode does. It is zero if that is nil.
func (sp *Splicer) Digest(d *codec.Digester) uint64 {
	if !sp.HasRecord() {
		return 0
	}
	return d.Digest(sp.splice)
}

// Decode reads what Encode wrote. RestoreCandidates must follow, once the commitments are restored.
func (sp *Splicer) Decode(data []byte) { sp.splice = codec.Stored[Record](data).splice(sp) }

// RestoreCandidates gives the commitments the fundings of a splice that was just decoded.
func (sp *Splicer) RestoreCandidates() {
	for k, is := range sp.Candidates {
		sp.commits.AddCandidate(&k.Funding)
		if is.dead {
			sp.commits.Waive(&k.Funding)
		}
	}
	if k := as[*standardSplice](sp).spare(); k != nil {
		sp.commits.SetSpare(&k.Funding)
	}
}
