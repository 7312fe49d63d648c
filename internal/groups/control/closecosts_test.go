package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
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

func TestMovesLeaveTheReserveAsItWas(t *testing.T) {
	const each ln.Sat = 2_000_000
	for _, c := range []struct {
		name         string
		merge, third bool
		blocks       int
		want         ln.Sat
	}{
		{name: "before a block", want: 2 * each},
		{name: "split", blocks: 3, want: 2 * each},
		{name: "merged", merge: true, blocks: 3, want: 2 * each},
		{name: "two days later", merge: true, blocks: 2 * wallet.CloseCostLasts, want: 2 * each},
		{name: "split and grown", third: true, blocks: 3, want: 3 * each},
		{name: "merged and grown", merge: true, third: true, blocks: 3, want: 3 * each},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := rig.New(t, 1)
			hub := w.Node("hub", rig.Options{Hub: true, AnchorReserve: each, Named: rig.Routing("a", "b", "c")})
			w.Fund([]*rig.Node{hub}, 20_000_000, 20_000_000, 20_000_000)
			route := func(name string) *rig.Node {
				peer := w.Node(name, rig.Options{Hub: true, Named: rig.Routing("hub")})
				w.Open(hub, 5_000_000, 0, peer)
				return peer
			}
			moved := route("a")
			route("b")
			w.Mine(3)
			hub.Move(hub.SlotsOf(moved))
			if c.merge {
				w.Mine(3)
				hub.Merge(group.Shard(1), group.Shard(0))
			}
			if c.third {
				route("c")
			}
			for range c.blocks {
				w.Mine(1)
			}
			require.Equal(t, c.want, leftAfterWithdrawingAll(w, hub))
		})
	}
}

func TestARestoredHubWithAGrownReserveDoesNotEmptyItsWalletAgain(t *testing.T) {
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, AnchorReserve: 200_000, Named: rig.Routing("a")})
	w.Fund([]*rig.Node{hub}, 20_000_000)
	w.Open(hub, 1_234_567, 0, w.Node("a", rig.Options{Hub: true, Named: rig.Routing("hub")}))
	w.Mine(3)
	backup, request := hub.Backup(), op.Withdraw{Key: "once", Script: chaintest.Anyone, All: true}
	rig.Ask[op.Withdrawn](hub, new(request))
	w.Mine(3)
	hub.RollBack(backup)
	hub.Recover()
	w.Fund([]*rig.Node{hub}, 20_000_000)
	again := hub.Call(new(request))
	w.Run()
	require.Equal(t, op.OutcomeUnknown, rig.Answer[op.Error](w, again).Code)
}

func TestMoneyThatVisitsEachShardInTurnCountsOnce(t *testing.T) {
	const reserve, held, parts = 100_000, 20_000, 8
	w, hub, phones := rig.Star(t, 1, 9, rig.Options{Shards: 16, AnchorReserve: reserve})
	for _, payee := range phones[1:] {
		var payments []*rig.Payment
		for range parts {
			payments = append(payments, phones[0].Hold(payee, ln.Sat(held).Msat()))
		}
		w.Advance(time.Second)
		w.Mine(1)
		for _, p := range payments {
			payee.Call(&op.CancelInvoice{Hash: p.Preimage.Hash()})
		}
		w.Advance(time.Second)
	}
	kept := leftAfterWithdrawingAll(w, hub)
	require.Greater(t, kept, ln.Sat(parts*held))
	require.Less(t, kept, ln.Sat(3*parts*held), "each forward has two HTLCs")
}

func TestARestoredHubRepeatsNoWithdrawalOfABlockThatItHasNotRead(t *testing.T) {
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true})
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin)
	backup, request := hub.Backup(), op.Withdraw{Key: "once", Script: chaintest.Anyone, Amount: 100_000}
	hub.Mute = true // No mempool has it.
	rig.Ask[op.Withdrawn](hub, new(request))
	w.Run()
	lost := hub.Broadcast[len(hub.Broadcast)-1]
	hub.RollBack(backup)
	hub.Recover()
	w.Run()
	atBlock := hub.Call(new(request))
	require.NoError(t, w.Chain.Force(lost))
	w.Chain.Mine(w.Now())
	w.Run()
	require.Equal(t, op.Unavailable, rig.Answer[op.Error](w, atBlock).Code)
	require.Equal(t, op.OutcomeUnknown, rig.Ask[op.Error](hub, new(request)).Code)
}

func TestAHubFromItsSeedRepeatsNoPushOfABlockThatItHasNotRead(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	birth := w.Chain.Tip().Height
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin)
	w.Connect(phone, hub)
	request := op.Open{Key: "once", Channels: []op.NewChannel{{Peer: phone.ID, Capacity: 1_000_000, Push: 600_000_000}}}
	hub.Mute = true // No mempool has it.
	hub.Call(new(request))
	w.Run()
	lost := hub.Broadcast[len(hub.Broadcast)-1]
	hub.RestoreSeed(birth)
	w.Heal()
	atBlock := hub.Call(new(request))
	require.NoError(t, w.Chain.Force(lost))
	w.Chain.Mine(w.Now())
	w.Run()
	refusal := rig.Answer[op.Error](w, atBlock)
	require.Equal(t, op.Unavailable, refusal.Code)
	require.Contains(t, refusal.Message, "still looking")
	require.Equal(t, op.OutcomeUnknown, rig.Ask[op.Error](hub, new(request)).Code)
}

func TestARestoredHubKnowsAnOpeningThatEmptiedItsWallet(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, rig.Coin)
	w.Connect(phone, hub)
	backup, request := hub.Backup(), op.Open{Key: "once", All: true, Channels: []op.NewChannel{{Peer: phone.ID, Push: 600_000_000}}}
	first := hub.Call(new(request))
	w.Run()
	rig.Answer[op.Opened](w, first)
	w.Mine(3)
	hub.RollBack(backup)
	hub.Recover()
	w.Run()
	require.Equal(t, op.OutcomeUnknown, rig.Ask[op.Error](hub, new(request)).Code)
}
