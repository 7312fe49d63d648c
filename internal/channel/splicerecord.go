package channel

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/splice"
	"harborlane.example/spliced/internal/wallet"
)

// spliceRecord is the splice as it is stored. Its flags could say what no spliceState can,
// so nothing but this file reads them.
type spliceRecord struct {
	Candidates []*candidateRecord `cbor:"1,keyasint,omitzero"`
	LockSent   chainhash.Hash     `cbor:"2,keyasint,omitzero"`
	LockGot    chainhash.Hash     `cbor:"3,keyasint,omitzero"`
	Part       *partRecord        `cbor:"4,keyasint,omitzero"`
	Given      givenCommitments   `cbor:"5,keyasint,omitzero"`
	Owed       commitments.Past   `cbor:"6,keyasint,omitzero"`
}

type candidateRecord struct {
	candidate `cbor:"1,keyasint"`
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
}

// encodeSplice returns what is stored under spliceKind, or nil.
func (c *Channel) encodeSplice() []byte {
	if !c.storesSplice() {
		return nil
	}
	var r spliceRecord
	c.splice.record(&r)
	return codec.Marshal(&r)
}

func (r *spliceRecord) splice(c *Channel) spliceState {
	switch {
	case r.Part != nil && c.env.Coordinator:
		return r.hub(c)
	case r.Part != nil:
		return r.member(c)
	case len(r.Candidates) > 0:
		return r.standard(c)
	}
	return noSplice{}
}

func (s *standardSplice) record(r *spliceRecord) {
	r.LockSent, r.LockGot, r.Given, r.Owed = s.Lock.Sent, s.Lock.Got, s.Given, s.Owed
	for _, k := range s.Candidates {
		r.Candidates = append(r.Candidates, &candidateRecord{
			candidate: k.candidate, Signed: k.Phase != inputsUnsigned,
			Standard: &standardRecord{
				Result: k.Tx, Coins: k.Coins, Complete: k.Phase == inputsComplete,
				Vouched: k.Vouched, Withdrawn: k.Withdrawn, Aborted: k.Aborted, FeeLimit: k.FeeLimit, TriedAt: k.TriedAt,
			},
		})
	}
}

func (r *spliceRecord) standard(c *Channel) *standardSplice {
	s := newStandardSplice(c)
	s.Lock, s.Given, s.Owed = lock{Sent: r.LockSent, Got: r.LockGot}, r.Given, r.Owed
	for _, stored := range r.Candidates {
		k := &standardCandidate{candidate: stored.candidate, Tx: stored.Standard.Result, Coins: stored.Standard.Coins, TriedAt: stored.Standard.TriedAt}
		k.Vouched, k.Withdrawn, k.Aborted, k.FeeLimit = stored.Standard.Vouched, stored.Standard.Withdrawn, stored.Standard.Aborted, stored.Standard.FeeLimit
		if stored.Standard.Complete {
			k.Phase = inputsComplete
		} else if stored.Signed {
			k.Phase = inputsSigned
		}
		s.Candidates = append(s.Candidates, k)
	}
	return s
}

func (r *spliceRecord) putPart(p *part) {
	r.LockSent, r.LockGot, r.Owed = p.Lock.Sent, p.Lock.Got, p.Owed
	r.Part = &partRecord{FundingOutput: p.Planned, Roll: p.Roll, Rate: p.Rate, Request: p.Request, Draft: p.Draft, Over: p.Over}
	for _, k := range p.Candidates {
		r.Candidates = append(r.Candidates, &candidateRecord{
			candidate: k.candidate, Roll: p.Roll, Asked: k.Phase == asked, Signed: k.Phase == memberSigned,
			DeadSent: k.Dead.Has(base.ByUs), DeadGot: k.Dead.Has(base.ByPeer),
		})
	}
}

func (r *spliceRecord) getPart(p *part) {
	p.Lock, p.Owed = lock{Sent: r.LockSent, Got: r.LockGot}, r.Owed
	p.Planned, p.Roll, p.Rate, p.Request, p.Draft = r.Part.FundingOutput, r.Part.Roll, r.Part.Rate, r.Part.Request, r.Part.Draft
	p.Over = r.Part.Over
	for _, stored := range r.Candidates {
		k := &settlementCandidate{candidate: stored.candidate}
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

func (s *memberSplice) record(r *spliceRecord) {
	r.putPart(&s.part)
	r.Part.Member, r.Part.Planned, r.Part.Agreed = s.Own, s.Phase == answered, s.Phase == answered
	r.Part.Pace = s.Pace
}

func (r *spliceRecord) member(c *Channel) *memberSplice {
	s := newMemberSplice(c)
	r.getPart(&s.part)
	s.Own, s.Pace = r.Part.Member, r.Part.Pace
	if r.Part.Agreed {
		s.Phase = answered
	}
	return s
}

func (s *hubSplice) record(r *spliceRecord) {
	r.putPart(&s.part)
	p := r.Part
	p.Hub, p.Member, p.PeerRequest, p.Step, p.Until = s.Own, s.Member, s.PeerRequest, s.Step, s.Until
	p.Planned, p.Agreed, p.Held, p.Dropped = s.Phase != planning, s.Phase == agreed, s.Place == held, s.Place == dropped
	p.DraftedAt = s.DraftedAt
	for _, k := range r.Candidates {
		k.Asked = k.Asked || k.Signed
	}
}

func (r *spliceRecord) hub(c *Channel) *hubSplice {
	s, p := newHubSplice(c), r.Part
	r.getPart(&s.part)
	s.Own, s.Member, s.PeerRequest, s.Step, s.Until = p.Hub, p.Member, p.PeerRequest, p.Step, p.Until
	s.DraftedAt = p.DraftedAt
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
