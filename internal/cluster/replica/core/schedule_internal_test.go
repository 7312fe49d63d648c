package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAHurriedGroupPassesACrowdButStarvesNobody(t *testing.T) {
	var q runQueue
	for range 1000 {
		q.add(&replica{leadership: &leadership{}})
	}
	q.add(&replica{leadership: &leadership{hurried: true}})
	var hurried []int
	for turn := range 33 {
		r := q.next()
		if !r.leadership.hurried {
			q.charge(false, 1)
			continue
		}
		hurried = append(hurried, turn)
		q.charge(true, 10)
		q.add(r)
	}
	require.Equal(t, []int{0, 11, 22}, hurried)
}
