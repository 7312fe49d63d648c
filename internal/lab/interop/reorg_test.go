package interop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// lnd takes a small channel as open at one confirmation, and cannot pay over it once a reorg has moved the funding.
func TestLNDChannelClosesIfAReorgMovesItsFunding(t *testing.T) {
	s := newScene(t, lightningDaemon(t))
	b := s.propose(byHub, 1_000_000, 400_000)
	s.mine(1)
	s.Until("the peer takes the channel as open", func() bool { return s.tap.count(step{byPeer, lnwire.TypeChannelReady}) > 0 })
	require.NoError(t, s.Sim.Reorg(time.Now(), 1))
	s.mine(1)
	s.Until("the hub has raised an alarm", func() bool { return s.hub.Channel(b.id).Alarm != "" })
	s.mine(7)
	s.Until("both ends have signed a close", func() bool { return s.hub.Channel(b.id).ClosingTxid != "" })
	require.Positive(t, s.tap.count(step{byPeer, lnwire.TypeClosingSigned}))
	s.Broadcast(s.hub.Channel(b.id).ClosingTxid)
}
