package core

import (
	"slices"
	"time"
)

// The restart rule does without one member on the word of another: see sideline.go and intact.go. Both arguments need the two
// others to have done nothing without the one that speaks, and an override lets them. It passes over only a machine
// that has been silent for SidelineAfter. So a replica vouches for nobody once it has heard no member for nearly
// that long, until a member that is in Raft has answered a new question.
//
// A restart counts as such a time, unless the last word shows that it was shorter and that nothing was forgotten. The replica
// then knows all that it would after a freeze of the same length.

// aloneAfter leaves some slack for packets that were on their way.
const aloneAfter = SidelineAfter - 2*time.Second

// touch is what a replica knows of whether an override can have passed it over.
type touch struct {
	// heard is the time of a member's last packet. Ticks would not count a time in which the process was frozen.
	heard time.Time
	// kept says that no override can have.
	kept bool
	// noted is the time that the last word has.
	noted time.Time
}

// noteTouch takes any packet.
func (s *raftGroup) noteTouch(from int) {
	if s.checkTouch(); s.membership.Has(from) {
		s.inTouch.heard = s.core.now
	}
}

// checkTouch voids all that this replica could vouch for, and the questions that it has asked, if it has been alone for too long.
func (s *raftGroup) checkTouch() {
	// The monotonic clock stands still while a host is suspended, so the date counts too.
	now, heard := s.core.now, s.inTouch.heard
	if max(now.Sub(heard), now.Round(0).Sub(heard.Round(0)).Abs()) < aloneAfter {
		return
	}
	s.inTouch.kept = false
	for i := range s.contacts {
		w := &s.contacts[i].witness
		w.proved, w.changes = false, w.changes+1
	}
}

// storeTouch runs at each tick in Raft, and before a waiver is first used. Only beside a sideline has the next process any use for it.
func (s *raftGroup) storeTouch() {
	var heard time.Time
	if s.inTouch.kept && s.membership.Sidelined() != Nobody && !s.doubtsSideline() {
		heard = s.inTouch.heard
	}
	if w := s.core.lastWord; w != nil && (!heard.Equal(s.inTouch.noted) || s.waiver == waiverUsed) {
		w.NoteTouch(s.id.Index, heard)
		s.inTouch.noted = heard
	}
}

// answerQuestions runs once the Core knows the time. Its inputs come before that, perhaps at the end of a long freeze.
func (c *Core) answerQuestions() {
	for _, answer := range c.questions {
		answer()
	}
	c.questions = slices.Delete(c.questions, 0, len(c.questions))
}
