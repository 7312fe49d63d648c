package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// A single machine, and any node whose first start was late, watches for lost state. These nodes have lost none.

func countLeads(n *rig.Node) (leads int) {
	for _, g := range n.Groups[1:] {
		leads += len(g.Keys(keyspace.PeerLeads))
	}
	return leads
}

func TestAClosedChannelInAReturnedBackupIsNotLost(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true, Alone: true}), w.Node("phone", rig.Options{Alone: true, Light: true})
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin)
	for range 2 { // The second close comes after the archive has been indexed.
		end := w.Open(hub, 1_000_000, 300_000_000, phone)[0]
		rig.Ask[op.Channel](end.Node, &op.Close{Channel: end.Alias})
		w.Mine(200)
		end.Wire.Reconnect()
		w.Advance(time.Second)
		require.Zero(t, countLeads(phone))
		require.Zero(t, countLeads(hub))
	}
}

func TestASplitKeepsThePeersThatStayOnAShardThatWatchesForLostState(t *testing.T) {
	t.Parallel()
	for name, alone := range map[string]bool{"one machine": true, "a cluster that began late": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := rig.New(t, 1)
			hub := w.Node("hub", rig.Options{Hub: true, Shards: 1, Alone: alone, EvictAfter: time.Hour})
			if !alone {
				hub.BeginLate(1)
			}
			w.Fund([]*rig.Node{hub}, rig.Coin)
			moves, stays := w.Node("moves", rig.Options{}), w.Node("stays", rig.Options{})
			ends := w.Open(hub, 1_000_000, 300_000_000, moves, stays)
			hub.Move(hub.SlotsOf(moves))
			require.Contains(t, ends[0].Wire.From(hub).Names(), "channel_reestablish")
			require.NotContains(t, ends[1].Wire.From(hub).Names(), "channel_reestablish")
		})
	}
}

func TestANodeThatBeganLateWithdrawsWhileABlockIsUnread(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true})
	hub.BeginLate(1)
	w.Fund([]*rig.Node{hub}, rig.Coin)
	w.Mine(1)
	call := hub.Control().Call(&op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: 10_000})
	w.Mine(1) // which the wallet is given after the call
	require.IsType(t, &op.Withdrawn{}, call.Answer)
}

func TestALeadThatAnEarlierReleaseMadeOfAClosedChannelIsDropped(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Alone: true})
	w.Fund([]*rig.Node{hub}, rig.Coin)
	end := w.Open(hub, 1_000_000, 300_000_000, phone)[0]
	rig.Ask[op.Channel](end.Node, &op.Close{Channel: end.Alias})
	w.Mine(200)

	whole, unarchived := phone.Backup(), phone.Backup()
	unarchived[1].Drop(keyspace.ClosedChannels) // which 0.5.0 did not look at
	phone.Restore(unarchived)
	w.Heal()
	w.Advance(time.Second)
	require.Equal(t, 1, countLeads(phone))

	whole[1].Graft(phone.Backup()[1], keyspace.PeerLeads)
	phone.Restore(whole)
	w.Heal()
	w.Advance(time.Second)
	require.Zero(t, countLeads(phone))
}

func TestAMergeInventsNoLostChannel(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true, Shards: 1, Alone: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub, phone}, rig.Coin)
	hub.Move(hub.SlotsOf(phone))
	end := w.Open(phone, 250_000, 400_000, hub)[0]
	end.Hold(end.Far, 600_000)
	rig.Ask[op.Channel](hub, &op.Close{Channel: end.Far.Alias, Force: true})
	end.Wire.Cut()
	w.Mine(5000) // The hub gives both small outputs up, so the other shard's index keeps the close.
	require.Equal(t, op.ChannelClosed, end.Far.View().Status)

	hub.Merge(group.Shard(1), group.Shard(0))
	w.Heal()
	w.Mine(3)
	require.Empty(t, hub.Groups[group.Shard(0)].Keys(keyspace.Channels))
	require.Zero(t, countLeads(hub))
}
