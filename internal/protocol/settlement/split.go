package settlement

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/letters"
)

// Members can spoil one round each by refusing their input signatures. Each such round leaves all the others with
// one more signed candidate, and a channel has room for only splice.MaxCandidates.

// splitAfter failed rounds, a batch that has released nothing is halved. After as many that had asked for
// input signatures it is halved at each further one, so that a member is alone before its room is used up.
const splitAfter = 3

// spoiled reports whether so many rounds have failed that the batch is to be halved.
func (s *settlement) spoiled() bool {
	return len(s.Released) == 0 && (s.Failures >= splitAfter || s.Phase == asking && s.Asks >= splitAfter)
}

// mostSpoiled is how many of a member's candidates such rounds may use up. The rest is for the replacements that cannot be done without.
const mostSpoiled = 12

// wasted counts the rounds that have asked for input signatures, and released nothing.
func (s *settlement) wasted() int { return s.Asks - len(s.Released) }

// mustNotReplace reports whether a replacement would fill its members' room for a bump that a child can make.
func (s *settlement) mustNotReplace() bool {
	return len(s.Released) > 0 && s.wasted() >= mostSpoiled && !s.Rescuing && !s.rivalled && !s.unopposed
}

// leaveOutSiblings follows a round of a replacement, which cannot be halved. Once those keep being spoiled, a peer
// that withholds its signatures for one channel sits out with all.
func (s *settlement) leaveOutSiblings() {
	if len(s.Released) == 0 || s.Phase != asking || s.wasted() < splitAfter {
		return
	}
	withheld := map[ln.NodeID]bool{}
	for _, m := range s.members {
		if m.LeftOut != "" && m.Part != nil && s.c.suspects(m.Channel) && s.Draft.holds(m) {
			withheld[m.Peer] = true
		}
	}
	for _, m := range s.where(func(m *member) bool { return m.LeftOut == "" && withheld[m.Peer] }) {
		s.leaveOut(m, "another channel of its peer has withheld its signatures", false)
	}
}

// split moves members to a settlement of their own, so that bad ones hold up only their half. They
// keep their Parts, and to them it is one more round.
func (s *settlement) split(moved []*member) {
	s.Failures = 0
	for _, m := range moved {
		delete(s.byChannel, m.Channel)
		s.c.Env.Delete(memberKey(s.ID, m.Channel))
	}
	s.members = s.where(func(m *member) bool { return s.byChannel[m.Channel] != nil })
	half := s.c.begin(moved, s.Quoted, s.Budget)
	half.Roll, half.FeeRate, half.ChildRate, half.Asks, half.Rounds = s.Roll, s.FeeRate, s.ChildRate, s.Asks, s.Rounds
}

// rationed reports whether a half of a batch that keeps being spoiled must wait for its coin. Those take one
// in a block, once the wallet is down to half of its pool.
func (s *settlement) rationed() bool {
	c := s.c
	if s.Asks <= splitAfter || c.head.FundedAt < c.Height() {
		return false
	}
	if c.shortAt != c.Height() && c.Wallet.View().FreeCoins <= c.Wallet.Pool/2 {
		c.shortAt = c.Height()
	}
	return c.shortAt == c.Height()
}

// suspect notes a member that has withheld its input signatures in a roll where that keeps happening.
func (s *settlement) suspect(m *member) {
	if s.Phase == asking && s.Asks >= splitAfter && !s.excused(m) {
		s.c.Env.Put(suspectKey(m.Channel), []byte{1})
	}
}

func (c *Coordinator) suspects(channel ln.ShortID) bool { return c.Env.Get(suspectKey(channel)) != nil }

// acquit follows a member's signing a transaction that is complete.
func (c *Coordinator) acquit(m *member) {
	if c.suspects(m.Channel) {
		c.Env.Delete(suspectKey(m.Channel))
	}
}

// batches deals waiters out to settlements. Suspects settle among themselves, and last.
func (c *Coordinator) batches(waiters []letters.Waiter) [][]letters.Waiter {
	var trusted, suspects []letters.Waiter
	for _, w := range waiters {
		if c.suspects(w.Channel) {
			suspects = append(suspects, w)
		} else {
			trusted = append(trusted, w)
		}
	}
	return slices.AppendSeq(slices.Collect(slices.Chunk(trusted, c.MaxMembers)), slices.Chunk(suspects, c.MaxMembers))
}
