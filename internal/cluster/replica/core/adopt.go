package core

import (
	"harborlane.example/spliced/internal/cluster/replica/core/quorum"
	"harborlane.example/spliced/internal/cluster/replica/core/terms"
)

// A machine acts on the newest committed membership that it has heard of, whether from its log or from the
// stamp on another's packet. So whoever holds a change knows that the one before it is committed, a
// machine with an old disk is corrected by the first answer that it gets, and one that has lost its
// replica is not listened to.

func (s *raftGroup) member() bool { return s.membership.Has(s.core.Self) }

// note takes a membership that is known to be committed. The replica acts on it at the next adopt.
func (s *raftGroup) note(membership Membership, err error) error {
	if err == nil && membership.Epoch > s.newest.Epoch {
		s.newest = membership
	}
	return err
}

// membership reads an entry that changes it. Format 4 had other fields in front.
func (e *entry) membership() (Membership, error) {
	_, stamp := quorum.CutStamp(e.Membership)
	return quorum.Decode(stamp)
}

// restore takes the membership from a stored Change, before the replica does anything.
func (s *raftGroup) restore(encoded []byte) (err error) {
	if encoded != nil {
		err = s.note(quorum.Decode(encoded))
	}
	s.membership, s.storedEpoch = s.newest, s.newest.Epoch
	return err
}

// adopt acts on the newest membership.
func (s *raftGroup) adopt() {
	old, wasMember := s.membership, s.member()
	if s.newest.Epoch == old.Epoch {
		return
	}
	s.membership, s.proposed = s.newest, s.proposedMembership()
	if old.Joint && s.leadership != nil {
		s.unfinished = new(old)
	}
	if s.membership.Sidelined() == Nobody {
		s.waiver = noWaiver
	}
	if !s.trusted || !s.member() { // Another lineage may have joined in between, without asking both others.
		s.clearIntact()
	}
	s.core.countReplicas()
	s.storeMembership()
	switch {
	case !s.member():
		if wasMember {
			s.core.Log.Info("gave up a replica", "group", s.id)
			s.vacate()
		}
	case !wasMember || s.polling != nil:
		s.poll()
	case s.state == outside: // It has met the restart rule, and joins with this membership.
	case !old.LeadsTo(s.membership):
		s.leave()
		s.whenFlushed(s.still(func() { s.join(false) }))
	case s.leadership != nil:
		s.listFollowers()
		s.announce()
		s.countCommit()
	}
}

// storeMembership logs a new membership, so that every later vote and acknowledgement waits for it.
func (s *raftGroup) storeMembership() {
	if s.storedEpoch != s.membership.Epoch && !s.replacing {
		s.append(s.log.lastIndex(), nil, s.applied)
	}
}

// erase frees the state of a group that has moved away. The term and the membership stay. So does
// a state that was outvoted or is from before an override, which may have the only right copy of some records.
func (s *raftGroup) erase() {
	if s.erasing || s.replacing || s.data.Outvoted() || s.log.lastIndex() == 0 || terms.Era(s.log.last().Term) < s.membership.Era() {
		return
	}
	s.erasing = true
	nothing := s.data.Replace()
	replace := s.still(func() {
		s.floor = 0
		s.replaceState(nothing, position{}, nil, func() {})
	})
	s.core.background(func() error { return nothing.Write() }, func() {
		s.erasing = false
		replace()
	})
}
