package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestALinkIsSlowOnlyAfterSeveralSlowAnswersAndUntilAQuickerOne(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	standard := hub.visit(phoneKey)
	link := next[Up](hub).Link.(*session)
	link.mu.Lock()
	link.trips = stopwatch{} // as after a slow handshake
	link.mu.Unlock()
	// Each answer is as late as given, without the wait.
	answer := func(late time.Duration) {
		ping := hear[*lnwire.Ping](standard)
		link.mu.Lock()
		link.trips.since = link.trips.since.Add(-late)
		link.mu.Unlock()
		standard.say(&lnwire.Pong{}, &lnwire.Pong{Ignored: make([]byte, ping.PongBytes)}, &lnwire.Stfu{})
		next[Received](hub).Done()
	}
	for range leastSamples {
		require.Zero(t, link.RoundTrip())
		answer(time.Hour)
	}
	require.GreaterOrEqual(t, link.RoundTrip(), time.Hour)
	answer(0)
	require.Less(t, link.RoundTrip(), time.Hour)
}

func TestASlowLinkIsTimedAgainUnasked(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	standard := hub.visit(phoneKey)
	link := next[Up](hub).Link.(*session)
	link.mu.Lock()
	link.trips = stopwatch{least: time.Hour, samples: leastSamples - 1, since: time.Now().Add(-time.Hour)}
	link.mu.Unlock()
	standard.say(&lnwire.Pong{Ignored: make([]byte, timedPong)})
	ping := hear[*lnwire.Ping](standard)
	standard.say(&lnwire.Pong{Ignored: make([]byte, ping.PongBytes)}, &lnwire.Stfu{})
	next[Received](hub).Done()
	require.Less(t, link.RoundTrip(), time.Hour)
}

func TestADialIsTimedByTheOneRoundTripOfItsHandshake(t *testing.T) {
	const trip = quickTrip / 2
	w := newStopwatch(&conn{dialled: true, began: time.Now().Add(-3 * trip), roundTrip: trip})
	require.Equal(t, stopwatch{least: trip, samples: 1}, w)
}
