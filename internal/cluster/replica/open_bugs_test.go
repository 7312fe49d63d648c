package replica

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/lab/openbugs"
)

// This machine's clock is two hours ahead, and one of the other two has been down since before both started.
func TestOpenBugAWrongClockIsNotNoticedWithOneMachineDown(t *testing.T) {
	now, h := time.Now(), new(Host)
	sound := now.Round(0).Add(-2 * time.Hour)
	h.clock.compare(now, []reading{{date: sound, at: now}})
	openbugs.Expect(t, "field-8", h.Date().Sub(sound) < time.Hour, "invoices are dated by the sound clock")
}
