package channel

import (
	"cmp"
	"errors"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/recovery"
	"harborlane.example/spliced/internal/splice"
	"harborlane.example/spliced/internal/wallet"
)

// A candidate is kept until the peer agrees to drop it. Our request, its coins and its balance are not: this
// file frees them without the peer, once no candidate can carry the request out.

// letGoAfter is the blocks that a peer has to agree that a candidate is dead, or a hub to replace it.
const letGoAfter = 6

// cancelAfter is the blocks that a peer has to finish signing before a cancel takes our coins back. That costs two
// transactions, and a peer that returns meanwhile finds the channel paused, so a dropped connection must not be enough.
const cancelAfter = 36

func (env *Env) longDead(k *candidate) bool {
	return chain.Depth(env.fate(k).ConflictAt, env.Height) >= chain.FinalDepth+letGoAfter
}

const cannotConfirm = "its transaction can no longer confirm"

// letGo ends the part, but for its candidates, if they are all dead.
func (p *part) letGo(dead func(*candidate) bool) {
	alive := func(k *settlementCandidate) bool { return !k.Dead.Has(base.ByUs) || !dead(&k.candidate) }
	if p.Over || len(p.Candidates) == 0 || slices.ContainsFunc(p.Candidates, alive) {
		return
	}
	p.leave(errors.New(cannotConfirm))
	r := p.request()
	p.Over, p.Request, p.Own, p.Planned.Stake = true, 0, splice.Share{}, stake{}
	for _, k := range p.Candidates {
		k.Request = 0
	}
	r.requeue(cannotConfirm)
}

// letGo frees our request from candidates that are dead, and withdraws it from one that has stood half signed for long.
func (s *standardSplice) letGo() {
	c := s.c
	s.giveUpUnsigned()
	for _, k := range s.Candidates {
		// The wallet misses a spend of the peer's coin from before it was given the transaction.
		if k.Phase == inputsComplete && !k.disowned && c.env.conflicted(&k.candidate) {
			k.disowned = true
			c.raise(&events.Lost{TxIDs: []chainhash.Hash{k.OutPoint.Hash}})
		}
		if k.Request != 0 && c.env.longDead(&k.candidate) {
			k.Request = 0
			c.Request.requeue(cannotConfirm)
		}
	}
	s.recall()
	s.clearWithdrawn()
}

// giveUpUnsigned fails our request once the peer has had its time. One that does not let us refuse would keep the channel paused
// for our signatures. So the request stays until the return of its coins is final, and until then we can still sign.
func (s *standardSplice) giveUpUnsigned() {
	c, k := s.c, s.withdrawable()
	switch {
	case k == nil || !k.Withdrawn && !k.overdue(c.env):
	case c.Withdraws || k.Withdrawn && c.env.conflicted(&k.candidate):
		s.withdraw(k)
		c.Request.finish(op.SpliceFailed, "the peer never finished signing it")
	default:
		s.takeCoinsBack(k)
	}
}

// overdue reports whether the peer has had its time to finish signing. That ends only with a block that we were there to see found.
// A phone may never see one, so it also ends once the peer has been tried in two spells, letGoAfter apart.
func (k *standardCandidate) overdue(env *Env) bool {
	switch {
	case k.Height == 0 || env.Height < k.Height+stuckBlocks:
		return false
	case env.watched > 0 && env.missed == 0:
		return true
	case env.Coordinator || !env.triedPeers():
		return false
	}
	k.TriedAt = cmp.Or(k.TriedAt, env.Height)
	return env.Height >= k.TriedAt+letGoAfter
}

// triedPeers reports whether this spell has lasted long enough for a peer to answer. If not, it asks for another look.
func (env *Env) triedPeers() bool {
	due := env.Hearing.began().Add(briefAsk)
	switch {
	case !env.seeing():
		env.recheckBy(env.Now.Add(blindRecheck))
	case env.Now.Before(due):
		env.recheckBy(due)
	default:
		return true
	}
	return false
}

// recall spends our coins back from a splice that we have signed, once the peer has long kept it from being mined: by
// withholding its signatures, or with a coin that is not in the chain. The request stays with it until one of the two is final.
func (s *standardSplice) recall() {
	c, r := s.c, s.c.Request
	if !r.carriedBy(func(is standing) bool { return is.signed }) || len(c.Purse.Coins) == 0 {
		return
	}
	var held []*standardCandidate
	for k := range s.unmined {
		if k.Request != r.ID {
			continue
		}
		if k.Withdrawn || !k.overdue(c.env) || k.Phase == inputsComplete && (!k.looked || !k.unvouched()) {
			return
		}
		held = append(held, k)
	}
	if len(held) > 0 {
		s.spendBack(c.Purse.Coins)
	}
	for _, k := range held {
		k.Withdrawn, k.FeeLimit = true, r.feeLeft()
	}
}

func (s *standardSplice) spendBack(coins []wallet.Coin) {
	s.c.Purse = base.Purse{Script: s.c.Purse.Script}
	s.c.Request.Returns.add(coins, s.c.env.FeeRate)
	s.c.raise(&events.ReleaseCoins{Signed: coins})
}

// withdrawable returns the candidate whose inputs we have yet to sign, if no other carries our request. One
// with no coin of ours to spend can always confirm once we sign, so the peer must be one that lets us refuse.
func (s *standardSplice) withdrawable() *standardCandidate {
	k, r := s.unfinished(), s.c.Request
	if k == nil || r == nil || k.Request != r.ID || k.Phase != inputsUnsigned || len(k.Coins) == 0 && !s.c.Withdraws ||
		r.carriedBy(func(is standing) bool { return is.signed }) {
		return nil
	}
	if s.c.env.fate(&k.candidate).ConfirmedAt != 0 || s.c.Guard.Freshness() >= recovery.Suspect { // a lost state has signed it, or may have
		return nil
	}
	return k
}

// withdraw frees our request from the candidate. To drop that is no way out: the peer may have signed its inputs, and then
// cannot. If it lets us refuse, we never sign. Otherwise we spend our coins back, and sign once the transaction can never confirm.
func (s *standardSplice) withdraw(k *standardCandidate) {
	if s.c.Withdraws {
		k.Coins = nil
	}
	s.takeCoinsBack(k)
	k.Request = 0
}

func (s *standardSplice) takeCoinsBack(k *standardCandidate) {
	if !k.Withdrawn && len(k.Coins) > 0 {
		s.spendBack(k.Coins)
	}
	k.Withdrawn, k.FeeLimit = true, s.c.Request.feeLeft()
}

// release frees a request that is to be cancelled from its candidates, as far as it can.
func (r *request) release() {
	c := r.c
	switch s := c.splice.(type) {
	case *standardSplice:
		if k := s.withdrawable(); k != nil && c.env.Height >= k.Height+cancelAfter {
			s.withdraw(k)
		}
	case *memberSplice, *hubSplice:
		if p := c.part(); p.holds(r.ID) {
			p.letGo(c.env.conflicted)
		}
	case noSplice:
	}
}
