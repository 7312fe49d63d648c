package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
)

func TestAHurriedGroupPassesACrowdButStarvesNobody(t *testing.T) {
	var q runQueue
	for range 1000 {
		q.add(&replica{leadership: &leadership{}})
	}
	q.add(&replica{leadership: &leadership{priority: group.Hurried}})
	var hurried []int
	for turn := range 33 {
		r := q.next()
		if r.leadership.priority == group.Normal {
			q.charge(group.Normal, 1)
			continue
		}
		hurried = append(hurried, turn)
		q.charge(group.Hurried, 10)
		q.add(r)
	}
	require.Equal(t, []int{0, 11, 22}, hurried)
}

// Thousands of nodes in one process are all mid-splice, and each begins its pause in its first Step.
func TestAPauseEndsAheadOfTheCrowdThatHasYetToBeginOne(t *testing.T) {
	const crowd, stepsInAPause = 5000, 3
	var q runQueue
	for range crowd {
		q.add(&replica{leadership: &leadership{priority: group.Hurried}})
		q.add(&replica{leadership: &leadership{}})
	}
	began, steps, ended := map[*replica]int{}, map[*replica]int{}, 0
	for turn := 0; !q.empty(); turn++ {
		r := q.next()
		g := r.leadership
		q.charge(g.priority, 1)
		steps[r]++
		switch {
		case g.priority == group.Normal:
		case g.priority == group.Hurried:
			g.priority, began[r] = group.Urgent, turn
			q.add(r)
		case steps[r] <= stepsInAPause:
			q.add(r)
		default:
			require.Less(t, turn-began[r], 10)
			ended++
		}
	}
	require.Equal(t, crowd, ended)
}

func TestAGroupThatIsAlwaysUrgentStarvesNobody(t *testing.T) {
	var q runQueue
	for _, p := range []group.Priority{group.Normal, group.Hurried, group.Urgent} {
		q.add(&replica{leadership: &leadership{priority: p}})
	}
	steps := map[group.Priority]int{}
	for range 800 {
		r := q.next()
		steps[r.leadership.priority]++
		q.charge(r.leadership.priority, 1)
		q.add(r)
	}
	require.Equal(t, map[group.Priority]int{group.Normal: 100, group.Hurried: 100, group.Urgent: 600}, steps)
}
