package core

import (
	"fmt"
	"slices"
)

// The restart rule. Raft assumes that a disk never goes back in time, and a replica cannot tell
// whether its own has. But whatever it once acknowledged or voted for, it did to another member of
// the membership, who still knows. So it stays out of Raft until all have reported, takes the best log and
// the highest term, and counts that term's vote as spent. If a report shows a newer membership, it asks
// that one instead. It need not wait for a member that is sidelined, nor for one that is silent if it is intact: see intact.go.
// With four or more voters, most of them are enough: see fence.go.
//
// A newcomer cannot wait for all, since it may be there to replace a dead machine. It need only be
// sure that it has not had a vote yet, which a settled leader with a majority behind it can say.

const (
	pollTicks = 2
	// A wait is logged when it has lasted this long, and again at every multiple.
	complainTicks = 200
)

type question struct {
	// Nonce keeps out answers from before the restart.
	Nonce uint64 `cbor:"1,keyasint"`
	// Lineage is as in LastWord, or zero.
	Lineage uint64 `cbor:"3,keyasint"`
	// Fence, unless it is zero, is a term that the member must have flushed before it answers.
	Fence uint64 `cbor:"4,keyasint,omitzero"`
}

type report struct {
	Nonce uint64 `cbor:"1,keyasint"`
	Term  uint64 `cbor:"2,keyasint"`
	// Last counts unflushed entries too, since a leader sends entries before it has flushed them.
	Last position `cbor:"3,keyasint"`
	// Blank says that the disk was found empty, so that its ignorance proves nothing.
	Blank bool `cbor:"4,keyasint"`
	// Copied and Stale are as in Config. Stale ends once the sender has caught up.
	Copied bool `cbor:"5,keyasint"`
	Stale  bool `cbor:"17,keyasint,omitzero"`
	// Floor is an entry that every member is known to have flushed. One that lacks it, and has not
	// Joined since it started, has an old disk.
	Floor  uint64 `cbor:"6,keyasint"`
	Joined bool   `cbor:"7,keyasint"`
	Led    bool   `cbor:"8,keyasint"`
	// Settled says that the sender leads, and that no change of membership is under way in its log.
	Settled   bool      `cbor:"9,keyasint"`
	Condition condition `cbor:"10,keyasint"`
	// Retiring says that the sender is about to stop.
	Retiring bool `cbor:"11,keyasint"`
	// Heard has the replicas that the sender has heard lately.
	Heard []int `cbor:"12,keyasint"`
	// DoubtsSideline says that the sidelined machine may have been recalled.
	DoubtsSideline bool `cbor:"13,keyasint"`
	// Lineage is as in a question. Vouches says that the sender has heard no other lineage of the asker's machine since the asker's was in Raft.
	// While a machine is sidelined, it says only that no override can have passed the sender over.
	Lineage uint64 `cbor:"15,keyasint"`
	Vouches bool   `cbor:"16,keyasint"`
	// Fence is that of the question, which the sender has obeyed.
	Fence uint64 `cbor:"18,keyasint,omitzero"`
	// Overridden says that the operator has let the sender go on, and that it has yet to.
	Overridden bool `cbor:"19,keyasint,omitzero"`
}

type polling struct {
	nonce   uint64
	reports map[int]*report // by machine
	ticks   int
	// forgetful is the last of them at which the Core knew fewer machines than its host remembers.
	forgetful int
	// fence is the term of the second round, or zero before it.
	fence uint64
	// outset is the highest term of any member's first report.
	outset uint64
}

// whose turns a test of reports into one of machines, which the silent ones fail.
func (p *polling) whose(is func(*report) bool) func(machine int) bool {
	return func(machine int) bool { return p.reports[machine] != nil && is(p.reports[machine]) }
}

func (p *polling) floor() (floor uint64) {
	for _, r := range p.reports {
		floor = max(floor, r.Floor)
	}
	return floor
}

func (p *polling) anyJoined() bool {
	for _, r := range p.reports {
		if r.Joined {
			return true
		}
	}
	return false
}

// bad reports whether the sender's disk is known to be empty or old.
func (r *report) bad(floor uint64) bool { return r.Stale || r.short(floor) }

// doubtful reports whether it is bad, or may be.
func (r *report) doubtful(floor uint64) bool { return r.bad(floor) || r.Copied && !r.Joined }

// short reports whether the logs alone show that.
func (r *report) short(floor uint64) bool { return r.Blank || !r.Joined && r.Last.Index < floor }

// votersWhose lists the voters that have reported something.
func (s *raftGroup) votersWhose(is func(*report) bool) (machines []int) {
	for _, machine := range s.membership.Members() {
		if r := s.polling.reports[machine]; r != nil && s.membership.votes(machine) && is(r) {
			machines = append(machines, machine)
		}
	}
	return machines
}

// restored reports whether the whole group has been restored from one backup. No better disk is left to wait for, and a group
// that waits does not watch the chain. So it goes on, and its App is told that its records are stale.
func (s *raftGroup) restored() bool {
	floor := s.polling.floor()
	return s.allGoneBack(func(r *report) bool { return r.doubtful(floor) })
}

// allStale reports the same of backups from any moments. It takes proof of each, since a disk that is short may be an empty one.
func (s *raftGroup) allStale() bool { return s.allGoneBack(func(r *report) bool { return r.Stale }) }

// allGoneBack reports whether every voter shows a sign, or has gone first and made the leap.
func (s *raftGroup) allGoneBack(shows func(*report) bool) bool {
	gone := s.polling.whose(func(r *report) bool { return shows(r) || rollbacks(r.Term) > rollbacks(r.Last.Term) })
	return !slices.ContainsFunc(s.membership.Members(), func(machine int) bool { return s.membership.votes(machine) && !gone(machine) })
}

// ranAlone reports whether the group's only records are those of a single machine that has just become a cluster. Such entries
// have no term. The other disks are then empty by right. The group still goes on as after an override, since nothing can vouch
// for the one disk, and a cluster's App would otherwise trust it more than the single machine did.
func (s *raftGroup) ranAlone() bool {
	replicated := s.votersWhose(func(r *report) bool { return r.Last.Term > 0 })
	return len(replicated) == 0 && len(s.votersWhose(func(r *report) bool { return r.Last.Index > 0 })) > 0
}

func (s *raftGroup) poll() {
	s.leave()
	s.trusted, s.polling = false, &polling{nonce: s.core.rand.Uint64(), reports: map[int]*report{}, outset: s.term}
	s.ask()
}

func (s *raftGroup) ask() {
	for _, machine := range s.membership.Members() {
		if machine != s.core.Self {
			s.tell(machine, pollPacket, &question{Nonce: s.polling.nonce, Lineage: s.core.lineage(), Fence: s.polling.fence})
		}
	}
}

func (s *raftGroup) question(machine int, nonce uint64) {
	s.tell(machine, pollPacket, &question{Nonce: nonce, Lineage: s.core.lineage()})
}

func (s *raftGroup) report(nonce uint64) *report {
	return &report{
		Nonce: nonce, Term: s.term, Last: s.log.last(), Blank: s.blank(),
		Copied: s.core.Copied && !s.fresh(), Stale: s.core.Stale && !s.caughtUp && !s.fresh(),
		Floor: s.floor, Joined: s.trusted, Led: s.leader != Nobody, Settled: s.settled(), Condition: s.core.fitness.condition(),
		Retiring: s.retiring, Heard: s.heard(), DoubtsSideline: s.doubtsSideline(), Lineage: s.core.lineage(),
		Overridden: s.override != nil && reportsOverrides(),
	}
}

// blank reports whether the disk was found empty, and has not been filled. A fence gives it a term, and nothing else.
func (s *raftGroup) blank() bool { return !s.founder() && !s.caughtUp && s.log.lastIndex() == 0 }

func (s *raftGroup) onQuestion(from int, q *question) error {
	s.contact(from).witness.meet(q.Lineage)
	if q.Fence != 0 && s.member() && s.membership.Has(from) {
		s.onFence(from, q)
		return nil
	}
	s.core.questions = append(s.core.questions, func() { s.whenBack(func() { s.answer(from, q) }) })
	return nil
}

func (s *raftGroup) answer(asker int, q *question) {
	s.checkTouch()
	r, w := s.report(q.Nonce), s.contact(asker).witness
	if r.Vouches = w.proved && w.lineage == q.Lineage; s.membership.Sidelined() != Nobody {
		r.Vouches = s.inTouch.kept
	}
	s.tell(asker, reportPacket, r)
}

func (s *raftGroup) onReport(from int, r *report) error {
	c := s.contact(from)
	c.report, c.reported = r, s.ticks
	s.witnessReport(from, r)
	if p := s.polling; p != nil && p.nonce == r.Nonce {
		if last := p.reports[from]; last == nil {
			p.outset = max(p.outset, r.Term)
		} else if last.Fence > r.Fence {
			return nil // It is a late one of the first round.
		}
		p.reports[from] = r
		s.override.reported(from)
		s.decide()
	}
	return nil
}

// obstacle says why the rule cannot be met yet, if it cannot.
func (s *raftGroup) obstacle() string {
	p := s.polling
	p.reports[s.core.Self] = s.report(p.nonce)
	if !s.membership.votes(s.core.Self) {
		return s.newcomersObstacle()
	}
	s.noteEarlier()
	floor := p.floor()
	var silent, bad []int
	var short int
	dispensable := s.dispensable()
	for _, machine := range s.membership.Members() {
		if machine == dispensable {
			continue
		}
		if r := p.reports[machine]; r == nil {
			silent = append(silent, machine)
		} else if s.membership.votes(machine) && r.bad(floor) {
			bad = append(bad, machine)
			if r.short(floor) {
				short++
			}
		}
	}
	switch {
	case s.fenced():
	case s.canFence() && (len(silent) > 0 || len(s.doubtful()) > 1):
		return "this machine has just started, and waits for most of the group's machines to begin a new term"
	case len(silent) > 1 && s.membership.Voters.Len() > MinReplicas:
		return fmt.Sprintf("this machine has just started, and cannot tell whether its disk is current until more of machines %v answer", silent)
	case len(silent) > 0:
		return fmt.Sprintf("this machine has just started, and cannot tell whether its disk is current until machines %v answer", silent)
	case s.ranAlone(), s.allStale():
	case short > 1 || len(bad) > 1 && !s.restored():
		return fmt.Sprintf("machines %v started with old or empty disks, so records may have been lost", bad)
	case s.undecided() && !s.staleIsEarlier():
		return fmt.Sprintf("machines %v started on stale disks, and the others on copied ones; override if those are current, "+
			"or stop them and run spliced recover --declare-stale if they are backups too", s.stale())
	}
	return ""
}

// doubtful lists the voters whose disks may lack their last records. Where nothing proves that, the group cannot wait: the disks
// may only have been moved. If they are a majority it goes on as after an override, so that its App doubts what it has.
func (s *raftGroup) doubtful() []int {
	floor := s.polling.floor()
	return s.votersWhose(func(r *report) bool { return r.doubtful(floor) })
}

// mayHaveLost reports whether several disks are doubtful, and the sound ones are too few to make up for them.
func (s *raftGroup) mayHaveLost() bool {
	doubtful := s.doubtful()
	if dispensable := s.dispensable(); s.vouched() {
		doubtful = slices.DeleteFunc(doubtful, func(machine int) bool { return machine == dispensable })
	}
	return len(doubtful) > 1 && s.membership.votes(s.core.Self) && !s.fenced()
}

// hesitation keeps doubtful disks from a new era for a moment. The group may since have moved to machines that none of them knows
// of, and which that era would overrule. Any packet from those corrects the membership. If the host remembers such machines, it
// waits until some machine has named them.
func (s *raftGroup) hesitation() string {
	if c := s.core; (c.known < c.Remembered || c.Drained) && s.override == nil && !s.polling.anyJoined() && !s.caughtUp {
		s.polling.forgetful = s.polling.ticks
		if c.Drained {
			return "this machine was drained, and its directory has been restored since; it waits to hear of the others, " +
				"or it could run as a second hub. Destroy it, and override only if the others are lost for good"
		}
		return fmt.Sprintf("this directory knows %d machines, and the hub that last ran on this host had %d; it waits to hear of the others, "+
			"or it could run as a second hub. Destroy it if this machine was drained, and override only if the others are lost for good", c.known, c.Remembered)
	}
	if s.mayHaveLost() && s.polling.ticks-s.polling.forgetful < sidelineGraceTicks {
		return fmt.Sprintf("machines %v started on copied disks, and listen for a machine that has newer records", s.doubtful())
	}
	return ""
}

func (s *raftGroup) newcomersObstacle() string {
	var heard int
	var highest, led uint64
	for _, machine := range s.membership.Voters.List() {
		if r := s.polling.reports[machine]; r != nil {
			heard, highest = heard+1, max(highest, r.Term)
			if r.Settled {
				led = max(led, r.Term)
			}
		}
	}
	if heard < s.membership.Voters.Majority() || led == 0 || led < highest {
		return fmt.Sprintf("this machine is new to the group, and waits for its leader and a majority of machines %v", s.membership.Voters.List())
	}
	return ""
}

func (s *raftGroup) decide() {
	p := s.polling
	if s.replacing || s.hindrance() != "" {
		return
	}
	if dispensable := s.dispensable(); dispensable != Nobody && p.reports[dispensable] == nil {
		if dispensable == s.membership.Sidelined() {
			s.core.Log.Info("going on without a sidelined machine", "group", s.id, "machine", dispensable)
		} else {
			s.core.Log.Info("going on without a silent machine, on an intact disk", "group", s.id, "machine", dispensable)
		}
	}
	s.inTouch.kept = true
	term, best, source, led := uint64(1), s.log.last(), s.core.Self, false
	for _, machine := range s.membership.Members() {
		if r := p.reports[machine]; r != nil {
			term, led = max(term, s.termOf(r)), led || r.Led
			if r.Last.compare(best) > 0 {
				best, source = r.Last, machine
			}
		}
	}
	for _, machine := range s.membership.Members() {
		// A leader's log is soon ahead of any other, and only a leader keeps what follows the copy.
		if r := p.reports[machine]; r != nil && r.Settled && r.Term == term && source != s.core.Self {
			source = machine
		}
	}
	if s.obstacle() != "" {
		term += overruled(s.leapFrom(term, best))
		s.waive()
	} else if s.mayHaveLost() {
		s.core.Log.Warn("several machines have started on copied or empty disks, or on files that an upgrade cannot tell from a copy; if those are old, confirmed records are lost",
			"group", s.id, "machines", s.doubtful())
		term += s.leapFrom(term, best)
	}
	if source != s.core.Self {
		unlabels := s.needless(p.reports[s.core.Self])
		s.copyFrom(source, best)
		s.copying.term, s.copying.eager, s.copying.unlabels = term, s.eager(led), unlabels
		return
	}
	s.leave()
	s.term = term
	s.append(s.log.lastIndex(), nil, s.applied)
	s.whenFlushed(s.still(func() { s.join(s.eager(led)) }))
}

// eager spreads the leaders when a cluster starts, and leaves a running group alone.
func (s *raftGroup) eager(led bool) bool {
	return !led && s.membership.Home(s.id, s.core.Machines) == s.core.Self && !s.core.fitness.ailing()
}

func (s *raftGroup) tickOutside() {
	if s.silence > 2*electionTicks {
		s.follow(Nobody, 0)
	}
	if !s.member() {
		return
	}
	s.waited++
	if s.waited%complainTicks == 0 && !s.mayNeverBegin() {
		s.core.Log.Warn("a group is waiting", "group", s.id, "reason", s.waiting())
	}
	if p := s.polling; p != nil {
		p.ticks++
		if p.ticks%pollTicks == 0 {
			s.ask()
		}
		s.considerFence()
		s.decide()
	} else if s.copying != nil {
		s.tickCopy()
	}
}
