package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

func TestInputThatWaitedToBeReadIsAsOldAsTheKernelSays(t *testing.T) {
	t.Parallel()
	const stall = 500 * time.Millisecond
	hub := start(t, hubKey)
	phone := hub.visit(phoneKey)
	link := next[Up](hub).Link.(*session)
	phone.say(&lnwire.Stfu{})
	hub.collect(1)
	time.Sleep(stall)
	link.mu.Lock()
	link.life.hear(time.Now()) // as a read does that comes only after the stall
	link.mu.Unlock()
	require.Greater(t, link.Silence(), stall/2)
}
