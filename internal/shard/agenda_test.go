package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		for _, e := range a.take(nil, now) {
			at, booked := want[e]
			require.True(t, booked && !at.After(now))
			delete(want, e)
		}
		for _, at := range want {
			require.True(t, at.After(now) && !at.Before(a.next()) && !a.next().IsZero())
		}
	}
}
