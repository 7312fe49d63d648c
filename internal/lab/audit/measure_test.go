package audit

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// These tests pin down the definitions on records made by hand. Package bench has the tests that
// doctor the record of a real run.

func sec(s float64) time.Duration {
	return time.Duration(s * float64(time.Second)).Round(time.Millisecond)
}

func during(start, end float64) span { return span{Start: sec(start), End: sec(end)} }

// scene is four channels, one for each peer, online from the start. Hub machine n%2 has channel n.
type scene struct {
	plan workload.Schedule
	run  record.Run
}

func newScene() *scene {
	s := &scene{}
	s.plan.Workload = &workload.Workload{Duration: sec(100), Limits: workload.Limits{
		P99: sec(1), SlowP99: sec(6), Pause: sec(2), Converge: sec(60), SettledShare: 0.999, HitP99: workload.Forever,
	}}
	s.run.Rig.HubCores, s.run.Drained = 2, sec(160)
	for n := range 4 {
		s.plan.Peers = append(s.plan.Peers, workload.Peer{Channels: []int{n}})
		s.plan.Channels = append(s.plan.Channels, workload.Channel{Peer: n})
		s.run.Channels = append(s.run.Channels, record.Channel{ID: id(n)})
		s.state(n, record.AtPeer, -1, true)
		s.state(n, n%2, -1, true)
	}
	return s
}

func id(channel int) ln.ChannelID { return ln.ChannelID{byte(channel + 1)} }

func (s *scene) state(channel, machine int, at float64, online bool, candidates ...op.Candidate) {
	s.run.States = append(s.run.States, record.State{
		Channel: id(channel), Machine: machine, At: sec(at), Status: op.ChannelOpen, Online: online, Synced: online, Candidates: candidates,
	})
}

func (s *scene) pause(channel int, hub bool, start, end float64) {
	s.run.Pauses = append(s.run.Pauses, record.Pause{Channel: id(channel), Hub: hub, Span: during(start, end)})
}

// pay adds a payment from channel 0 to channel 1 that succeeds at end, after the given refusals.
func (s *scene) pay(at, end float64, refusals ...span) {
	n := s.plan.Count
	s.plan.Count++
	s.run.Scheduled = append(s.run.Scheduled, workload.Payment{Number: n, At: sec(at), Amount: 1000, From: 0, To: 1})
	sent := record.Sent{Number: n, Preimage: record.Preimage(0, n), Stored: op.PaymentSucceeded}
	last := during(at, end)
	for _, r := range refusals {
		sent.Attempts, last.Start = append(sent.Attempts, record.Call{Span: r, Code: op.Paused}), r.End
	}
	sent.Attempts = append(sent.Attempts, record.Call{Span: last})
	s.run.Sent = append(s.run.Sent, sent)
	s.run.Received = append(s.run.Received, record.Received{Number: n, Stored: op.InvoicePaid, Amount: 1_000_000})
}

func (s *scene) judge() (*Result, string) {
	r := Judge(&s.plan, &s.run, slices.Values([]record.Page{s.run.Page}))
	return r, strings.Join(r.Failures, "\n")
}

func TestClassesAndTheirClocks(t *testing.T) {
	s := newScene()
	s.pay(1, 1.1)
	// The payee sleeps from 10, starts to connect at 14, and is back at 14.5.
	s.run.Sleeps = []record.Sleep{{Peer: 1, Span: during(10, 14)}}
	s.state(1, record.AtPeer, 10, false)
	s.state(1, record.AtPeer, 14.5, true)
	s.pay(12, 15, during(12, 12.1))
	s.pay(14.6, 14.7)
	// Only a refusal makes a payment paused.
	s.pause(1, true, 20, 21)
	s.pay(20.5, 21.3, during(20.5, 20.6))
	s.pay(20.9, 21)
	s.plan.Waves = []workload.Wave{{Splice: workload.Splice{At: sec(30)}}}
	s.run.Splices = []record.Splice{{Channel: 0, Changes: []record.SpliceChange{{At: sec(40), Status: op.SpliceLocked}}}}
	s.pay(39, 39.3)
	s.pay(40.1, 40.2)
	s.plan.Backlogs = []workload.Backlog{{At: sec(45), Channels: []int32{1, 2}}}
	s.pay(54, 54.4)
	s.run.Episodes = []record.Episode{{Peer: 0, Span: during(60, 70)}, {Peer: 2, Span: during(0, 99)}}
	s.pay(59, 61)
	s.pay(79.9, 81.9)
	s.pay(80.1, 80.2)

	r, _ := s.judge()
	require.Equal(t, map[Class]int{Clear: 5, Waking: 1, Paused: 1, Splicing: 1, Backlog: 1, Disturbed: 2}, r.ClassPayments)
	for class, want := range map[Class]float64{Clear: 0.1, Waking: 1, Paused: 0.8, Splicing: 0.3, Backlog: 0.4, Disturbed: 2} {
		require.Equal(t, Millis(sec(want)), r.P99[class], class)
	}
	require.Equal(t, 2, r.Retries)
	require.Equal(t, map[op.Code]int{op.Paused: 2}, r.Refusals)
}

func TestLatencyIsJudgedFromTwoHundredPayments(t *testing.T) {
	for payments, want := range map[int]bool{199: false, 200: true, 299: true, 300: false} {
		s := newScene()
		for range payments - 3 {
			s.pay(1, 1.5)
		}
		for range 3 {
			s.pay(1, 2.001)
		}
		_, failures := s.judge()
		require.Equal(t, want, strings.Contains(failures, "p99 latency of clear payments is 1001 ms"), payments)
	}
}

func TestLatePaymentHasInfiniteLatency(t *testing.T) {
	s := newScene()
	s.pay(1, 35)
	s.pay(2, 35)
	s.run.Scheduled[0].Hold = sec(5)
	r, failures := s.judge()
	require.Contains(t, failures, "Only 1 of 2 undisturbed payments succeeded")
	require.Equal(t, 0.01, r.PaymentsPerS)
	text, err := json.Marshal(r)
	require.NoError(t, err)
	require.Contains(t, string(text), `"p50_ms":{"clear":29000},"p99_ms":{"clear":null}`)
}

func TestResultSaysWhenPaymentsWereLateAndWhyTheyGaveUp(t *testing.T) {
	s := newScene()
	s.pay(1, 2)
	s.pay(2, 3.001)
	for n, reason := range []string{"channel 16x1x2 went offline", "channel 16x3x4 went offline"} {
		s.pay(2.5, 3)
		sent := &s.run.Sent[2+n]
		sent.Attempts[0].Code, sent.Reason, sent.Stored = op.PeerOffline, reason, op.PaymentFailed
	}
	r, _ := s.judge()
	require.Equal(t, map[string]int{"channel N went offline": 2}, r.GaveUp)
	require.Equal(t, []int{0, 3, 0}, []int{r.Timeline[1].Late, r.Timeline[2].Late, r.Timeline[3].Late})
}

func TestPausesJoinAndOnlyTheirOwnPeerExcusesThem(t *testing.T) {
	s := newScene()
	s.pause(0, true, 10, 11.5)
	s.pause(0, true, 12, 13.5)
	s.pause(0, false, 10.1, 11.9)
	s.pause(1, false, 20, 25)
	s.run.Episodes = []record.Episode{{Peer: 1, Span: during(5, 21)}}
	r, failures := s.judge()
	require.Equal(t, Millis(sec(1.8)), r.MaxPause)
	require.NotContains(t, failures, "paused for")

	s.pause(2, true, 10, 11)
	s.pause(2, true, 11.499, 12.1)
	_, failures = s.judge()
	require.Contains(t, failures, "Channel 2 paused for 2100 ms")
}

func TestConvergenceAfterAFault(t *testing.T) {
	unsigned := op.Candidate{Funding: wire.OutPoint{Index: 1}}
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Sigkill, Machine: 0, Span: during(10, 20)}}
	s.state(0, 1, 12, true)
	// Channel 2 is back at 13, but its open negotiation is only dropped at 17.
	s.state(2, record.AtPeer, 9, true, unsigned)
	s.state(2, 1, 13, true, unsigned)
	s.state(2, record.AtPeer, 16, true)
	s.state(2, 1, 17, true)
	s.pay(26.9, 27.5)
	s.pay(27.1, 27.2)
	r, _ := s.judge()
	require.Equal(t, 7.0, r.MaxConverge)
	require.Equal(t, map[Class]int{Disturbed: 1, Clear: 1}, r.ClassPayments)

	// Nothing is heard of channels 1 and 3 after their machine dies.
	s.run.Faults[0].Machine = 1
	_, failures := s.judge()
	require.Contains(t, failures, "Channel 1 took 150.0 s to converge")
}

func TestUsageCoversTheMeasuredIntervalOnly(t *testing.T) {
	s := newScene()
	s.plan.Warmup = sec(9.5)
	for second := range 120 {
		s.run.Usage = append(s.run.Usage, record.Usage{CPU: time.Duration(second) * time.Millisecond, DiskBytes: int64(second) * 100})
		s.run.Usage[second].Counters = record.Counters{}.Plus(int64(second), record.Counters{Logged: 300, Allocations: 10, Allocated: 1000})
	}
	s.pay(5, 5.1)
	s.pay(50, 50.1)
	s.run.Connections = []span{during(0, 0), during(0, 5), during(1, 9), during(5, 6)}
	r, _ := s.judge()
	require.InDelta(t, 90_500, r.HubCPUPerPayment, 0.01)
	require.InDelta(t, 9050, r.HubBytesPerPayment, 0.01)
	require.InDelta(t, 3*9050, r.HubRecordBytes*float64(max(1, r.Replicas)), 0.01)
	require.InDelta(t, 905, r.HubAllocations, 0.01)
	require.InDelta(t, 90500, r.HubAllocatedBytes, 0.01)
	require.Equal(t, Second{T: 50, Payments: 1, Offered: 1, P50Added: Millis(sec(0.1)), P99Added: Millis(sec(0.1)), P99Admitted: Millis(sec(0.1)), HubCPU: 1000, HubDiskBytes: 100}, r.Timeline[50])
	require.Equal(t, 2, r.Connections)
}

func TestConvergenceCountsFromTheRestartOfTheWholeHub(t *testing.T) {
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Kill, Machine: record.Every, Span: during(10, 30)}}
	// A peer that returns to a hub without power is not held to its own return.
	s.run.Episodes = []record.Episode{{Peer: 2, Span: during(5, 15)}}
	for n := range 4 {
		s.state(n, 0, 31+float64(n), true)
	}
	s.pay(43.9, 44)
	s.pay(44.1, 44.2)
	r, _ := s.judge()
	require.Equal(t, 4.0, r.MaxConverge)
	require.Equal(t, map[Class]int{Disturbed: 1, Clear: 1}, r.ClassPayments)
}

func TestStallHasNotConvergedWhileAcknowledgementsAreOwed(t *testing.T) {
	s := newScene()
	s.run.Episodes = []record.Episode{{Peer: 0, Span: during(10, 20)}}
	s.run.Debts = []record.Debt{{Channel: id(0), Span: during(20, 23)}}
	r, _ := s.judge()
	require.Equal(t, 3.0, r.MaxConverge)

	s.run.Debts[0].End = workload.Forever
	_, failures := s.judge()
	require.Contains(t, failures, "Channel 0 took 140.0 s to converge")
}

func TestConvergenceAfterAFreeze(t *testing.T) {
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Pause, Machine: 0, Span: during(10, 12)}}
	r, _ := s.judge()
	require.Equal(t, 2.0, r.MaxConverge, "nobody noticed, so the channels work again at the thaw")

	// Channel 0 moves to machine 1, and the thawed machine then reports what it had stored before.
	s.state(0, record.AtPeer, 11, false)
	s.state(0, 1, 11.5, true)
	s.run.States[len(s.run.States)-1].LocalNumber = 1
	s.state(0, 0, 12.1, true)
	s.state(0, record.AtPeer, 15, true)
	r, failures := s.judge()
	require.Equal(t, 5.0, r.MaxConverge)
	require.NotContains(t, failures, "went back")
}

func TestConvergenceCountsTheLinksThatAnotherMachineLost(t *testing.T) {
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Pause, Machine: 0, Span: during(10, 12)}}
	// Machine 1 steps down, and says nothing of it.
	s.state(1, record.AtPeer, 11, false)
	s.state(1, record.AtPeer, 57, true)
	s.pay(30, 30.1)
	r, failures := s.judge()
	require.Equal(t, 47.0, r.MaxConverge)
	require.Equal(t, 47.0, r.Outages[0].Converge)
	require.Equal(t, map[Class]int{Clear: 1}, r.ClassPayments, "a lost link excuses no payment")
	require.NotContains(t, failures, "to converge")

	// Each is out for under a minute, but the hub is not whole for longer.
	s.state(3, record.AtPeer, 50, false)
	s.state(3, record.AtPeer, 80, true)
	_, failures = s.judge()
	require.Contains(t, failures, "Channel 3 took 70.0 s to converge")
}

func TestALinkThatIsLostWithNoFaultHasItsOwnClock(t *testing.T) {
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Pause, Machine: 0, Span: during(10, 12)}}
	s.state(1, record.AtPeer, 20, false)
	s.state(1, record.AtPeer, 90, true)
	r, failures := s.judge()
	require.Equal(t, 2.0, r.Outages[0].Converge)
	require.Contains(t, failures, "Channel 1 took 70.0 s to converge")

	s.run.Sleeps = []record.Sleep{{Peer: 1, Span: during(19.9, 89)}}
	r, _ = s.judge()
	require.Equal(t, 2.0, r.MaxConverge, "the phone was asleep")
}

func TestOutageReportsThePaymentsThatItSpared(t *testing.T) {
	for machine, want := range map[int][2]float64{1: {0, 0}, 2: {0.1, 0.3}} {
		s := newScene()
		s.run.Faults = []record.Fault{{Kind: workload.Kill, Machine: machine, Span: during(20, 30)}}
		s.pay(10, 12)
		s.pay(18, 18.1)
		s.pay(22, 22.3)
		r, _ := s.judge()
		require.Equal(t, Millis(sec(want[0])), r.Outages[0].SparedBefore)
		require.Equal(t, Millis(sec(want[1])), r.Outages[0].SparedAfter)
	}
}

func TestOutageReportsThePaymentsThatItHit(t *testing.T) {
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Kill, Machine: 1, Span: during(20, 30)}}
	s.pay(19.5, 25)
	s.pay(20.5, 22.5)
	s.pay(21.5, 26)
	r, _ := s.judge()
	require.Equal(t, Millis(sec(2)), r.Outages[0].HitP50)
	require.Equal(t, Millis(sec(2)), r.Outages[0].HitP99)
}

func TestSuspensionsAndTheirClocks(t *testing.T) {
	abrupt := func(peer int, start, end float64) record.Sleep {
		return record.Sleep{Peer: peer, Span: during(start, end), Suspended: true, Abrupt: true}
	}
	for name, c := range map[string]struct {
		sleeps       []record.Sleep
		end, latency float64
		class        Class
	}{
		"caught at the payee":        {[]record.Sleep{abrupt(1, 11, 61)}, 89, 79, Disturbed},
		"caught, and then too slow":  {[]record.Sleep{abrupt(0, 11, 61)}, 91, -1, Disturbed},
		"both ends, counted once":    {[]record.Sleep{abrupt(0, 11, 51), abrupt(1, 21, 61)}, 91, -1, Disturbed},
		"later, so waking":           {[]record.Sleep{abrupt(1, 9, 14)}, 15, 1, Waking},
		"later, and never woken":     {[]record.Sleep{abrupt(1, 9, 50)}, 51, -1, Waking},
		"already out of time":        {[]record.Sleep{abrupt(0, 41, 50)}, 51, -1, Clear},
		"an idle phone excuses none": {[]record.Sleep{{Peer: 1, Span: during(11, 61), Suspended: true}}, 62, -1, Clear},
	} {
		s := newScene()
		s.run.Sleeps = c.sleeps
		s.pay(10, c.end)
		r, _ := s.judge()
		want := sec(c.latency)
		if c.latency < 0 {
			want = workload.Forever
		}
		require.Equal(t, map[Class]Millis{c.class: Millis(want)}, r.P99, name)
	}
}

func TestASuspensionExcusesOnlyItsOwnPause(t *testing.T) {
	s := newScene()
	s.run.Sleeps = []record.Sleep{{Peer: 1, Span: during(11, 30), Suspended: true}, {Peer: 2, Span: during(11, 30)}}
	s.pause(1, false, 10, 30)
	s.pause(2, true, 10, 13)
	r, failures := s.judge()
	require.Equal(t, Millis(sec(3)), r.MaxPause)
	require.Contains(t, failures, "Channel 2 paused")
}

func TestAMachineThatGoesBadExcusesTenSecondsAtMost(t *testing.T) {
	for kind, disturbed := range map[workload.FaultKind]int{workload.HungDisk: 1, workload.SlowCPU: 1, workload.SlowLink: 1, workload.ChainUnsynced: 0} {
		s := newScene()
		s.run.Faults = []record.Fault{{Kind: kind, Machine: 1, Span: during(10, 60)}}
		s.pay(19.9, 21)
		s.pay(20.1, 21)
		r, _ := s.judge()
		require.Equal(t, []int{disturbed, 2 - disturbed}, []int{r.ClassPayments[Disturbed], r.ClassPayments[Clear]}, kind)
	}
}

func TestPaymentsThatAnOutageHitAreHeldToTheirLimit(t *testing.T) {
	s := newScene()
	s.run.Faults = []record.Fault{{Kind: workload.Pause, Machine: 1, Span: during(10, 20)}}
	for range leastJudged {
		s.pay(10.5, 13)
	}
	_, failures := s.judge()
	require.NotContains(t, failures, " hit ")
	s.plan.Limits.HitP99 = sec(2)
	_, failures = s.judge()
	require.Contains(t, failures, "the pause at 10.0 s hit is 2")
}
