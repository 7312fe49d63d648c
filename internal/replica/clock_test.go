package replica

import (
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
