package peer

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func leadsHere(ln.NodeID) (bool, string) { return true, "" }

func TestACrowdThatConnectedTogetherDoesNotPingTogether(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const crowd, seconds = 6000, 120
		m := NewManager(Config{Key: secret(phoneKey), Locate: leadsHere})
		began, limit := time.Now(), m.cfg.Limits.Idle/2
		pings, total := make([]int, seconds), 0
		for range crowd {
			s := &session{m: m, dialled: true, reason: errClosedHere, life: liveness{wary: newWariness(0, 0)}} // which sends nothing
			s.watch()
			s.life.timer.Stop()
			for due := s.pingDue(); due.Sub(began) < seconds*time.Second; due = s.pingDue() {
				require.LessOrEqual(t, due.Sub(s.life.heard), limit)
				pings[due.Sub(began)/time.Second]++
				total++
				s.ping(due)
				s.life.sent = due
				s.life.hear(due)
			}
		}
		even := crowd / int(limit/time.Second)
		require.Less(t, slices.Max(pings), 3*even)
		require.Less(t, total, even*seconds*11/10)
	})
}

// dialsInTwoMinutes has an idle phone dial a hub of two machines, each of which takes so long to turn it away.
func dialsInTwoMinutes(t *testing.T, answer time.Duration) (m *Manager, dials, dialling *atomic.Int32) {
	dials, dialling = new(atomic.Int32), new(atomic.Int32)
	m = NewManager(Config{Key: secret(phoneKey), Locate: leadsHere, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		dials.Add(1)
		dialling.Add(1)
		defer dialling.Add(-1)
		sleep(answer, ctx.Done(), nil)
		return nil, syscall.ECONNRESET
	}})
	t.Cleanup(m.Close)
	addrs := []string{"a.invalid:1"}
	m.parted = &keeper{peer: id(hubKey), addrs: addrs, heirs: []string{"b.invalid:1"}}
	m.Keep(id(hubKey), addrs)
	time.Sleep(2 * time.Minute)
	return m, dials, dialling
}

func TestAPhoneGivesWayAtAHubThatIsSlowToTurnItAway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m, dials, dialling := dialsInTwoMinutes(t, 2*time.Second)
		require.LessOrEqual(t, dials.Load(), int32(30), "with no waits of its own it would make 44 or more")
		for _, news := range []func(){
			func() { m.Keep(id(hubKey), []string{"a.invalid:1"}) },
			func() { m.Expect(ln.Hash{1}, true) },
		} {
			for _, awaited := range []int32{1, 0} {
				for synctest.Wait(); dialling.Load() != awaited; synctest.Wait() {
					time.Sleep(10 * time.Millisecond)
				}
			}
			before := dials.Load()
			news()
			time.Sleep(lastRetry / 2)
			require.Greater(t, dials.Load(), before, "someone is waiting")
		}
	})
}

func TestAPhoneKeepsDiallingAHubThatRefusesAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, dials, _ := dialsInTwoMinutes(t, 0)
		require.Greater(t, dials.Load(), int32(90))
	})
}
