package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const idlers = 8

// idleHub has channels with nothing to do.
type idleHub struct {
	*rig.World
	hub    *rig.Node
	phones []*rig.End
}

func newIdleHub(t *testing.T) idleHub {
	w, hub, phones := rig.Star(t, 1, idlers, rig.Options{Shards: 1})
	h := idleHub{w, hub, phones}
	h.rest()
	require.Zero(t, h.visits())
	return h
}

func (h idleHub) rest() {
	h.Advance(time.Minute)
	h.Mine(1)
}

// visits mines a block, and counts the hub's channels that are given it.
func (h idleHub) visits() int {
	before := h.hub.Skipped
	h.Mine(1)
	return idlers - (h.hub.Skipped - before)
}

func TestAChannelIsGivenEveryBlockOnlyWhileItHasAnHTLC(t *testing.T) {
	h := newIdleHub(t)
	p := h.phones[0].Hold(h.phones[1], some)
	h.rest()
	for range 3 {
		require.Equal(t, 2, h.visits())
	}
	p.Settle()
	h.rest()
	p.Succeeds()
	require.Zero(t, h.visits())
}

func TestAnIdleChannelSeesItsFundingSpent(t *testing.T) {
	h := newIdleHub(t)
	phone := h.phones[3]
	phone.Wire.Cut()
	h.rest()
	rig.Ask[op.Channel](phone.Node, &op.Close{Channel: phone.Alias, Force: true})
	require.Equal(t, 1, h.visits())
	require.Equal(t, op.ChannelForceClosing, phone.Far.View().Status)
}

func TestANewEstimateConcernsOnlyTheChannelsThatAreOnline(t *testing.T) {
	h := newIdleHub(t)
	for _, phone := range h.phones[2:] {
		phone.Wire.Cut()
	}
	h.rest()
	before := h.phones[0].View().CommitFeeRate
	h.Chain.SetFeeRate(3 * before)
	require.Equal(t, 2, h.visits())
	h.rest()
	require.Greater(t, h.phones[0].View().CommitFeeRate, before)
	require.Zero(t, h.visits())
}

func TestASplicedChannelIsDueOnceToForgetItsOldFunding(t *testing.T) {
	h := newIdleHub(t)
	h.phones[0].Request(-100_000, op.SpliceNow)
	h.Run()
	h.Mine(3)
	h.phones[0].Agree(0)
	locked := h.Chain.Tip().Height
	h.rest()
	h.rest()
	var at []int32
	for range 120 {
		if h.visits() > 0 {
			at = append(at, h.Chain.Tip().Height-locked)
		}
	}
	// A replaced funding is kept for 100 blocks. The block after that finds the channel idle again.
	require.Equal(t, []int32{100, 101}, at)
}

func TestAPeersChannelsAreListedByItsIndex(t *testing.T) {
	h := newIdleHub(t)
	phone := h.phones[5]
	second := h.Open(h.hub, rig.Coin, 0, phone.Node)[0]
	list := func(r *op.ListChannels) []op.Channel { return second.Shard().Ask(r).(*op.Channels).Channels }
	first := list(&op.ListChannels{Peer: phone.ID, Limit: 1})
	require.Len(t, first, 1)
	require.Equal(t, min(phone.Far.Alias, second.Alias), first[0].Alias)
	rest := list(&op.ListChannels{Peer: phone.ID, After: first[0].Alias})
	require.Len(t, rest, 1)
	require.Equal(t, max(phone.Far.Alias, second.Alias), rest[0].Alias)
	require.Empty(t, list(&op.ListChannels{Peer: h.hub.ID}))
}

func TestOnlyAReorgOfItsFundingConcernsAnIdleChannel(t *testing.T) {
	h := newIdleHub(t)
	before := h.hub.Skipped
	require.NoError(t, h.Chain.Reorg(h.Now(), 2))
	h.Run()
	require.Equal(t, 3*idlers, h.hub.Skipped-before)

	h.Chain.SetFeeRate(1_000_000) // so that the funding is not mined again
	for _, phone := range h.phones {
		phone.Wire.Cut()
	}
	h.rest()
	require.NoError(t, h.Chain.Reorg(h.Now(), 7))
	h.Run()
	require.Contains(t, h.phones[0].Far.View().Alarm, "deep reorg")
}
