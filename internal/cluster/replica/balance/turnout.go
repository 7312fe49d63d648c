package balance

import "slices"

// turnoutRounds is twice what peers need to come back after a fault.
const turnoutRounds = 120 * second

// Turnout remembers how many peers the hub has lately had. The zero value is ready for use.
type Turnout struct {
	rounds [turnoutRounds]int
	next   int
}

// Observe takes a round's conditions, and returns their Awaited.
func (t *Turnout) Observe(conditions []Condition) (awaited int) {
	open := 0
	for _, c := range conditions {
		open += c.Open
	}
	t.rounds[t.next], t.next = open, (t.next+1)%turnoutRounds
	return slices.Max(t.rounds[:]) - open
}
