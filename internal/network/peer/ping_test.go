package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestOnlyTheAnswerToALaterPingShowsThatAPeerHasRun(t *testing.T) {
	t.Parallel()
	hub := start(t, hubKey)
	standard := hub.visit(phoneKey)
	link := next[Up](hub).Link
	id, since := link.(*session).peer, time.Now()
	require.False(t, hub.Heard(id, since))
	ping := hear[*lnwire.Ping](standard)

	// What had been waiting in the socket.
	standard.say(&lnwire.Pong{})
	standard.say(&lnwire.Stfu{})
	hub.collect(1)
	require.False(t, hub.Heard(id, since))

	later := time.Now()
	standard.say(pongOf(int(ping.PongBytes)))
	require.Eventually(t, func() bool { return hub.Heard(id, since) }, patience, time.Millisecond)
	require.False(t, hub.Heard(id, later), "that ping had left before")
}
