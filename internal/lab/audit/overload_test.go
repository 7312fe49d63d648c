package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/op"
)

func TestAnOverloadedRunReportsWhatWasAdmittedAndItsLeanestSeconds(t *testing.T) {
	s := newScene()
	s.plan.Warmup, s.plan.Duration = sec(10), sec(30)
	for end := 10.5; end < 30; end++ {
		if end < 18 || end > 21 {
			s.pay(end-0.2, end)
		}
	}
	s.pay(10, 25.5, during(10, 25))
	s.run.Sent[s.plan.Count-1].Attempts[0].Code = op.Busy
	r, _ := s.judge()
	require.InDelta(t, 2.0/5, r.LeastPerS, 1e-9, "three seconds in a row had none")
	require.InEpsilon(t, float64(sec(0.5)), float64(r.P99Admitted), 0.02, "a retry is timed from its own start")
}
