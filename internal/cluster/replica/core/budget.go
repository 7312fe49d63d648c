package core

// What a group may hold for a member that is behind must not add up with the number of groups. So each
// has its full allowance only while its Core has few replicas, and beyond that they share.

const (
	// fullAllowances is how many replicas of one Core can have theirs in full.
	fullAllowances = 16
	// windowBytes is how much of a group's log may be on its way to one member. All groups catch up at once,
	// and the pulse and the mail wait behind what they send.
	windowBytes = 1 << 20
	// maxAppendBytes bounds one message, unless its first entry is larger. No window is smaller, since
	// even a busy group has less under way in one round trip.
	maxAppendBytes = windowBytes / 4
)

// countReplicas follows each change in which groups this machine is a member of.
func (c *Core) countReplicas() {
	c.replicas = 0
	for _, r := range c.ticking {
		if r.raft.member() {
			c.replicas++
		}
	}
}

func (c *Core) allowance(full int) int {
	return full * fullAllowances / max(c.replicas, fullAllowances)
}

func (c *Core) windowLimit() int { return max(c.allowance(windowBytes), maxAppendBytes) }

// indexLagBytes takes a new leader under a millisecond to index.
const indexLagBytes = 256 << 10

// indexLag is zero on a single machine, which may be a phone.
func (c *Core) indexLag() int {
	if c.alone() {
		return 0
	}
	return c.allowance(indexLagBytes)
}
