package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func TestTheReserveCoversTheChannelsWithRoutingPeers(t *testing.T) {
	const risk = 2_000_000
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Shards: 2, AnchorReserve: 2_000_000, Named: rig.Routing("a", "b")})
	w.Fund([]*rig.Node{hub}, 20_000_000, 20_000_000, 20_000_000)
	for _, name := range []string{"a", "b", "stranger"} {
		w.Open(hub, 5_000_000, 0, w.Node(name, rig.Options{Hub: true, Named: rig.Routing("hub")}))
	}
	w.Mine(3)
	hub.Crash()
	v := hub.Wallet()
	refusal := rig.Ask[op.Error](hub, &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: v.Spendable + v.AnchorReserve - 2*risk})
	require.Equal(t, op.InsufficientFunds, refusal.Code)
	require.Equal(t, ln.Sat(2*risk), leftAfterWithdrawingAll(w, hub))
}

func leftAfterWithdrawingAll(w *rig.World, hub *rig.Node) ln.Sat {
	rig.Ask[op.Withdrawn](hub, &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, All: true})
	w.Mine(3)
	v := hub.Wallet()
	return v.Spendable + v.AnchorReserve
}
