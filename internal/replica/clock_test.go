package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAClockThatIsOutvotedIsWrong(t *testing.T) {
	const far = 2 * time.Hour
	for _, c := range []struct {
		others []time.Duration // by how much each is ahead of this one
		skew   time.Duration
	}{
		{[]time.Duration{0, time.Second}, 0},
		{[]time.Duration{far}, 0},
		{[]time.Duration{0, far}, 0},
		{[]time.Duration{-far, far}, 0},
		{[]time.Duration{0, far, far}, 0},
		{[]time.Duration{far, far}, -far},
		{[]time.Duration{-far, 0, -far, -far}, far},
	} {
		now, h := time.Now(), new(Host)
		var others []reading
		for _, ahead := range c.others {
			others = append(others, reading{now.Round(0).Add(ahead), now})
		}
		h.clock.compare(now, others)
		require.Equal(t, c.skew, h.clock.skew(now), "%v", c.others)
		require.Equal(t, c.skew != 0, h.clock.wrong.Load())
		require.WithinDuration(t, now.Round(0).Add(-c.skew), h.Date(), far/2)
	}
}

func TestReportsThatWaitedOutAFreezeOutvoteNoClock(t *testing.T) {
	const freeze = 45 * time.Second
	for roundTrip, want := range map[time.Duration]time.Duration{freeze: 0, time.Millisecond: freeze} {
		now, h := time.Now(), &Host{cfg: Config{Log: slog.New(slog.DiscardHandler)}}
		old := hearsay{report: report{Date: now.Round(0).Add(-freeze)}, at: now.Add(time.Minute), roundTrip: roundTrip}
		old.Date = old.Date.Add(time.Minute) // so that a busy host cannot age them
		h.gossip.heard = map[int]hearsay{1: old, 2: old}
		h.compareClocks()
		require.Equal(t, want, h.clock.skew(now).Round(time.Second))
	}
}
