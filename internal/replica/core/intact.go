package core

import (
	"slices"

	"harborlane.example/spliced/internal/group"
)

// A process that crashes on a host that stays up leaves word of how far its log had got. If the next finds all that
// on the disk, it has forgotten nothing, unless the machine has had another life in between, on some other host.
// While nobody is sidelined such a life has had to ask both others, so either can rule it out. The restart rule can then
// do without the third.

// livesKept is how many of another machine's lives are remembered, so that a late packet does not pass for a new one.
const livesKept = 16

// LastWord is memory that outlasts the process, and does not go back with the disk. No method may block.
type LastWord interface {
	// Life names this run of the process, and is not zero.
	Life() uint64
	// Intact returns the last life if it ended in a group's Raft and the disk has all that it flushed, and otherwise zero.
	Intact(group.Index) uint64
	// Note says whether this life is in a group's Raft.
	Note(g group.Index, in bool)
}

// SetLastWord must come before any group is added.
func (c *Core) SetLastWord(w LastWord) { c.lastWord = w }

func (c *Core) lifeName() uint64 {
	if c.lastWord == nil {
		return 0
	}
	return c.lastWord.Life()
}

// legacy is an earlier life that the replica has forgotten nothing of, and the membership in which that ended.
type legacy struct {
	life       uint64
	membership Membership
}

func (s *raftGroup) inherit() {
	if w := s.core.lastWord; w != nil && !s.core.Copied {
		s.legacy = legacy{w.Intact(s.id.Index), s.membership}
	}
}

// noteJoined waits for a flush, since a copied state does not show in the log.
func (s *raftGroup) noteJoined() {
	if w := s.core.lastWord; w != nil {
		s.append(s.log.lastIndex(), nil, s.applied)
		s.whenFlushed(s.still(func() { w.Note(s.id.Index, true) }))
	}
}

func (s *raftGroup) noteLeft() {
	if w := s.core.lastWord; w != nil {
		w.Note(s.id.Index, false)
	}
}

// meet takes the life that a machine has spoken in, which is zero if it leaves no word. It returns the one before, if that is its newest.
func (c *contact) meet(life uint64) (before uint64) {
	if n := len(c.lives); !slices.Contains(c.lives, life) || life == 0 && c.lives[n-1] != 0 {
		c.lives = append(c.lives[max(0, n+1-livesKept):], life)
	}
	if n := len(c.lives); n > 1 && c.lives[n-1] == life {
		return c.lives[n-2]
	}
	return 0
}

// spared returns a member that is gone, and whose report an intact replica can do without, or Nobody.
func (s *raftGroup) spared() int {
	m := s.membership
	if s.legacy.life == 0 || s.legacy.membership != m || m.Moving() || !m.Has(s.core.Self) {
		return Nobody
	}
	for _, machine := range m.Voters {
		if r := s.polling.reports[machine]; r != nil && machine != s.core.Self && r.Joined && r.YourLastLife == s.legacy.life {
			if third := s.partner(machine); s.polling.reports[third] == nil && s.core.reach[third] == Gone {
				return third
			}
		}
	}
	return Nobody
}
