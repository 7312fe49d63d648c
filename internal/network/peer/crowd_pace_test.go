package peer

import (
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/socket"
)

func TestHandshakesSpeedUpOnlyWhileTheShardsKeepUp(t *testing.T) {
	t.Parallel()
	s, now := newSlowStart(1), time.Unix(1e9, 0)
	inASecond := func(linksTake time.Duration) (handshakes int) {
		for end := now.Add(time.Second); now.Before(end); handshakes++ {
			now = now.Add(s.delay(now))
			s.observe(linksTake)
		}
		return handshakes
	}
	require.InDelta(t, leastHandshakeRate+handshakeBurst, inASecond(2*promptAdmission), 2)
	require.Greater(t, inASecond(promptAdmission/2), 2*leastHandshakeRate)
	inASecond(2 * promptAdmission)
	require.Less(t, inASecond(2*promptAdmission), leastHandshakeRate*11/10)
	inASecond(0)
	now = now.Add(time.Minute)
	require.InDelta(t, leastHandshakeRate+handshakeBurst, inASecond(2*promptAdmission), 2, "the next crowd starts slowly too")
}

func TestTheFirstCallersAfterATakeoverDoNotWait(t *testing.T) {
	t.Parallel()
	undelayed := func(after time.Duration) (handshakes int) {
		s, now := newSlowStart(2), time.Unix(1e9, 0)
		for range 4 { // A failed machine's shards come together, and share one burst.
			s.tookOver(now)
		}
		for s.delay(now.Add(after)) == 0 {
			handshakes++
		}
		return handshakes
	}
	require.Equal(t, 2*(takeoverBurst+handshakeBurst), undelayed(time.Second))
	require.Equal(t, 2*handshakeBurst, undelayed(takeoverWindow), "a later crowd is paced as usual")
}

func TestThePeersOfACrowdedMachineSpreadTheirDials(t *testing.T) {
	t.Parallel()
	hub, phone := NewManager(Config{Key: secret(hubKey)}), NewManager(Config{Key: secret(phoneKey)})
	longestDelay := func(linksPerCore int, heirs lnwire.Heirs, signedAgo time.Duration) time.Duration {
		hub.linked.Store(int64(linksPerCore * cores()))
		told, err := lnwire.Decode(lnwire.Encode(nil, hub.withSpread(heirs)))
		require.NoError(t, err)
		s := &session{m: phone, dialled: true, life: liveness{wary: newWariness(0, 0)}}
		s.learnHeirs(told.(*lnwire.Heirs))
		delays := make([]time.Duration, 1000)
		for i := range delays {
			s.life.heard, s.life.wary.lastSigned = time.Now(), time.Now().Add(-signedAgo)
			delays[i] = s.redialDelay()
		}
		slices.Sort(delays)
		return delays[990] // The test may have been held up in a few.
	}
	const about = float64(500 * time.Millisecond)
	require.Zero(t, longestDelay(100, lnwire.Heirs{}, 2*time.Second), "a few peers need no spreading")
	require.InDelta(t, 4*time.Second, longestDelay(2000, lnwire.Heirs{}, 2*time.Second), about)
	require.InDelta(t, LongestSpread, longestDelay(50_000, lnwire.Heirs{}, 2*time.Second), about)
	require.Less(t, longestDelay(2000, lnwire.Heirs{}, 10*time.Millisecond), time.Second, "a busy link")
	require.Zero(t, longestDelay(2000, lnwire.Heirs{CutOff: true}, 2*time.Second), "a handover")
}

func TestACallerThatHasHungUpTakesNoTurn(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only the poller of Linux reports a hang-up")
	}
	hub := start(t, hubKey)
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	require.False(t, abandoned(accepted))

	dialled.Close()
	require.Eventually(t, func() bool { return abandoned(accepted) }, patience, time.Millisecond)
	taken, _ := hub.accept(accepted)
	require.True(t, taken)
	hub.admit(accepted)
	require.Zero(t, hub.admission.slowStart.revised)
}
