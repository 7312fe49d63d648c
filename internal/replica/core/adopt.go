package core

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A machine acts on the newest committed Crew that it has heard of, whether from its log or from the
// stamp on another's packet. So whoever holds a change knows that the one before it is committed, a
// machine with an old disk is corrected by the first answer that it gets, and one that has lost its
// seat is not listened to.

func (s *seat) member() bool { return s.crew.Has(s.core.Self) }

// note takes a Crew that is known to be committed. The seat acts on it at the next adopt.
func (s *seat) note(crew Crew, err error) error {
	if err == nil && crew.Epoch > s.newest.Epoch {
		s.newest = crew
	}
	return err
}

func crewIn(e *raftpb.Entry) (Crew, error) {
	step := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(e.Data, step); err != nil {
		return Crew{}, err
	}
	return decodeCrew(step.Context)
}

// restore takes the Crew from a stored Change, before the seat does anything.
func (s *seat) restore(encoded []byte) (err error) {
	if encoded != nil {
		err = s.note(decodeCrew(encoded))
	}
	s.crew, s.storedEpoch = s.newest, s.newest.Epoch
	return err
}

// adopt acts on the newest Crew. Raft must have nothing ready.
func (s *seat) adopt() {
	old, wasMember := s.crew, s.member()
	if s.newest.Epoch == old.Epoch {
		return
	}
	s.crew, s.proposed = s.newest, s.proposedCrew()
	s.waived = s.waived && s.crew.Sidelined() != Nobody
	s.storeCrew()
	switch step := old.stepTo(s.crew); {
	case !s.member():
		if wasMember {
			s.core.Log.Info("gave up a seat", "group", s.id)
			s.vacate()
		}
	case !wasMember || s.polling != nil:
		s.poll()
	case s.node == nil: // It has met the restart rule, and joins with this Crew.
	case step == nil:
		s.leave()
		s.whenFlushed(s.still(func() { s.join(false) }))
	default:
		s.node.ApplyConfChange(step)
		if s.stir(); s.reign != nil {
			s.announce()
		}
	}
}

// storeCrew logs a new Crew, so that every later vote and acknowledgement waits for it.
func (s *seat) storeCrew() {
	if s.storedEpoch != s.crew.Epoch && !s.replacing {
		s.append(s.log.lastIndex(), nil, s.applied)
	}
}

// erase frees the state of a group that has moved away. The term and the Crew stay.
func (s *seat) erase() {
	if s.erasing || s.replacing || s.log.lastIndex() == 0 {
		return
	}
	s.erasing = true
	nothing := s.data.Replace()
	replace := s.still(func() {
		s.floor = 0
		s.replaceState(nothing, position{}, nil, func() {})
	})
	s.core.background(func() error { return nothing.Write(nil) }, func() {
		s.erasing = false
		replace()
	})
}
