package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
)

// sleeper has a timer that it set before a sleep, and a stored date that is due much sooner.
type sleeper struct {
	env         group.Env
	timer, date time.Time
	reached     chan struct{}
}

func (*sleeper) Stop() {}

func (s *sleeper) Step([]any) time.Time {
	if !s.date.IsZero() && !s.env.Now().Before(s.date) {
		s.date = time.Time{}
		close(s.reached)
	}
	return group.Sooner(s.timer, s.date)
}

func TestADateDoesNotWaitBehindATimerFromBeforeASleep(t *testing.T) {
	t.Parallel()
	h, err := Open(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer h.Close()
	s := &sleeper{timer: grouptest.Slept(t, time.Now().Add(time.Hour), -2*time.Hour), reached: make(chan struct{})}
	h.Add(GroupID{}, func(env group.Env) group.App {
		s.env, s.date = env, env.Now().Round(0).Add(time.Second)
		return s
	})
	select {
	case <-s.reached:
	case <-time.After(time.Minute):
		require.FailNow(t, "the date has passed")
	}
}
