package channel_test

import (
	"crypto/sha256"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// lnd ignores a channel_update whose maximum is above the capacity.
func TestChannelUpdateFollowsTheChannel(t *testing.T) {
	t.Parallel()
	var first *lnwire.ChannelUpdate
	w, alice, _ := openWith(t, rig.Capacity, half, func(fromAlice, _ *rig.Lane) {
		rig.Edit(fromAlice, func(m *lnwire.ChannelUpdate) { first = m })
	})
	rig.Equal(w, "the first maximum", first.HTLCMaximum, uint64(rig.Capacity.Msat()))
	updates := func() int {
		alice.Wire.Reconnect()
		w.Run()
		return len(rig.Sent[*lnwire.ChannelUpdate](alice.Out))
	}
	paysBothWays(alice)
	rig.Equal(w, "updates for a peer that has the latest", updates(), 0)

	confirm(w, spliceNow(w, alice, -100_000))
	rig.Equal(w, "the maximum after a splice", rig.Last[*lnwire.ChannelUpdate](alice.Out).HTLCMaximum, uint64(alice.View().Capacity.Msat()))
	alice.Crash()
	rig.Equal(w, "updates for a peer that may have missed it", updates(), 1)
	paysBothWays(alice)
	rig.Equal(w, "updates once it has answered something later", updates(), 0)
}

func TestHazard30PaymentsMayNameAPlaceInTheChain(t *testing.T) {
	t.Parallel()
	plain := lnwire.Features(nil).Offer(lnwire.DataLossProtect, lnwire.StaticRemoteKey, lnwire.Anchors, lnwire.ChannelType, lnwire.Quiesce, lnwire.Splice)
	for name, features := range map[string]lnwire.Features{"without aliases": plain, "with aliases": rig.Standard()} {
		t.Run(name, func(t *testing.T) {
			w := rig.New(t, 1)
			o := rig.Options{Features: features}
			hub, alice, bob := w.Node("hub", rig.Options{Features: features, Shards: 8, AlwaysOn: true, AnchorReserve: 1}), w.Node("alice", o), w.Node("bob", o)
			w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin)
			w.Connect(hub, alice)
			w.Connect(hub, bob)
			toBob := w.Open(hub, rig.Capacity, half, alice, bob)[1]
			pay := func(funding wire.OutPoint) *op.Error {
				record, _ := w.Chain.Lookup(funding.Hash)
				place := ln.NewShortID(uint32(record.Height), uint32(w.Chain.Block(record.Height).Tx(funding.Hash).Index), uint16(funding.Index))
				key := w.Key()
				preimage := ln.Preimage(sha256.Sum256([]byte(key)))
				call := alice.Call(&op.Pay{
					Key: key, Payee: bob.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some,
					Hints: [][]ln.Hop{{{Node: hub.ID, Channel: place, Policy: rig.Policy}}},
				})
				w.Run()
				return rig.Answer[op.Payment](w, call).Failure
			}

			old := toBob.View().Funding
			confirm(w, spliceNow(w, toBob, 100_000))
			hub.Crash()
			w.Heal()
			for _, funding := range []wire.OutPoint{old, toBob.View().Funding} {
				failure := pay(funding)
				w.Must((failure != nil) == features.Has(lnwire.ScidAlias), "only an aliased channel hides its place", failure)
			}
			w.Must(pay(wire.OutPoint{Hash: old.Hash, Index: 9}).Code == op.NoRoute, "another output is no channel")
		})
	}
}
