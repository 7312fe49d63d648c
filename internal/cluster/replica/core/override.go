package core

import (
	"bytes"
	"encoding/binary"
	"errors"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// Override lets a group that waits on the restart rule, or for want of a sidelined machine's say, go on with the replicas that can be
// reached. It reports whether the group was waiting. If their disks are old, confirmed records can be lost.
func (c *Core) Override(id GroupID) bool {
	r := c.groups[id]
	if r == nil || r.raft == nil || !r.raft.membership.Votes(c.Self) {
		return false
	}
	s := r.raft
	if s.overruleVerdict() {
		return true
	}
	forgone := s.forgoHistory()
	needsSidelined := s.state != outside && s.withoutSay() != Nobody && (s.leader == Nobody || s.stalled() || s.lonely())
	if s.polling == nil && !needsSidelined {
		return forgone
	}
	c.Log.Warn("the operator has overridden the restart rule", "group", id, "reason", r.status().Reason)
	if s.polling == nil {
		if s.waiver == noWaiver {
			s.waiver, s.ordered = waiverOrdered, s.ticks
		}
		s.activateWaiver()
		return true
	}
	s.override = s.rule().Excuse()
	return true
}

// A fork is the last entry of an era that the group went on from. The next era's first entry stores it, since a
// machine that was left out may return when no log reaches back that far.
func forkKey(era uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte(keyspace.RaftForks), era)
}

// firstRecord is what a new leader's first entry writes.
func (s *raftGroup) firstRecord() []byte {
	last := s.log.last()
	if terms.Era(last.Term) == terms.Era(s.term) {
		return nil
	}
	d := store.NewDraft(s.data)
	d.Put(forkKey(terms.Era(last.Term)), codec.Marshal(last))
	return bytes.Clone(d.Seal())
}

// forkAfter returns the last entry that this replica's history has of a term's era and those before, or nil if it is in that era itself.
func (s *raftGroup) forkAfter(term uint64) *position {
	if terms.Era(s.log.at(s.applied).Term) <= terms.Era(term) {
		return nil
	}
	for e := terms.Era(term); ; e-- {
		if stored := s.data.Get(forkKey(e)); stored != nil {
			return codec.Stored[position](stored)
		} else if e == 0 {
			return nil
		}
	}
}

var errDiverged = errors.New("this machine has confirmed records that the others went on without, after an override or two lost disks. " +
	`Its data directory may be their only copy, so keep it, and see "A machine that was overruled" in the operations manual`)

// contradicts reports whether a leader has a later term's entry in the place of one that is applied
// here. Raft takes that to be impossible, and would acknowledge it.
func (s *raftGroup) contradicts(m *raftMessage) bool {
	if m.At.Index > s.applied {
		return false
	}
	term := m.At.Term
	if n := min(uint64(len(m.Entries)), s.applied-m.At.Index); n > 0 {
		term = m.Entries[n-1].Term
	}
	return term > s.log.at(s.applied).Term
}

// forgo comes before the entries after an index give way to those of a term. Only an override can have passed over
// confirmed ones, and a replica learns too late of its last ones that they were.
func (s *raftGroup) forgo(after, term uint64) {
	if last := s.log.last(); after < last.Index && terms.Era(last.Term) < terms.Era(term) {
		s.core.Log.Warn("dropping the last records of a log that the others went on without; they may have been confirmed",
			"group", s.id, "records", last.Index-after)
	}
}
