package peer

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
)

type siblings struct {
	detour            string
	referred, arrived atomic.Int32
	full              atomic.Bool
}

func (s *siblings) Detour(ln.NodeID) string { return s.detour }
func (s *siblings) Referred(ln.NodeID)      { s.referred.Add(1) }
func (s *siblings) Full(ln.NodeID) bool     { return s.full.Load() }
func (s *siblings) Arrived()                { s.arrived.Add(1) }

func (s *siblings) attach(c *Config) { c.Siblings = s }

func TestAStandardPeerIsRelayedRoundACutLinkAndNoFurther(t *testing.T) {
	t.Parallel()
	between, leader := cluster(t)
	own := &siblings{detour: between.addr}
	front := start(t, hubKey, own.attach)
	front.leader.Store(leader)
	c := front.visit(phoneKey)
	next[Up](leader).Link.Send(numbered(1, 10)...)
	hear[*lnwire.UpdateFailHTLC](c)
	require.Equal(t, []string{between.addr}, front.takeDials())
	require.EqualValues(t, 1, own.referred.Load())

	between.leader.Store(front)
	c = front.shake(otherKey)
	c.say(standardInit())
	c.hungUp()
	require.Equal(t, []string{between.addr}, front.takeDials(), "two that disagree make no circle")
}

func TestAKnockIsAnArrival(t *testing.T) {
	t.Parallel()
	own := new(siblings)
	caller, called := start(t, hubKey), start(t, hubKey, own.attach)
	require.NoError(t, caller.Knock(t.Context(), called.addr))
	require.Eventually(t, func() bool { return own.arrived.Load() == 1 }, patience, time.Millisecond)
	require.Empty(t, called.events)
}
