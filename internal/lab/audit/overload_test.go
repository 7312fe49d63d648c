package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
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

func TestASurgeInTheWarmUpIsReported(t *testing.T) {
	s := newScene()
	s.plan.Warmup, s.plan.Duration = sec(40), sec(50)
	s.plan.Flows = []workload.Flow{{Rate: workload.Curve{
		{Seconds: 9, Value: 1}, {Seconds: 10, Value: 4}, {Seconds: 20, Value: 4}, {Seconds: 21, Value: 1},
	}}}
	for at := 0.5; at < 50; at++ {
		s.pay(at, at+0.2)
		if at > 10 && at < 23 {
			s.pay(at, at+8.4, during(at, at+8))
			s.run.Sent[s.plan.Count-1].Attempts[0].Code = op.Busy
		}
	}
	r, _ := s.judge()
	require.Equal(t, Surge{
		Start: 10, End: 20, Offered: 2, Goodput: 1.2, Least: 1, P99Admitted: Millis(sec(0.4)), Backlog: Millis(sec(7.9)), Recovery: Millis(sec(3)),
		Outcomes: Outcomes{Payments: 20, Over1s: 10, Over5s: 10, Slowest: Millis(sec(8.4))},
	}, r.Surge)
	require.Equal(t, Second{T: 12, Offered: 2, Payments: 1, Refused: 1, Slow: 1, Late: 1, P50Added: Millis(sec(0.2)), P99Added: Millis(sec(8.4)), P99Admitted: Millis(sec(0.2))}, r.Timeline[12])
}

func TestASurgeIsJudgedByItsGoodputAndItsAdmittedAttempts(t *testing.T) {
	judge := func(goodput, p99, lostAt float64) string {
		s := newScene()
		s.plan.Warmup, s.plan.Duration, s.plan.Scale, s.plan.Load = sec(60), sec(70), 0.5, 4
		s.plan.Limits.SurgeGoodput, s.plan.Limits.SurgeP99 = goodput, sec(p99)
		s.plan.Flows = []workload.Flow{{Rate: workload.Curve{
			{Seconds: 9, Value: 1}, {Seconds: 10, Value: 4}, {Seconds: 20, Value: 4}, {Seconds: 21, Value: 1},
		}}}
		for at := 0.5; at < 70; at++ {
			s.pay(at, at+0.2)
			if at == lostAt {
				s.pay(at, at+31.1, during(at, at+31)) // Too late to have succeeded.
				s.run.Sent[s.plan.Count-1].Attempts[0].Code = op.Busy
			}
		}
		_, failures := s.judge()
		return failures
	}
	require.NotRegexp(t, "surge|undisturbed", judge(0.5, 0.3, 10.5)+judge(0.5, 0.3, 49.5))
	require.Contains(t, judge(0.6, 0.3, 10.5), "leanest 5 s of the surge")
	require.Contains(t, judge(0.5, 0.1, 10.5), "admitted attempts")
	require.Contains(t, judge(0.5, 0.3, 9.5), "undisturbed", "one before the surge must succeed")
	require.Contains(t, judge(0.5, 0.3, 50.5), "undisturbed", "as must one over 30 s after it")
	require.Contains(t, judge(0, 0.3, 10.5), "undisturbed", "and all, with no limit on goodput")
}

func TestPaymentsInAFaultWindowAndAtTheReturnAreReported(t *testing.T) {
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Kill, Machine: 0, Span: during(10, 40)}}
	s.state(0, 1, 12, true)
	s.state(2, 1, 12, true)
	s.run.Sleeps = []record.Sleep{{Peer: 1, Span: during(15, 25)}}
	s.pay(5, 5.1)
	s.pay(9.9, 12.5)
	s.pay(11.5, 45) // Too late to have succeeded.
	s.pay(16, 25.2) // It waits for the phone.
	s.pay(30, 30.1)
	s.pay(41, 47)
	r, _ := s.judge()
	o := r.Outages[0]
	require.Equal(t, Outcomes{Payments: 3, Failed: 1, Over1s: 1, Slowest: Millis(sec(2.6))}, o.Window)
	require.Equal(t, Outcomes{Payments: 2, Failed: 1, Over1s: 1, Over5s: 1, Slowest: Millis(sec(6))}, o.Return)
	require.Equal(t, Outcomes{Payments: 6, Failed: 1, Over1s: 2, Over5s: 1, Slowest: Millis(sec(6))}, r.Outcomes)
	require.Equal(t, Millis(workload.Forever), r.P99Unexcused, "the fault's window does not hide the failure")
	require.Equal(t, Millis(sec(2)), o.Recovery)
}
