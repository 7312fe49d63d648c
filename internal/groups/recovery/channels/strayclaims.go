package channels

import (
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/protocol/onchain"
	"harborlane.example/spliced/internal/protocol/stray"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A payment key of the pool tells only the founding shard of a channel. Once that shard's slots have several owners, a
// close that one of them has no record of may be another's, or several may have lost records and each want to claim it.
// So the one that finds it asks the owners of all the other slots, and makes a recovered channel only if each gives way.
//
// A shard that gives way also ends its own round. So of two that claim one close, at most one gets all its answers,
// and the other hears of the recovered channel in its next round. Nothing is stored: a new leader finds the close again.

// claimAgainAfter is the pause before a round that was not decided is repeated.
const claimAgainAfter = time.Second

// strayQuery asks whether the sender may claim a commitment.
type strayQuery struct {
	Slots slot.Set `cbor:"1,keyasint"`
	// From is one of the sender's slots.
	From    slot.Slot      `cbor:"2,keyasint,omitzero"`
	Ticket  uint64         `cbor:"3,keyasint"`
	TxID    chainhash.Hash `cbor:"4,keyasint"`
	Funding wire.OutPoint  `cbor:"5,keyasint"`
	Height  int32          `cbor:"6,keyasint"`
	// HasBackup says that a peer of the sender's has returned a backup that fits it.
	HasBackup bool `cbor:"7,keyasint,omitzero"`
}

func (q *strayQuery) Addressees(*slot.Directory) slot.Set { return q.Slots }

func (q *strayQuery) For(slots slot.Set, _ *slot.Directory) slot.Divisible {
	part := *q
	part.Slots = q.Slots.Intersect(slots)
	return &part
}

// beats prefers the shard that can talk to the peer about the close's HTLCs.
func (q *strayQuery) beats(other *strayQuery) bool {
	if q.HasBackup != other.HasBackup {
		return q.HasBackup
	}
	return q.From < other.From
}

// strayVerdict answers it, for some of its Slots.
type strayVerdict struct {
	Slots  slot.Set  `cbor:"1,keyasint"`
	To     slot.Slot `cbor:"2,keyasint,omitzero"`
	Ticket uint64    `cbor:"3,keyasint"`
	Says   verdict   `cbor:"4,keyasint,omitzero"`
}

func (v *strayVerdict) Addressee(*slot.Directory) (slot.Slot, bool) { return v.To, true }

// verdict is stored with its letter.
type verdict uint8

const (
	askAgain verdict = iota
	givesWay
	hasChannel
	hasRecovered
)

func init() { codec.Register(codec.Messages{725: &strayQuery{}, 726: &strayVerdict{}}) }

// strayClaim is a commitment that the shard wants to claim.
type strayClaim struct {
	commitment *stray.Commitment
	key        keys.PaymentKey
	// query is nil between rounds, and the next is then due at retry. Its Slots have yet to answer.
	query *strayQuery
	retry time.Time
}

// strayClaims is the part of lostChannels that decides which shard claims a commitment to a key of the pool.
type strayClaims struct {
	*Host
	lost *lostChannels
	open []*strayClaim
}

func (s *strayClaims) start(r *service.Registry) {
	service.OnEvent(r, s.answer)
	service.OnEvent(r, s.hear)
	r.OnStep(service.Prepare, s.tick)
	r.OnBlock(func(*chain.Block) bool { // An override may have lost a letter.
		for _, claim := range s.open {
			if s.Shared.Now.Sub(claim.retry).Abs() >= claimAgainAfter {
				claim.query = nil
			}
		}
		return false
	})
}

// begin claims a commitment at once if no other shard can know of it.
func (s *strayClaims) begin(c *stray.Commitment, key keys.PaymentKey) {
	claim := &strayClaim{commitment: c, key: key}
	switch {
	case s.lost.archive.hasFunding(c.Funding):
		s.lost.search.strays.Remove(c)
	case len(s.others(key)) == 0:
		s.take(claim)
	case !slices.ContainsFunc(s.open, func(open *strayClaim) bool { return open.commitment == c }):
		s.open = append(s.open, claim)
	}
}

// others returns the slots elsewhere whose channels may use a key.
func (s *strayClaims) others(key keys.PaymentKey) slot.Set {
	return s.lost.paymentKeys(true).Slots(key).Without(s.Slots.Mine())
}

func (s *strayClaims) tick() (due time.Time) {
	s.open = slices.DeleteFunc(s.open, func(claim *strayClaim) bool { return !s.lost.search.strays.Has(claim.commitment) })
	for _, claim := range s.open {
		switch left := claim.retry.Sub(s.Shared.Now); {
		case claim.query != nil:
		case left > 0 && left <= claimAgainAfter:
			due = group.Sooner(due, claim.retry)
		default:
			s.ask(claim)
		}
	}
	return due
}

func (s *strayClaims) queryFor(claim *strayClaim) *strayQuery {
	c := claim.commitment
	return &strayQuery{
		Slots: s.others(claim.key), From: s.Slots.Mine()[0].First, Ticket: s.Env.Rand().Uint64(),
		TxID: c.TxID, Funding: c.Funding, Height: c.Height, HasBackup: s.lost.search.leads.fitting(s.lost.deriving(), c, claim.key) != nil,
	}
}

func (s *strayClaims) ask(claim *strayClaim) {
	claim.retry, claim.query = s.Shared.Now, s.queryFor(claim)
	for shard, part := range s.Slots.Divide(claim.query) {
		s.Box.Send(shard, part)
	}
}

func (s *strayClaims) postpone(claim *strayClaim) {
	claim.query, claim.retry = nil, s.Shared.Now.Add(claimAgainAfter)
}

func (s *strayClaims) answer(q *strayQuery) {
	s.Box.Send(s.Slots.Owner(q.From), &strayVerdict{Slots: q.Slots, To: q.From, Ticket: q.Ticket, Says: s.judge(q)})
}

func (s *strayClaims) judge(q *strayQuery) verdict {
	s.lost.claimStrays()
	if s.lost.search != nil && s.lost.search.due { // It may have the better claim.
		return askAgain
	}
	// A channel with that funding has yet to see the close, perhaps because this shard is on another branch of the chain.
	unseen := s.Shared.Height < q.Height || s.FundsIdleChannel(q.Funding)
	for _, e := range s.Active() {
		unseen = unseen || e.isVouched() && slices.Contains(e.AppendFundings(nil), q.Funding)
		accounts := false
		e.Accounts(func(id chainhash.Hash) { accounts = accounts || id == q.TxID })
		switch {
		case accounts && e.Recovers():
			return hasRecovered
		case accounts:
			return hasChannel
		}
	}
	if s.lost.archive.hasFunding(q.Funding) {
		return hasChannel
	}
	if unseen {
		return askAgain
	}
	for _, claim := range s.open {
		switch {
		case claim.commitment.TxID != q.TxID:
		case s.queryFor(claim).beats(q):
			return askAgain
		default:
			s.postpone(claim)
		}
	}
	return givesWay
}

func (s *strayClaims) hear(v *strayVerdict) {
	i := slices.IndexFunc(s.open, func(claim *strayClaim) bool { return claim.query != nil && claim.query.Ticket == v.Ticket })
	if i < 0 || !s.lost.search.strays.Has(s.open[i].commitment) {
		return
	}
	switch claim := s.open[i]; v.Says {
	case askAgain:
		s.postpone(claim)
	case givesWay:
		claim.query.Slots = claim.query.Slots.Without(v.Slots)
		if len(claim.query.Slots) == 0 {
			s.take(claim)
		}
	case hasRecovered:
		s.noteClaimed()
		s.lost.search.strays.Remove(claim.commitment)
	case hasChannel:
		s.lost.search.strays.Remove(claim.commitment)
	}
}

func (s *strayClaims) take(claim *strayClaim) {
	s.noteClaimed()
	s.lost.recover(claim.commitment, onchain.FindTheirs(ln.NodeID{}, claim.key, claim.commitment))
}

func (s *strayClaims) noteClaimed() {
	s.lost.search.Claimed = s.Shared.Height
	s.lost.search.save(s.Env)
}

// mayBeElsewhere reports whether another shard may have recovered a lost channel of this one's, whose HTLCs may be open.
func (s *strayClaims) mayBeElsewhere() bool {
	x := s.lost.search
	return s.Slots.Version > 0 && x != nil && x.Claimed > 0 && s.Shared.Height < x.Claimed+switchkit.MaxExpiry
}
