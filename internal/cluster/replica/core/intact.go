package core

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
	"harborlane.example/spliced/internal/contract/group"
)

// A process leaves word on its host of how far its log had got. If the next finds all that on the disk, it is of the same
// lineage, and has forgotten nothing, unless a process of another lineage has joined in between, on some other host or disk.
// While nobody is sidelined such a one has had to ask both others, so either can rule it out, unless it has been out of touch. The restart rule can then
// do without the third. The argument is in journal/bugs/quorum-1-any-start-wipes-the-last-word.md.
// A group with more than three voters uses the fence instead.

// LastWord is memory that outlasts the process, and does not go back with the disk. No method may block.
type LastWord interface {
	// Lineage names a series of processes of which each found all that the last had flushed. It is not zero.
	Lineage() uint64
	// Intact returns what this lineage last noted of a group, or false.
	Intact(group.Index) bool
	// Note says whether the lineage has met the restart rule in the membership that it has, and its log shows all that it has stored since.
	Note(g group.Index, intact bool)
	// NoteTouch says that no override had passed this replica over at a time, which is just now. The zero time takes that back.
	NoteTouch(group.Index, time.Time)
	// OutOfTouch returns how long ago this lineage last noted that, or the longest duration if it has not.
	OutOfTouch(g group.Index, now time.Time) time.Duration
}

// SetLastWord must come before any group is added.
func (c *Core) SetLastWord(w LastWord) { c.lastWord = w }

func (c *Core) lineage() uint64 {
	if c.lastWord == nil {
		return 0
	}
	return c.lastWord.Lineage()
}

// noteIntact waits for a flush, since a copied state does not show in the log.
func (s *raftGroup) noteIntact() {
	if w := s.core.lastWord; w != nil {
		s.append(s.log.lastIndex(), nil, s.applied)
		s.whenFlushed(s.still(func() { w.Note(s.id.Index, true) }))
	}
}

func (s *raftGroup) clearIntact() {
	if w := s.core.lastWord; w != nil {
		w.Note(s.id.Index, false)
	}
}

// witness is what a replica can say of another machine's processes.
type witness struct {
	// lineage is the last that was heard, or zero for a process that leaves no word. changes counts those before it.
	lineage, changes uint64
	// proved says that a process of it had joined when it answered a question from after the last change. A late packet proves nothing.
	proved bool
}

func (w *witness) meet(lineage uint64) {
	if lineage != w.lineage {
		*w = witness{lineage: lineage, changes: w.changes + 1}
	}
}

// challenge is the nonce of a question that asks for proof.
func (s *raftGroup) challenge(w *witness) uint64 { return s.core.life + w.changes }

func (s *raftGroup) witnessReport(from int, r *rejoin.Report) {
	w := &s.contact(from).witness
	w.meet(r.Lineage)
	if r.Joined && r.Nonce == s.challenge(w) {
		w.proved = true
		s.inTouch.kept = s.inTouch.kept || !r.DoubtsSideline && terms.Era(r.Term) == terms.Era(s.term)
	}
}

// seekProof runs at each tick in Raft, so that this replica can vouch for a member by the time that it crashes.
func (s *raftGroup) seekProof() {
	if s.ticks%noticeTicks != 0 || s.membership.Voters.Len() > MinReplicas {
		return
	}
	for _, machine := range s.membership.Voters.List() {
		if w := &s.contact(machine).witness; machine != s.core.Self && (!s.inTouch.kept || !w.proved && (w.lineage != 0 || s.core.lastWord != nil)) {
			s.question(machine, s.challenge(w))
		}
	}
}
