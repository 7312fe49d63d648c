package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The line is never empty, since those who are put out call again.
func TestHandshakesFinishWhenAllTakeLongerThanTheirGrace(t *testing.T) {
	const places, limit, tick = 64, 10 * time.Second, 10 * time.Millisecond
	for _, takes := range []time.Duration{3 * time.Second, 9 * time.Second} {
		h, began := newHandshakes(Limits{Handshakes: places, Handshake: limit}), time.Unix(1e9, 0)
		finished := 0
		for now := began; now.Sub(began) < 6*limit; now = now.Add(tick) {
			for h.pending.Len() > 0 {
				oldest := h.pending.Front().Value.(*handshake)
				if now.Sub(oldest.began) < takes {
					break
				}
				h.remove(oldest)
				finished++
			}
			for placed := true; placed; {
				c := &caller{ip: "127.0.0.1"}
				placed, _ = h.try(&handshake{socket: c, source: sourceOf(c)}, now)
			}
		}
		require.GreaterOrEqual(t, finished, 5*places/4, "handshakes of %v", takes)
	}
}
