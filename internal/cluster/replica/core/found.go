package core

import (
	"slices"

	"harborlane.example/spliced/internal/contract/group"
)

// A group that is added to a running cluster starts on disks that have nothing of it, and so do its members after
// they have lost their disks. Only Found tells the two apart. See journal/founding-groups.md.

// AddLater is Add for a group that the cluster did not begin with. first has the machines that found it, and its first
// leader in front. It may be empty once the group has begun, since any of its packets has the membership.
func (c *Core) AddLater(id GroupID, start group.Start, first Voters) {
	if s := c.group(id).raft; s != nil && s.start == nil {
		s.addedLater = true
		if first.Len() > 0 && s.membership.Epoch == 0 {
			seats, home := first.List(), homeSeat(id, c.Machines)
			seats[0], seats[home] = seats[home], seats[0]
			s.membership = Membership{Epoch: 1, Voters: VotersOf(seats...), In: Nobody, Out: Nobody}
			s.newest = s.membership
			s.storeMembership()
		}
	}
	c.Add(id, start)
}

// Found says that a group held nothing of value at some moment since this Core was made. The machine has forgotten
// nothing since then, so its empty log is no sign of a lost disk. That must not be stored: it is untrue of a later process.
func (c *Core) Found(id GroupID) {
	if s := c.group(id).raft; s != nil {
		s.founding = true
	}
}

// fresh reports whether this replica is founding its group, and so is sound whatever is known of the disk's past.
func (s *raftGroup) fresh() bool { return s.founding && s.log.lastIndex() == 0 }

// founder reports whether an empty log means that the group is new.
func (s *raftGroup) founder() bool { return s.founding || s.core.Founder && !s.addedLater }

// mayNeverBegin is true of an added group that nothing is known of. Its founding may have been given up.
func (s *raftGroup) mayNeverBegin() bool {
	return s.addedLater && s.log.lastIndex() == 0 && s.leader == Nobody
}

// Used reports whether the disk has ever held an entry of a group that this Core has replayed, or that has a checkpoint.
func (c *Core) Used() bool {
	for _, r := range c.groups {
		if r.used() {
			return true
		}
	}
	reader := New(Config{Self: c.Self, Machines: c.Machines, DB: c.DB, Log: c.Log})
	return slices.ContainsFunc(c.DB.Groups(), func(number uint64) bool { return reader.group(GroupNumbered(number)).used() })
}

// used is true of a replica that has moved away too, since that leaves its membership.
func (r *replica) used() bool {
	return r.log.lastIndex() > 0 || r.raft != nil && r.term > 0 && !r.raft.member()
}
