package peer

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/openbugs"
)

// letIn plays a crowd that sends a SYN a second each, through a card that carries so many packets a second. A handshake
// takes 40, and is wasted if a quarter of the packets are being lost. It returns when all are in, and the throttle a minute later.
func letIn(crowd, card float64, throttled bool) (time.Duration, *throttle) {
	t, began := newThrottle(), time.Now()
	waiting, inLine, took := crowd, 0.0, time.Duration(0)
	const step = float64(throttleEvery) / float64(time.Second)
	for age := time.Duration(0); age < 10*time.Minute && (took == 0 || age < took+time.Minute); age += throttleEvery {
		calls := (waiting - inLine) * step * t.share
		begun := min(inLine+calls, min(float64(t.ceiling.Limit()), 2000)*step)
		inLine += calls - begun
		loss := 1 - card*step/max((waiting-inLine)*step+40*begun, card*step)
		if loss < 0.25 {
			waiting -= begun
		}
		if waiting < 1 && took == 0 {
			took = age
		}
		t.calls.Add(int64(calls))
		t.handshakes.Add(int64(begun))
		t.revise(began.Add(age), throttleEvery, int(inLine), throttled && loss > 0.06)
	}
	return took, t
}

func TestACrowdGetsInThroughANetworkThatItsCallsWouldKeepFull(t *testing.T) {
	for _, card := range []float64{12_000, 20_000, 40_000} {
		took, _ := letIn(6000, card, false)
		require.Zero(t, took, "without the throttle it never does")
		took, after := letIn(6000, card, true)
		require.Positive(t, took)
		require.Less(t, took, 45*time.Second)
		require.False(t, after.active())
		require.EqualValues(t, 1, after.share)
	}
}

func TestANetworkWithRoomIsNeverThrottled(t *testing.T) {
	took, after := letIn(6000, 200_000, true)
	require.Positive(t, took)
	require.Nil(t, after.thinned.Load())
}

func TestAFewCallersAreNotKeptOutOfAFullNetwork(t *testing.T) {
	door, now := newThrottle(), time.Now()
	for range 100 {
		now = now.Add(throttleEvery)
		door.calls.Add(10)
		door.handshakes.Add(10)
		door.revise(now, throttleEvery, 0, true)
	}
	require.True(t, door.active())
	require.Nil(t, door.thinned.Load())
}

func TestTheUsualCallersOfALargeHubAreNotKeptOutOfAFullNetwork(t *testing.T) {
	door, now := newThrottle(), time.Now()
	for age := time.Duration(0); age < 3*time.Minute; age += throttleEvery {
		full, calls := age > 2*time.Minute, int64(100)
		if full {
			calls = 150 // Another machine has died.
		}
		door.calls.Add(calls)
		door.handshakes.Add(calls)
		door.revise(now.Add(age), throttleEvery, 0, full)
	}
	require.True(t, door.active())
	require.Nil(t, door.thinned.Load())
}

func TestAFullNetworkHasTheDoorIgnoreACrowdAndThenOpenAgain(t *testing.T) {
	var full atomic.Bool
	full.Store(true)
	hub := start(t, hubKey, func(c *Config) { c.Congested = full.Load })
	require.Eventually(t, func() bool {
		hub.throttle.calls.Add(10_000) // as if a crowd were calling
		c, err := net.DialTimeout("tcp", hub.addr, 50*time.Millisecond)
		if err == nil {
			c.Close()
		}
		return os.IsTimeout(err) && hub.KeptOut(time.Hour)
	}, time.Minute, 10*time.Millisecond)
	require.True(t, hub.Congested())

	full.Store(false)
	require.Eventually(t, func() bool { return !hub.KeptOut(5 * throttleEvery) }, time.Minute, 10*time.Millisecond)
	hub.visit(2)
	next[Up](hub)
}

func TestNobodyIsTakenForStrandedWhileTheNetworkIsFull(t *testing.T) {
	front, _ := cluster(t, limited(Limits{Stranded: time.Nanosecond}))
	front.throttle.ceiling.SetLimit(rate.Limit(leastCeiling))
	for range 2 * strandedTries {
		c := front.shake(2)
		c.say(initFor(&Config{Chain: testChain}))
		hear[*lnwire.Redirect](c)
	}
}

func TestOpenBugACrowdIsInWithinAMinuteThoughItsSYNsTakeMostOfTheNetwork(t *testing.T) {
	took, _ := letIn(6000, 9200, true)
	openbugs.Expect(t, "brink-1", took > 0 && took < time.Minute, "a crowd is in within a minute", took)
}
