package shard_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/lab/rig"
)

func sharedRows(hub *rig.Node, g *grouptest.Group) grouptest.Store {
	rows := grouptest.Store{}
	for _, key := range g.Keys("") {
		if class, _ := keyspace.Place([]byte(key), hub.Slots()); class == keyspace.Shared {
			rows[key] = g.Committed(key)
		}
	}
	return rows
}

func merged(ours, theirs grouptest.Store) (grouptest.Store, error) {
	writes, err := keyspace.MergeShared(ours, func(yield func(key, value []byte) bool) { theirs.Scan(nil, nil, yield) })
	all := maps.Clone(ours)
	for _, w := range writes {
		all.Put(w.Key, w.Value)
	}
	return all, err
}

func TestShardsRowsMergeOnlyAtTheSameBlockAndAfterTheSameRecoveries(t *testing.T) {
	t.Parallel()
	w, hub, a, b := apart(t)
	first, second := a.Far.Shard(), b.Far.Shard()
	bothWays := func() error {
		_, err := merged(sharedRows(hub, first), sharedRows(hub, second))
		_, back := merged(sharedRows(hub, second), sharedRows(hub, first))
		require.Equal(t, err == nil, back == nil)
		require.Equal(t, errors.Is(err, keyspace.ErrNotNow), errors.Is(back, keyspace.ErrNotNow))
		return err
	}
	w.Mine(1)
	require.NoError(t, bothWays())

	second.Stop()
	w.Mine(20)
	require.ErrorIs(t, bothWays(), keyspace.ErrNotNow)
	w.Heal()
	a.Pay(b, 1000).Succeeds() // Both shards store their cursors with it, as they would for a merge.
	require.NoError(t, bothWays())

	hub.Override(hub.Backup())
	w.Advance(time.Minute)
	require.NoError(t, bothWays())

	hub.OverrideOne(second, hub.Backup())
	w.Advance(time.Minute)
	require.ErrorContains(t, bothWays(), "different recoveries")
}

func TestAMergeKeepsTheHigherCountOfRefusals(t *testing.T) {
	t.Parallel()
	const a, b, c, d = "Rfka", "Rfkb", "Rfkc", "Rfkd"
	all, err := merged(grouptest.Store{a: {1}, b: {5}, c: {7}}, grouptest.Store{a: {2}, b: {4}, d: {8}})
	require.NoError(t, err)
	require.Equal(t, grouptest.Store{a: {2}, b: {5}, c: {7}, d: {8}}, all)
}
