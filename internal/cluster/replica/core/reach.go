package core

// Reach is what the Host knows of another machine as a whole.
type Reach uint8

// The kinds.
const (
	// Doubtful is a machine that gives signs of life, or lately did, and does not answer.
	Doubtful Reach = iota
	// Answering is one that runs its groups, and has lately shown that it hears this one.
	Answering
	// Gone is one that has long given no sign of life, and to which there is no way.
	Gone
)

// SetReach holds until the next call for that machine.
func (c *Core) SetReach(machine int, reach Reach) { c.reach[machine] = reach }
