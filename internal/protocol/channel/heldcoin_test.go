package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAHubForwardsWhileASettlementHoldsItsOnlyCoin(t *testing.T) {
	w, hub, from, to := emptyHub(t)
	w.Fund([]*rig.Node{hub}, 100_000_000)
	member := w.Node("member", rig.Options{})
	w.Fund([]*rig.Node{member}, rig.Coin)
	end := w.Open(member, 1_000_000, 0, hub)[0]
	end.Request(-100_000, op.SpliceAuto)
	w.Run()
	end.Out.HoldAt(lnwire.TypeDraftAck)
	hub.Call(&op.Settle{Key: "held"})
	w.Advance(1500 * time.Millisecond)
	w.Mine(1)
	require.Positive(t, hub.Wallet().Reserved)
	from.Pay(to, smallPayment.Msat()).Succeeds()
}

func TestAHubForwardsAgainAsSoonAsItsOnlyCoinIsFree(t *testing.T) {
	w, hub, from, to := emptyHub(t)
	w.Fund([]*rig.Node{hub}, 100_000_000)
	peer := w.Node("peer", rig.Options{})
	wire := w.Connect(hub, peer)
	peerOut := wire.From(peer)
	peerOut.HoldAt(lnwire.TypeFundingSigned)
	hub.Call(&op.Open{Key: "held", Channels: []op.NewChannel{{Peer: peer.ID, Capacity: 1_000_000}}})
	w.Run()
	w.Mine(1)
	require.Positive(t, hub.Wallet().Reserved)
	peerOut.Release()
	w.Advance(time.Second)
	from.Pay(to, smallPayment.Msat()).Succeeds()
}
