package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The hub's one coin is half of its reserve, and too large to be one of the reserve's own.
func TestARenewalLeavesWhatIsKeptForCloses(t *testing.T) {
	const coin ln.Sat = 50_000
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, AnchorReserve: 2 * coin, RenewAfter: renewAfter, SettleEvery: time.Minute})
	peer := w.Node("peer", rig.Options{Features: rig.Standard()})
	w.Fund([]*rig.Node{hub}, coin)
	w.Fund([]*rig.Node{peer}, 2*rig.Capacity)
	busy := w.Open(peer, rig.Capacity, 0, hub)[0]
	payHub(busy, renewAfter)
	for range 8 {
		w.Mine(1)
		w.Advance(2 * time.Minute)
	}
	require.Len(t, rig.Ask[op.Splices](hub, &op.ListSplices{Channel: busy.Far.Alias}).Splices, 1)
	left := hub.Wallet()
	require.Equal(t, coin, left.Spendable+left.AnchorReserve)

	w.Fund([]*rig.Node{hub}, 4*coin)
	for range 8 {
		payHub(busy, 1)
		w.Mine(20)
		w.Advance(2 * time.Minute)
	}
	require.Len(t, rig.Events[op.Resized](hub), 1)
}
