package shard_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// paysInTheEnd repeats a payment that a split has refused, and checks that it is made once.
func paysInTheEnd(w *rig.World, p *rig.Payment, a, b *rig.End) {
	w.T.Helper()
	if err := p.Failure(); err != nil {
		w.Must(err.Code.Retryable(), "the failure is retryable", *err)
		a.Owns(half)
		b.Owns(half)
		p.Call = a.Call(p.Request)
		p.Succeeds()
	}
	a.Agree(0)
	b.Agree(0)
	a.Owns(half - some - rig.Policy.Fee(some))
	b.Owns(half + some)
}

func TestASplitAtEveryTurnOfAForward(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{1, 2} {
		for i, name := range []string{"payer", "payee"} {
			t.Run(fmt.Sprintf("%d shards, the %s moves", shards, name), func(t *testing.T) {
				t.Parallel()
				rig.SweepSplits(t, 30, func(t *testing.T, split *rig.Split) {
					w, hub, phones := rig.Star(t, 1, 2*shards, rig.Options{Shards: shards, OldIDs: split.OldIDs})
					a := phones[0]
					b := phones[max(1, slices.IndexFunc(phones, func(p *rig.End) bool { return p.Far.Shard() != a.Far.Shard() }))]
					split.Arm(hub, hub.SlotsOf([]*rig.End{a, b}[i].Node))
					stays := []*rig.End{b, a}[i]
					stays.Wire.Sent = nil
					p := a.Pay(b, some)
					w.Run()
					split.Finish()
					w.Advance(10 * time.Second)
					paysInTheEnd(w, p, a, b)
					require.True(t, split.Merge || len(rig.Sent[*lnwire.ChannelReestablish](stays.Out)) == 0, "the peer that stays keeps its connection")
				})
			})
		}
	}
}

func TestASplitAtEveryTurnOfAParkedPayment(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"the payer moves", "the payee moves"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.SweepSplits(t, 30, func(t *testing.T, split *rig.Split) {
				w, hub, a, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor, OldIDs: split.OldIDs})
				b.Wire.Cut()
				w.Mine(1) // which lets the payee be evicted
				split.Arm(hub, hub.SlotsOf([]*rig.End{a, b}[i].Node))
				p := a.Pay(b, some)
				w.Run()
				b.Wire.Connect()
				w.Run()
				split.Finish()
				w.Advance(2 * holdFor)
				paysInTheEnd(w, p, a, b)
				for _, g := range hub.Groups {
					require.Empty(t, g.Keys(keyspace.Parked))
				}
			})
		})
	}
}

func TestASplitAtEveryTurnOfTheHubsOwnPayments(t *testing.T) {
	t.Parallel()
	for _, hubPays := range []bool{true, false} {
		t.Run(fmt.Sprint("the hub pays: ", hubPays), func(t *testing.T) {
			t.Parallel()
			rig.SweepSplits(t, 15, func(t *testing.T, split *rig.Split) {
				w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 2, OldIDs: split.OldIDs})
				from := phones[0]
				if hubPays {
					from = from.Far
				}
				preimage := ln.Preimage{1}
				pay := &op.Pay{Key: w.Key(), Payee: from.Far.ID, Hash: preimage.Hash(), Amount: some, Secret: [32]byte{1}, FinalDelta: 200}
				rig.Ask[op.Invoice](from.Far.Node, &op.AddInvoice{Hash: pay.Hash, Preimage: &preimage, Secret: pay.Secret, Amount: some})
				split.Arm(hub, slot.Only(hub.Slots().OfKey(pay.Hash[:])))
				call := from.Call(pay)
				w.Run()
				split.Finish()
				w.Advance(10 * time.Second)
				if p := rig.Answer[op.Payment](w, call); p.Status != op.PaymentSucceeded {
					w.Must(p.Failure.Code.Retryable(), "the failure is retryable", p.Failure)
					from.Owns(half)
					call = from.Call(pay)
					w.Advance(10 * time.Second)
				}
				require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](w, call).Status)
				require.Equal(t, op.InvoicePaid, rig.Ask[op.Invoice](from.Far.Node, &op.GetInvoice{Hash: pay.Hash}).Status)
				from.Agree(0)
				from.Owns(half - some)
			})
		})
	}
}

func TestASplitAtEveryTurnOfAFirstPayment(t *testing.T) {
	t.Parallel()
	rig.SweepSplits(t, 40, func(t *testing.T, split *rig.Split) {
		m := newMarketOn(t, rig.Options{OldIDs: split.OldIDs})
		pay := m.invoice(firstAmount)
		split.Arm(m.hub, m.hub.SlotsOf(m.phone))
		call := m.payer.Call(pay)
		m.Advance(time.Second)
		split.Finish()
		for range 10 { // well before an opening times out
			if p, ok := call.Answer.(*op.Payment); ok && p.Status == op.PaymentSucceeded {
				break
			} else if ok {
				m.Must(p.Failure.Code.Retryable(), "a failure is retryable", p.Failure)
				call = m.payer.Call(pay)
			}
			m.Advance(time.Second)
		}
		require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](m.World, call).Status)
		m.Advance(time.Second)
		m.Mine(3)
		m.paidOnce()
	})
}

func TestOnlyTheOwnerOfASlotAnswers(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{OldIDs: true})
	hub.Upgrade()
	phone, former := phones[0], phones[0].Far.Shard()
	alias, hash := phone.Far.Alias, ln.Preimage{1}.Hash()
	hub.Move(slot.All().Without(slot.Only(0)))
	for _, request := range []any{
		&op.Connect{Peer: phone.ID}, &op.Disconnect{Peer: phone.ID}, &op.ListChannels{Peer: phone.ID}, &op.ListChannels{Alias: alias},
		&op.Close{Channel: alias}, &op.ReadCommitments{Channel: alias}, &op.SetPolicy{Channel: alias}, &op.ListSplices{Channel: alias},
		&op.Keyed{Request: &op.RequestSplice{Channel: alias}}, &op.QuoteSplice{Request: op.RequestSplice{Channel: alias}},
		&op.CancelSplice{Channel: alias}, &op.BumpSplice{Channel: alias},
	} {
		require.Equal(t, &slot.WrongGroup{Slot: hub.Slots().OfKey(phone.ID[:]), Map: hub.Slots().Map}, former.Ask(request), "%T", request)
	}
	for _, request := range []any{
		&op.Keyed{Request: &op.Pay{Hash: hash}}, &op.GetPayment{Hash: hash}, &op.BindKey{Key: "key"}, &op.FindKey{Key: "key"},
		&op.AddInvoice{Hash: hash}, &op.GetInvoice{Hash: hash}, &op.GetInvoice{Key: "key"}, &op.CancelInvoice{Hash: hash}, &op.SettleInvoice{Preimage: ln.Preimage{1}},
	} {
		require.IsType(t, &slot.WrongGroup{}, former.Ask(request), "%T", request)
	}
	w.Run()
	phone.Agree(0)
}

// If the source kept them in memory, it would fail both payments when their time is up, and count the channel twice.
func TestTheSourceOfASplitForgetsWhatHasMoved(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 3, rig.Options{HoldFor: holdFor})
	payer, sleeper, absent := phones[0], phones[1], phones[2]
	sleeper.Wire.Cut()
	absent.Wire.Cut()
	w.Mine(1)
	held, parked := payer.Hold(payer.Far, some), payer.Pay(sleeper, some)
	w.Advance(time.Second)
	source, hash := payer.Far.Shard(), held.Preimage.Hash()
	require.Equal(t, 1, source.Ask(&op.GetCensus{}).(*op.Census).Evicted)

	hub.BeginMove(hub.SlotsOf(sleeper.Node, absent.Node).Union(slot.Only(hub.Slots().OfKey(hash[:]))))
	w.Advance(time.Second)
	census := source.Ask(&op.GetCensus{}).(*op.Census)
	require.Equal(t, []int{1, 1, 0}, []int{census.Channels[op.ChannelOpen], census.ConnectedPeers, census.Evicted})
	payer.Wire.Cut()
	hub.ShardOf(hash[:]).Stop()
	w.Advance(2 * holdFor)
	w.Mine(int(rig.Sent[*lnwire.UpdateAddHTLC](payer.Out)[0].Expiry) - int(w.Chain.Tip().Height) - switchkit.HoldMargin)
	payer.Wire.Connect()
	w.Run()
	require.Nil(t, parked.Answer, "only the owner of the payee may refuse it")
	require.Nil(t, held.Answer, "only the owner of the hash may give it back")
	w.Heal()
	require.NotNil(t, held.Failure())
	parked.Fails(op.PeerOffline)
}
