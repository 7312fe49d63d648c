package core

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
)

// notice tells replicas how much log they may forget, and every machine who leads and how the
// group is doing.
type notice struct {
	Term, Floor uint64
	Load        int
	Behind      []int
}

// Walk implements codec.Flat.
func (n *notice) Walk(w *codec.Walker) {
	codec.Number(w, &n.Term)
	codec.Number(w, &n.Floor)
	codec.Number(w, &n.Load)
	codec.List(w, &n.Behind, func(machine *int, w *codec.Walker) { codec.Number(w, machine) })
}

const (
	// horizonTicks is how often a replica notes what it has applied.
	horizonTicks = 10
	// loadTicks is the time over which a group's load is averaged.
	loadTicks = 256
	// stalledTicks is how long a commit may take before the group counts as blocked.
	stalledTicks = 200
)

// measure runs on followers too, so that a new leader has the figures at once.
func (s *raftGroup) measure() {
	if s.ticks%horizonTicks == 0 {
		s.horizon = [2]uint64{s.horizon[1], s.applied}
	}
	s.load += (s.written*int(time.Second/tickEvery) - s.load) / loadTicks
	s.written = 0
	if s.leadership != nil && s.applied < s.log.lastIndex() {
		s.leadership.stalled++
	}
}

// stalled reports whether this replica leads, and its members answer but store nothing.
func (s *raftGroup) stalled() bool { return s.leadership != nil && s.leadership.stalled > stalledTicks }

func (s *raftGroup) raiseFloor(floor uint64) {
	s.floor = max(s.floor, floor)
	s.trim(floor, 0)
}

func (s *raftGroup) announce() {
	s.news = notice{Term: s.term, Floor: s.applied, Load: s.load}
	machines := s.core.known
	for _, machine := range s.membership.Members() {
		machines, s.news.Floor = max(machines, machine+1), min(s.news.Floor, s.matched(machine))
		if !s.isFullCopy(machine) {
			s.news.Behind = append(s.news.Behind, machine)
		}
	}
	s.raiseFloor(s.news.Floor)
	build := func(data []byte) []byte {
		return s.membership.AppendTo(codec.Append(appendHead(data, noticePacket, s.id), &s.news))
	}
	for machine := range machines {
		if machine != s.core.Self {
			s.core.outbox.to(machine).add(build)
		}
	}
}

func (s *raftGroup) onNotice(from int, body []byte) error {
	n := &s.lastNotice
	*n = notice{}
	if err := codec.Borrow(body, n); err != nil {
		return err
	}
	if s.state != outside {
		s.raiseFloor(min(n.Floor, s.applied))
	} else if n.Term >= s.leaderTerm {
		s.silence = 0
		s.follow(from, n.Term)
	}
	if from != s.leader {
		return nil
	}
	s.news = *n
	if !s.member() && len(n.Behind) == 0 {
		s.erase()
	}
	return nil
}
