package core

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
)

// The sideline. The restart rule waits for every member, since a record may be on only the absent disk and
// the doubtful one. So when a member falls silent, the others commit a membership that sidelines it. Raft keeps
// its three voters, but whoever has that change in its log takes no vote or acknowledgement from the
// sidelined machine, and that one does not campaign. The change, every record after it, and the change
// that ends it are therefore flushed by both others before they count. Either can vouch for the other,
// unless it holds such an end, or an override may have ended the sideline without it: see touch.go.
//
// The price is that the sidelined machine cannot stand in for one of the two, so it is recalled as soon as
// it is heard. journal/one-down-another-restarts.md shows that no rule can allow both.
//
// Only a group of three sidelines. A larger one has the fence, which gives up nothing.

const (
	// SidelineAfter is how long a member may be silent.
	SidelineAfter = rejoin.SidelineAfter
	// sidelineStoppedAfter is for one whose process has ended, which could not: it has to hear from all first.
	sidelineStoppedAfter = time.Second
	// missTicks is the silence after which a member no longer says that it hears another.
	missTicks = 16
)

// SetStopped says whether another machine's process seems to have ended. It affects only how soon
// that machine is sidelined.
func (c *Core) SetStopped(machine int, stopped bool) { c.stopped[machine] = stopped }

// proposedMembership returns the last membership in the log, committed or not.
func (s *raftGroup) proposedMembership() Membership {
	for _, e := range slices.Backward(s.log.after(s.applied)) {
		if !e.changesMembership() {
			continue
		}
		if membership, err := e.membership(); err == nil && membership.Epoch > s.newest.Epoch {
			return membership
		}
	}
	return s.newest
}

// sidelines reports whether a machine has no say here.
func (s *raftGroup) sidelines(machine int) bool {
	return s.waiver < waiverGiven && (s.membership.Sidelined() == machine || s.proposed.Sidelined() == machine)
}

// waiver is the operator's word that the sidelined machine has its say again. Until that has spoken, the
// sideline vouches for the other two as before.
type waiver uint8

const (
	noWaiver waiver = iota
	// waiverOrdered has no effect until the partner must know that it may have been passed over.
	waiverOrdered
	waiverGiven
	waiverUsed
)

func (s *raftGroup) waive() {
	if s.membership.Sidelined() != Nobody || s.proposedMembership().Sidelined() != Nobody {
		s.waiver = max(s.waiver, waiverGiven)
	}
}

// activateWaiver runs at each tick.
func (s *raftGroup) activateWaiver() {
	if s.waiver == waiverOrdered && (s.stalled() || s.missesPartner(rejoin.SpareTicks) || s.ticks-s.ordered >= rejoin.SpareTicks) {
		s.waiver = waiverGiven
	}
}

// useWaiver comes before a message of Raft is acted on.
func (s *raftGroup) useWaiver(from int) {
	if s.waiver != waiverGiven {
		return
	}
	for _, sidelined := range []int{s.membership.Sidelined(), s.proposed.Sidelined()} {
		if sidelined == from || sidelined == s.core.Self {
			s.waiver = waiverUsed
			s.storeTouch()
		}
	}
}

// doubtsSideline reports whether, for all that this replica knows, the sidelined machine has a say again.
func (s *raftGroup) doubtsSideline() bool {
	sidelined := s.membership.Sidelined()
	if sidelined == Nobody {
		return false
	}
	next := s.proposedMembership()
	return s.waiver == waiverUsed || next.Has(sidelined) && next.Sidelined() != sidelined
}

// noteSpoken takes any packet. A machine that cannot hear is of no more use than one that is silent.
func (s *raftGroup) noteSpoken(machine int) {
	s.noteTouch(machine)
	if s.core.reach[machine] == Answering {
		s.noteHeard(machine)
	}
}

func (s *raftGroup) noteHeard(machine int) { s.contact(machine).missedFrom = s.ticks + missTicks }

func (s *raftGroup) silentTicks(machine int) int {
	return s.ticks + missTicks - s.contact(machine).missedFrom
}

// heard lists the other replicas that this replica has heard lately.
func (s *raftGroup) heard() []int {
	return slices.DeleteFunc(slices.Clone(s.membership.Voters.List()), func(m int) bool { return s.silentTicks(m) >= missTicks })
}

// mindSideline is a settled leader's watch over the sideline, at each tick.
func (s *raftGroup) mindSideline() {
	if s.membership.Voters.Len() > MinReplicas {
		return
	}
	if sidelined := s.membership.Sidelined(); sidelined != Nobody {
		s.considerRecall(sidelined)
		return
	}
	for _, machine := range s.membership.Voters.List() {
		patience := SidelineAfter
		if s.core.stopped[machine] || s.partnerRetires(machine) {
			patience = sidelineStoppedAfter
		}
		silence := time.Duration(min(s.silentTicks(machine), s.ticks-s.leadership.since)) * tickEvery
		if machine != s.core.Self && silence >= patience {
			s.considerSideline(machine)
			return
		}
	}
}

// partnerRetires reports whether the third replica is about to stop. It could not come back while another is silent and has a say.
func (s *raftGroup) partnerRetires(other int) bool {
	r := s.lastReport(s.partner(other), conditionTicks)
	return r != nil && r.Retiring
}

// considerSideline sidelines a silent machine, if the third misses it too and the two can do without it.
func (s *raftGroup) considerSideline(absent int) {
	partner := s.partner(absent)
	r := s.enquire(partner)
	if r == nil || slices.Contains(r.Heard, absent) {
		return
	}
	if !s.inStep(partner) || s.core.fitness.hung() || r.Condition.DiskWait >= HungAfter {
		return
	}
	s.core.Log.Warn("sidelined a silent machine", "group", s.id, "machine", absent)
	s.change(s.membership.Sidelining(absent))
}

// considerRecall ends the sideline once either of the two hears the machine. It need not have caught up:
// Raft elects nobody who is behind, and one that has restarted stays out until it has met the rule.
func (s *raftGroup) considerRecall(sidelined int) {
	partner := s.partner(sidelined)
	r := s.enquire(partner)
	heard := s.silentTicks(sidelined) < absentTicks || r != nil && slices.Contains(r.Heard, sidelined)
	// A recall that the partner never gets would make its restart wait.
	if s.waiver == waiverUsed || heard && s.ticks < s.contact(partner).heardUntil {
		s.core.Log.Info("recalled a machine", "group", s.id, "machine", sidelined)
		s.change(s.membership.Recalled())
	}
}

// partner returns the replica that is neither this one nor another.
func (s *raftGroup) partner(other int) int { return s.membership.Voters.Third(s.core.Self, other) }

// enquire keeps asking a member for its report, and returns the last one while that is fresh.
func (s *raftGroup) enquire(machine int) *rejoin.Report {
	if s.ticks%noticeTicks == 0 {
		s.question(machine, 0)
	}
	return s.lastReport(machine, 2*noticeTicks)
}

// withoutSay returns the machine that has no say here, or Nobody.
func (s *raftGroup) withoutSay() int {
	if i := slices.IndexFunc(s.membership.Voters.List(), s.sidelines); i >= 0 {
		return s.membership.Voters.List()[i]
	}
	return Nobody
}

// stranded says why a group has no leader, if the sideline may be the cause.
func (s *raftGroup) stranded() string {
	sidelined := s.withoutSay()
	if sidelined == Nobody || s.leader != Nobody {
		return ""
	}
	others := slices.DeleteFunc(slices.Clone(s.membership.Voters.List()), func(m int) bool { return m == sidelined })
	return fmt.Sprintf("no leader: machine %d was sidelined, so both of machines %v must be running and reach each other", sidelined, others)
}

// missesPartner reports whether a replica that is not sidelined has been silent for over some ticks.
func (s *raftGroup) missesPartner(ticks int) bool {
	return slices.ContainsFunc(s.membership.Voters.List(), func(m int) bool {
		return m != s.core.Self && !s.sidelines(m) && s.silentTicks(m) > ticks
	})
}
