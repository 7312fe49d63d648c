package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/record"
)

func TestASlowPeriodNamesWhatItsPaymentsHadInCommon(t *testing.T) {
	s := newScene()
	stalled := record.Usage{Counters: record.Counters{StallTime: int64(sec(0.7))}}
	s.run.Machines = []record.HostUsage{{}, {4: stalled, 5: stalled, 6: stalled}}
	s.pay(3.5, 3.6)
	s.pay(5.1, 8)
	s.pay(6.2, 8)
	s.run.Scheduled[2].From = 3
	s.pay(7.5, 7.6)
	s.pay(20, 22)
	r, _ := s.judge()
	require.Len(t, r.SlowPeriods, 2)
	first := r.SlowPeriods[0]
	require.Equal(t, [2]int{5, 7}, [2]int{first.Start, first.End})
	require.Equal(t, Suspect{Number: 1, Slow: 2}, first.Machine)
	require.Equal(t, Suspect{Number: 1, Slow: 2}, first.Peer)
	require.Equal(t, Host{Slow: 1}, first.Machines[0].Host)
	require.Equal(t, Host{Slow: 2, Stalls: Millis(sec(1.4))}, first.Machines[1].Host)
}

func TestStalledPeersAreNamedAndExcuseNothing(t *testing.T) {
	for stall, named := range map[float64]bool{0.2: false, 1.5: true} {
		s := newScene()
		s.run.PeerHosts = []record.HostUsage{{6: {Counters: record.Counters{StallTime: int64(sec(stall))}}}}
		for range leastJudged {
			s.pay(5.5, 7)
		}
		r, failures := s.judge()
		require.Equal(t, named, r.PeersStalled)
		require.Equal(t, Millis(sec(stall)), r.SlowPeriods[0].Peers.Stalls)
		require.Contains(t, failures, "The p99 latency of clear payments")
	}
}
