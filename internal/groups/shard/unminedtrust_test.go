package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/lab/rig"
)

// openUnordered has the hub open zero-conf channels whose funding it keeps to itself, and call them ready as no honest hub would.
func (m *market) openUnordered(count int) {
	m.hub.Mute, m.wire.Sent = true, nil
	channels := slices.Repeat([]op.NewChannel{{Peer: m.phone.ID, Capacity: 100_000, ZeroConf: true}}, count)
	m.hub.Call(&op.Open{Key: m.Key(), FeeLimit: rig.Capacity, Channels: channels})
	m.Advance(time.Second)
	for _, ready := range rig.Sent[*lnwire.ChannelReady](m.wire.From(m.phone)) {
		lie := *ready
		lie.NextPoint = bolt3.TowerKeys.Point(curve.Scalar{1})
		m.wire.From(m.hub).Inject(&lie)
	}
	m.wire.From(m.phone).Hold()
	m.Advance(time.Second)
	m.wire.From(m.phone).Take()
	m.wire.From(m.phone).Release()
	for _, c := range m.phone.Channels() {
		require.Equal(m.T, op.ChannelOpen, c.Status)
	}
}

func TestAChannelOnTrustTakesAUseOfTheTowersTokenOnlyOnceItHasPaid(t *testing.T) {
	m := newMarket(t)
	watchtower := m.Tower()
	m.joinWith("guarded", rig.Options{Tower: watchtower})
	enrolled := func() int {
		return len(slices.DeleteFunc(slices.Clone(watchtower.Updates), func(u *tower.Update) bool { return u.Register == nil }))
	}
	require.Nil(t, m.pay(m.payer.Node, m.invoice(firstAmount), 3*time.Second).Failure)
	require.Equal(t, 1, enrolled())
	m.invoice(firstAmount)
	m.Fund([]*rig.Node{m.hub}, rig.Capacity)
	m.openUnordered(3)
	require.Len(t, m.phone.Channels(), 4)
	require.Equal(t, 1, enrolled())
}

func TestOnePeersUnminedChannelsOnTrustAreBounded(t *testing.T) {
	m := newMarket(t)
	m.Burst = true
	for range 9 {
		m.Fund([]*rig.Node{m.hub}, 4*rig.Capacity)
	}
	m.invoice(firstAmount)
	for range 9 {
		m.openUnordered(64)
	}
	require.Len(t, m.phone.Channels(), 512)
}
