package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group/grouptest"
)

func TestAnAgendaGivesEachChannelOnceAtItsSoonestTime(t *testing.T) {
	var a agenda
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
	entries, want := make([]entry, 20), map[*entry]time.Time{}
	for range 5000 {
		e, at := &entries[random.IntN(len(entries))], now.Add(time.Duration(random.IntN(200)))
		a.book(e, &e.timer, at)
		if old, booked := want[e]; !booked || at.Before(old) {
			want[e] = at
		}
		require.LessOrEqual(t, len(a.queue), 2*len(entries)+1)
		now = now.Add(time.Duration(random.IntN(2)))
		for _, e := range a.take(now) {
			at, booked := want[e]
			require.True(t, booked && !at.After(now))
			delete(want, e)
		}
		for _, at := range want {
			require.True(t, at.After(now) && !at.Before(a.next()) && !a.next().IsZero())
		}
	}
}

func TestNoChannelsDateWaitsBehindATimerFromBeforeASleep(t *testing.T) {
	var a agenda
	var timed, dated entry
	now := time.Now()
	timer := now.Add(time.Hour)
	a.book(&timed, &timed.timer, timer)
	a.book(&dated, &dated.timer, now.Round(0).Add(2*time.Hour))
	now = grouptest.Slept(t, now, 3*time.Hour)
	require.Contains(t, a.take(now), &dated)

	a.book(&timed, &timed.timer, timer)
	require.Empty(t, a.take(now), "it is not due at every step")
	require.Equal(t, []*entry{&timed}, a.take(now.Add(time.Minute)), "its timer may hide a date of its own")
}
