package core

import "harborlane.example/spliced/internal/cluster/replica/core/rejoin"

// Reach is what the Host knows of another machine as a whole.
type Reach = rejoin.Reach

// As in package rejoin.
const (
	Doubtful  = rejoin.Doubtful
	Answering = rejoin.Answering
	Gone      = rejoin.Gone
)

// SetReach holds until the next call for that machine.
func (c *Core) SetReach(machine int, reach Reach) { c.reach[machine] = reach }
