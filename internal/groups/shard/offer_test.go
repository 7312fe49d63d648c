package shard_test

import (
	"fmt"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// twoChannels gives the payee b a second channel, in which it has nothing.
func twoChannels(t *testing.T, alone bool) (w *rig.World, hub *rig.Node, a, b, second *rig.End) {
	w, hub, a, b = apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor, Alone: alone})
	return w, hub, a, b, w.Open(hub, rig.Capacity, 0, b.Node)[0].Far
}

// exhaust leaves the hub nothing to send to an end.
func exhaust(e *rig.End) { e.Far.Pay(e, e.Far.View().Spendable).Succeeds() }

func TestAForwardTakesAnotherChannelOfItsPayee(t *testing.T) {
	for name, spoil := range map[string]func(*rig.World, *rig.End){
		"full":    func(_ *rig.World, b *rig.End) { exhaust(b) },
		"closing": func(w *rig.World, b *rig.End) { b.Call(&op.Close{Channel: b.Alias}); w.Run() },
		"archived": func(w *rig.World, b *rig.End) {
			b.Call(&op.Close{Channel: b.Alias})
			w.Mine(onchain.ForgetDepth + 10)
			rig.Equal(w, "archived channels", len(b.Far.Shard().Keys(keyspace.ClosedChannels)), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, hub, a, b, second := twoChannels(t, false)
			a.Pay(b, some).Succeeds()
			second.Owns(0)
			spoil(w, b)
			a.Pay(b, some).Succeeds()
			second.Owns(some)

			b.Wire.Cut()
			asleep := a.Pay(b, some)
			w.Advance(time.Second)
			hub.Crash()
			w.Heal()
			w.Advance(5 * time.Second)
			asleep.Succeeds()
			second.Owns(2 * some)
		})
	}
}

func TestAPaymentOfOursKeepsToTheChannelThatItNames(t *testing.T) {
	_, _, _, b, _ := twoChannels(t, false)
	exhaust(b)
	b.Far.Pay(b, some).Fails(op.InsufficientFunds)
}

func TestTotalsGiveTheLargestPayment(t *testing.T) {
	w, _, _, b, second := twoChannels(t, false)
	second.Far.Pay(second, 100_000_000).Succeeds()
	totals := b.Shard().Ask(&op.GetTotals{}).(*op.Totals)
	totals.Add(new(*totals))
	rig.Equal(w, "spendable", totals.LargestSpendable, b.View().Spendable)
	rig.Equal(w, "receivable", totals.LargestReceivable, second.View().Receivable)
}

// The copy has the forward waiting for the channel that it names. The state that is lost made it on the other.
func TestARestoredHubRefundsNoForwardThatMayHaveGoneByAnotherChannel(t *testing.T) {
	for _, bothMoved := range []bool{false, true} {
		for _, lockedIn := range []bool{false, true} {
			t.Run(fmt.Sprint("both moved ", bothMoved, ", locked in ", lockedIn), func(t *testing.T) {
				w, hub, a, b, second := twoChannels(t, true)
				w.Fund([]*rig.Node{b.Node}, 1_000_000)
				exhaust(b)
				b.Wire.Cut()
				if !lockedIn {
					a.Out.HoldAt(lnwire.TypeRevokeAndAck)
				}
				p := a.Hold(b, 50_000_000)
				w.Advance(time.Second)
				old := hub.Backup()
				a.Out.Release()
				b.Wire.Connect()
				w.Advance(3 * time.Second)
				rig.Equal(w, "HTLCs in the second channel", second.View().HTLCs, 1)
				if bothMoved {
					b.Pay(b.Far, some).Succeeds()
				}

				hub.RestoreCopy(old)
				w.Heal()
				w.Advance(time.Minute)
				w.Mine(12)
				w.Must(p.Answer == nil, "the payer is not refunded", p.Answer)
				p.Settle()
				w.Mine(12)
				p.Succeeds()
			})
		}
	}
}

func TestAForwardThatNoChannelCarriedIsRefundedOnceItsPayeeIsBack(t *testing.T) {
	w, hub, a, b, _ := twoChannels(t, true)
	b.Wire.Cut()
	p := a.Pay(b, some)
	w.Advance(time.Second)
	hub.Crash()
	w.Heal()
	w.Advance(5 * time.Second)
	p.Fails(op.PeerOffline)
	a.Owns(half)
}
