package fair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheGreediestGivesWayAndThenTheOldest(t *testing.T) {
	var p Places[string, int]
	for v, holder := range []string{"a", "b", "b", "c", "c", "c", "c", "d"} {
		p.Put(holder, v)
	}
	p.Put("c", 3) // which makes it the newest
	p.Put("e", 7)
	p.Remove(2)
	p.Remove(2)
	var evicted []int
	for p.Len() > 0 {
		evicted = append(evicted, p.Evict())
	}
	require.Equal(t, []int{4, 5, 0, 1, 6, 3, 7}, evicted)
	require.Empty(t, p.byHolder)
}

func TestRatesForgetOnlyThoseWhoOweNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := Rates[int]{Limit: 1, Burst: 3}
		allowed := 0
		for caller := range 100_000 {
			require.True(t, r.Allow(caller))
			if r.Allow(-1) {
				allowed++
			}
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, 103, allowed, 1)
		require.Less(t, len(r.buckets), 3000)
	})
}
