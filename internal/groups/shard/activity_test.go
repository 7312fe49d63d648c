package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
	"harborlane.example/spliced/internal/lab/rig"
)

const ticket ln.Msat = 4_321_000

func oneForward(amount ln.Msat) op.Volume {
	return op.Volume{Count: 1, Amount: amount, Fees: rig.Policy.Fee(amount)}
}

func forwardOf(p *rig.Payment, from, to *rig.End, amount ln.Msat) forwards.Forward {
	return forwards.Forward{Hash: p.Preimage.Hash(), In: from.Far.Alias, Out: to.Far.Alias, Amount: amount, Fee: rig.Policy.Fee(amount)}
}

func TestEachForwardIsRecordedWithItsCause(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 3, rig.Options{Shards: 4})
	alice, bob, carol, history := phones[0], phones[1], phones[2], rig.KeepHistory(hub)
	recorded := func(p *rig.Payment, from, to *rig.End, amount ln.Msat, cause op.Code) {
		t.Helper()
		w.Run()
		require.Len(t, history.Forwards, 1)
		got, want := history.Forwards[0], forwardOf(p, from, to, amount)
		want.Cause, want.Detail = cause, got.Detail
		require.Equal(t, want, got)
		require.Equal(t, cause == "", got.Detail == "")
		history.Forwards = nil
	}
	const most ln.Msat = 600_000_000
	recorded(carol.Pay(bob, most), carol, bob, most, "")
	recorded(alice.Pay(bob, most), alice, bob, most, op.InsufficientFunds)

	held := alice.Hold(bob, ticket)
	w.Run()
	require.Empty(t, history.Forwards)
	held.Cancel()
	recorded(held, alice, bob, ticket, op.Rejected)

	alice.Pay(alice.Far, ticket).Succeeds()
	require.Empty(t, history.Forwards, "a payment to the hub is no forward")

	held = alice.Hold(bob, ticket)
	w.Run()
	bob.Wire.Cut()
	bob.Unsync()
	w.Advance(time.Minute)
	recorded(alice.Pay(bob, ticket), alice, bob, ticket, op.PeerOffline)
	for i := 0; i < 1000 && len(history.Forwards) == 0; i++ {
		w.Mine(1)
	}
	recorded(held, alice, bob, ticket, op.Rejected)

	require.Equal(t, oneForward(most), bob.Far.View().Activity.Out, "a closed channel keeps its totals, and failures add nothing")
	require.Zero(t, alice.Far.View().Activity.In)
	require.Zero(t, alice.View().Activity, "a phone keeps none")
}

func TestAForwardIsRecordedAndCountedOnceWheneverAShardFailsOver(t *testing.T) {
	for side := range 2 {
		rig.Sweep(t, 10, func(t *testing.T, n int) bool {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 7, HoldFor: time.Minute})
			alice, bob, history := phones[0], phones[1], rig.KeepHistory(hub)
			require.NotSame(t, alice.Far.Shard(), bob.Far.Shard())
			failing := phones[side].Far.Shard()
			p := alice.Pay(bob, ticket)
			struck := w.AtTurn(n, func() { hub.Failover(failing) })
			w.Run()
			wasStruck := *struck
			w.BeforeTurn = nil
			w.Heal()
			w.Advance(2 * time.Minute)

			var want op.Volume
			if bob.View().Local > rig.Half.Msat() {
				want = oneForward(ticket)
				require.Equal(t, []forwards.Forward{forwardOf(p, alice, bob, ticket)}, history.Forwards)
			} else if len(history.Forwards) > 0 {
				require.Len(t, history.Forwards, 1)
				require.True(t, history.Forwards[0].Failed())
				require.Equal(t, p.Preimage.Hash(), history.Forwards[0].Hash)
			}
			require.Equal(t, want, alice.Far.View().Activity.In)
			require.Equal(t, want, bob.Far.View().Activity.Out)
			return wasStruck
		})
	}
}

func TestIdleChannelsAreListedWithoutLoadingThem(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 4, rig.Options{})
	gone, poor, online, busy := phones[0], phones[1], phones[2], phones[3]
	opened := gone.Far.View().Activity.Since
	w.Advance(time.Minute)
	busy.Pay(poor, 500_000_000).Succeeds()
	w.Advance(time.Minute)
	left := op.Unix(w.Now())
	gone.Wire.Cut()
	poor.Wire.Cut()
	w.Advance(time.Hour)
	busy.Pay(busy.Far, ticket).Succeeds()
	w.Advance(time.Minute)
	hub.Failover(hub.Groups[1])

	list := func(r op.ListChannels) (aliases []ln.ShortID) {
		for _, c := range rig.Ask[op.Channels](hub, &r).Channels {
			aliases = append(aliases, c.Alias)
		}
		return aliases
	}
	require.ElementsMatch(t, []ln.ShortID{gone.Far.Alias, poor.Far.Alias, online.Far.Alias}, list(op.ListChannels{IdleSince: left}))
	require.ElementsMatch(t, []ln.ShortID{gone.Far.Alias, online.Far.Alias}, list(op.ListChannels{IdleSince: left, MinLocal: rig.Half.Msat()}))
	require.Empty(t, list(op.ListChannels{IdleSince: opened - 1}))
	require.GreaterOrEqual(t, hub.Groups[1].Ask(&op.GetCensus{}).(*op.Census).Evicted, 2)

	a := gone.Far.View().Activity
	require.Equal(t, op.Activity{Since: opened, LastUsed: opened, LastSeen: left, OpenedHeight: a.OpenedHeight}, a)
	require.Positive(t, a.OpenedHeight)
}

func TestARefundWaitsForAPhoneWhoseChannelIsEvicted(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{HoldFor: holdFor, EvictAfter: time.Minute})
	alice := phones[0]
	alice.Wire.Cut()
	w.Advance(2 * time.Minute)
	refund := alice.Far.Pay(alice, ticket)
	w.Advance(holdFor / 2)
	require.Equal(t, 1, wakes(hub, alice, op.WakePayment))
	alice.Wire.Connect()
	refund.Succeeds()
}

// The hub holds no payments, so a refund fails at once.
func TestASleepingPhoneIsWokenForARefundAndForAClose(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{EvictAfter: time.Minute})
	alice := phones[0]
	reasons := func() (list []op.WakeReason) {
		for _, wake := range rig.Events[op.Wake](hub) {
			list = append(list, wake.Reason)
		}
		return list
	}
	alice.Wire.Cut()
	w.Advance(time.Minute)
	alice.Far.Pay(alice, ticket)
	alice.Far.Pay(alice, ticket).Fails(op.PeerOffline)
	require.Equal(t, []op.WakeReason{op.WakePayment}, reasons())
	w.Heal()
	alice.Far.Pay(alice, ticket).Succeeds()

	alice.Wire.Cut()
	w.Run()
	rig.Ask[op.Channel](hub, &op.Close{Channel: alice.Far.Alias})
	w.Advance(time.Minute)
	w.Mine(2)
	require.Equal(t, []op.WakeReason{op.WakePayment, op.WakeClose}, reasons())
	w.Starve(25 * time.Hour)
	w.Mine(2)
	require.Equal(t, []op.WakeReason{op.WakePayment, op.WakeClose, op.WakeClose}, reasons())
}
