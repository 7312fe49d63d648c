package core

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"harborlane.example/spliced/internal/cluster/replica/core/rejoin"
)

// Role is what a machine is doing for a group.
type Role string

// The roles.
const (
	Leader   Role = "leader"
	Follower Role = "follower"
	// Waiting is a replica that the restart rule keeps out, and Copying one that is catching up.
	Waiting Role = "waiting"
	Copying Role = "copying"
	// Elsewhere is a machine that holds no replica of the group.
	Elsewhere Role = "elsewhere"
)

// Status is one machine's view of a group.
type Status struct {
	ID   GroupID
	Role Role
	// Leader is a machine, or Nobody.
	Leader              int
	Term, Applied, Last uint64
	// Membership is the zero value on a single machine, whose only member is machine 0.
	Membership Membership
	// Home is the member that is first in line to lead.
	Home int
	// Behind has the members that do not keep up or lack the penalty history, and Load the bytes of records a second, by the
	// leader's last word.
	Behind []int
	Load   int
	// Empty is set by the Host, for a shard that has no slots. Slots is how many a shard has, or zero if that is not known.
	Empty bool
	Slots int
	// Damaged says that this machine's rows of the group cannot be trusted, and have yet to be discarded and cut out.
	Damaged bool
	// LacksHistory says that the replica has yet to backfill its penalty history, and so neither leads nor punishes.
	LacksHistory bool
	// Reason says what the group waits for on this machine. It is empty if all is well.
	Reason string
	// Blocked says that the group has stopped, and that this machine knows no safe way on without a
	// machine or disk that is silent, or the operator.
	Blocked bool
}

func (c *Core) sortedIDs() []GroupID { return slices.SortedFunc(maps.Keys(c.groups), GroupID.Compare) }

// Status describes the groups that have been added, in order.
func (c *Core) Status() []Status {
	var all []Status
	for _, id := range c.sortedIDs() {
		if r := c.groups[id]; r.start != nil {
			all = append(all, r.status())
		}
	}
	return all
}

func (r *replica) status() Status {
	status := Status{ID: r.id, Role: Follower, Leader: r.leader, Term: r.term, Applied: r.applied, Last: r.log.lastIndex()}
	if r.leader == Nobody {
		status.Reason = "no leader: a majority of the group's machines must be running and reach each other"
	}
	s := r.raft
	if s != nil {
		status.Membership = *cmp.Or(s.unfinished, &s.membership) // Until another knows, the group needs the machine that has left.
		status.Home = Home(status.Membership, r.id, r.core.Machines)
		if s.news.Term == r.leaderTerm {
			status.Behind, status.Load = s.news.Behind, s.news.Load
		} else {
			status.Behind = s.membership.Members()
		}
	}
	switch {
	case r.leadership != nil:
		status.Role = Leader
		if s != nil && s.stalled() {
			status.Reason, status.Blocked = "nothing is committed: a majority of the group's machines, not counting one that is sidelined, must have disks that answer", true
		} else if s != nil && s.lonely() {
			status.Reason = "nothing is committed: a majority of the group's machines must be running and reach each other"
			status.Blocked = s.withoutSay() != Nobody && s.missesPartner(rejoin.GraceTicks) // as soon as if it had stepped down
		}
	case s == nil || !s.member():
		status.Role = Elsewhere
	case s.polling != nil:
		status.Role, status.Reason = Waiting, s.waiting()
		status.Blocked = r.leader == Nobody && s.waited > rejoin.GraceTicks
	case s.state == outside:
		status.Role, status.Reason = Copying, s.waiting()
	case s.benched() && r.leader == Nobody:
		status.Reason, status.Blocked = "no leader: the group has a row that cannot be decoded, or keeps panicking; see the log", true
	case s.stranded() != "":
		status.Reason, status.Blocked = s.stranded(), s.missesPartner(rejoin.GraceTicks)
	case s.sidelines(r.core.Self):
		status.Reason = "this machine was silent, and has no say until the others recall it"
	}
	status.LacksHistory = r.lacksHistory() && status.Role != Elsewhere
	if status.LacksHistory && status.Reason == "" {
		status.Reason = "this machine votes, but does not lead until it has copied the penalty history from one that has all of it"
	}
	if status.LacksHistory && s.historyIsLost() {
		status.Reason = "no machine has this group's older penalty history; start one on a disk that has it, or override on this machine to go on without it"
		status.Blocked = true
	}
	status.Damaged = r.damaged() && status.Role != Elsewhere
	if status.Damaged && !status.Blocked {
		status.Reason = "this machine's copy is damaged, and is replaced once the other machines of all its damaged groups are running and in step"
		if !r.data.Damaged() {
			status.Reason = "this machine's rows differ from those of a majority, or lack some that another has, so it does not lead; find out which are right before you empty any machine"
		}
	}
	if s == nil && r.data.Damaged() {
		status.Damaged, status.Reason = true, "some stored rows are damaged, and this node stops when it has to read them; close its channels while it still runs"
	}
	if r.unsound() && r.leadership != nil && r.ticks-r.leadership.since > stalledTicks {
		status.Blocked = true
	}
	return status
}

// waiting says why a replica is not in Raft.
func (s *raftGroup) waiting() string {
	switch {
	case s.polling != nil:
		return s.rule().Hindrance()
	case s.copying != nil && s.copying.queued:
		return fmt.Sprintf("waiting for its turn to catch up from machine %d", s.copying.from)
	case s.copying != nil:
		return fmt.Sprintf("catching up from machine %d, %d pieces so far", s.copying.from, s.copying.fetch.Piece)
	}
	return "flushing its log"
}
