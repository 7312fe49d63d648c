package peers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// stepper is an App that notes its Steps, and the Env that notes what is posted to it.
type stepper struct {
	group.Env
	steps  [][]any
	posted []any
}

func (s *stepper) Step(events []any) time.Time {
	s.steps = append(s.steps, events)
	return time.Now()
}
func (s *stepper) Stop()          {}
func (s *stepper) Post(event any) { s.posted = append(s.posted, event) }

func TestAFrozenNodeTakesNoStepAndNoTimerFires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f freezer
		var cfg node.Config
		f.fit(&cfg)
		inner, fired := new(stepper), make(chan time.Time, 1)
		app := cfg.TapGroup(func(group.Env) group.App { return inner })(inner)

		f.freeze()
		time.AfterFunc(time.Second, func() { cfg.TapTimer(); fired <- time.Now() })
		require.Zero(t, app.Step([]any{"block"}))
		require.Zero(t, app.Step([]any{"invoice"}))
		time.Sleep(time.Minute)
		require.Empty(t, inner.steps)

		f.thaw()
		require.Equal(t, time.Now(), <-fired)
		require.Equal(t, time.Minute, f.wait(nil))
		require.Equal(t, time.Now(), f.lookout.Sight(time.Now()).Awake)
		require.Len(t, inner.posted, 1)
		require.NotZero(t, app.Step(append(inner.posted, "payment")))
		require.Equal(t, [][]any{{"block", "invoice", "payment"}}, inner.steps)
	})
}

func TestOnlyTheHubsEventWakesAPhoneThatWasSuspended(t *testing.T) {
	for _, suspends := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			two := workload.Spread{Median: 2, P99: 2, Max: 2}
			p := &process{plan: workload.Part{
				Workload: &workload.Workload{Duration: time.Hour, Phones: workload.Population{WakeSeconds: two}},
				Peers:    map[int]*workload.Peer{0: {Sessions: []workload.Session{{Span: workload.Span{End: time.Second}, Suspends: suspends}}}},
			}}
			phone := newPeer(p, 0, 0)
			p.pocketed = map[ln.NodeID]*peer{{}: phone}
			p.begun.Store(&record.Clock{Zero: time.Now()})
			wokenAfter := func(d time.Duration) bool {
				time.Sleep(d)
				return phone.look(false).woken
			}

			phone.setDue(&workload.Payment{At: 5 * time.Second, Wake: time.Second}, true)
			require.Equal(t, !suspends, wokenAfter(10*time.Second))
			require.False(t, wokenAfter(time.Minute))

			_, err := p.wake(t.Context(), []ln.NodeID{{}})
			require.NoError(t, err)
			require.False(t, wokenAfter(1999*time.Millisecond))
			require.Equal(t, suspends, wokenAfter(time.Millisecond))
			require.False(t, wokenAfter(wokenFor))
		})
	}
}
