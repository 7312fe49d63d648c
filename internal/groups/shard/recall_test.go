package shard_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// stored counts the hub's records that hold data.
func stored(hub *rig.Node, data []byte) (n int) {
	for _, g := range hub.Groups {
		for _, key := range g.Keys("") {
			n += bytes.Count(g.Committed(key), data)
		}
	}
	return n
}

// onions lists those that were sent on a lane.
func onions(l *rig.Lane) (list [][]byte) {
	for _, m := range rig.Sent[lnwire.Message](l) {
		switch m := m.(type) {
		case *lnwire.UpdateAddHTLC:
			list = append(list, m.Onion)
		case *lnwire.UpdateAddShort:
			list = append(list, m.Onion)
		}
	}
	return list
}

// unheard returns a forward that the hub has signed for, and whose payee has heard nothing.
func unheard(w *rig.World, a, b *rig.End) *rig.Payment {
	b.Far.Out.Hold()
	p := a.Pay(b, some)
	w.Run()
	rig.Equal(w, "the hub's HTLCs to the payee", b.Far.View().HTLCs, 1)
	return p
}

func TestAForwardsOnionIsStoredOnceAndRecalledByANewLeader(t *testing.T) {
	for name, start := range map[string]func(*testing.T) (*rig.World, *rig.Node, *rig.End, *rig.End){
		"two shards": apart,
		"one shard": func(t *testing.T) (*rig.World, *rig.Node, *rig.End, *rig.End) {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1})
			return w, hub, phones[0], phones[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, hub, a, b := start(t)
			p := unheard(w, a, b)
			onward := onions(b.Far.Out)[0]
			rig.Equal(w, "copies of the incoming onion", stored(hub, onions(a.Out)[0]), 1)
			rig.Equal(w, "copies of the outgoing onion", stored(hub, onward), 0)

			hub.Failover(b.Far.Shard())
			w.Run()
			b.Far.Out.Release()
			w.Heal()
			p.Succeeds()
			b.Owns(half + some)
			sent := onions(b.Far.Out)
			w.Must(bytes.Equal(sent[len(sent)-1], onward), "the same onion is sent again")
		})
	}
}

func TestAChannelDoesNotWaitForTheShardThatHasTheOnion(t *testing.T) {
	w, hub, a, b := apart(t)
	p := unheard(w, a, b)
	a.Far.Shard().Stop()
	hub.Failover(b.Far.Shard())
	b.Far.Out.Release()
	b.Wire.Connect()
	w.Advance(time.Second)
	sent := onions(b.Far.Out)
	w.Must(bytes.Equal(sent[len(sent)-1], htlc.LostOnion), "the signature is repeated without the onion")
	b.Agree(0)
	b.Owns(half)

	a.Far.Shard().Restart()
	a.Wire.Reconnect()
	w.Advance(time.Second)
	p.Fails(op.PeerOffline)
	a.Owns(half)
	p.Call = a.Call(p.Request)
	p.Succeeds()
	b.Owns(half + some)
}

func TestOfAnUnsignedOfferOnlyWhomToAnswerIsStored(t *testing.T) {
	w, hub, a, b := apart(t)
	first := unheard(w, a, b)
	second := a.Pay(b, some)
	w.Run()
	hash, size := second.Preimage.Hash(), 0
	for _, key := range b.Far.Shard().Keys("") {
		if record := b.Far.Shard().Committed(key); bytes.Contains(record, hash[:]) {
			size += len(record)
		}
	}
	w.Must(size < 80, "only its terms and its origin are stored", size)
	hub.Failover(b.Far.Shard())
	w.Run()
	second.Fails(op.PeerOffline)
	b.Far.Out.Release()
	w.Heal()
	first.Succeeds()
	a.Owns(half - some - rig.Policy.Fee(some))
}

func TestAPayeesRefusalCanBeReadAfterAFailover(t *testing.T) {
	w, hub, a, b := apart(t)
	p := a.Hold(b, some)
	w.Run()
	hub.Crash()
	w.Heal()
	p.Cancel()
	p.Fails(op.Rejected)
	a.Owns(half)
}

func TestAParkedPaymentWaitsForItsOnion(t *testing.T) {
	w, hub, a, b := asleep(t)
	p := a.Pay(b, some)
	w.Advance(time.Second)
	for _, key := range b.Far.Shard().Keys("W") {
		w.Must(len(b.Far.Shard().Committed(key)) < 100, "a parked payment has no onion")
	}
	a.Far.Shard().Stop()
	hub.Failover(b.Far.Shard())
	b.Wire.Connect()
	w.Advance(time.Second)
	rig.Equal(w, "forwards", len(onions(b.Far.Out)), 0)
	a.Far.Shard().Restart()
	a.Wire.Reconnect()
	w.Advance(time.Second)
	p.Succeeds()
	b.Owns(half + some)
}

// unheardOwn returns a payment of the hub's own whose payee has heard nothing, and the shard that has the payment.
func unheardOwn(w *rig.World, hub *rig.Node, b *rig.End) (*rig.Payment, *grouptest.Group) {
	b.Far.Out.Hold()
	p := b.Far.Pay(b, some)
	w.Run()
	i := slices.IndexFunc(hub.Groups, func(g *grouptest.Group) bool { return len(g.Keys(keyspace.Payments)) > 0 })
	w.Must(hub.Groups[i] != b.Far.Shard(), "the payment and its channel are on different shards")
	return p, hub.Groups[i]
}

func TestAPayersOnionIsNotStoredAndIsBuiltAgainForANewLeader(t *testing.T) {
	w, hub, _, b := apart(t)
	p, _ := unheardOwn(w, hub, b)
	first := onions(b.Far.Out)[0]
	rig.Equal(w, "copies of the onion", stored(hub, first), 0)

	hub.Failover(b.Far.Shard())
	w.Run()
	b.Far.Out.Release()
	w.Heal()
	p.Succeeds()
	sent := onions(b.Far.Out)
	w.Must(len(sent) == 2 && bytes.Equal(sent[1], first), "the same onion is sent again")
}

func TestAPayersOfferInTheMailIsBuiltAgainByANewLeader(t *testing.T) {
	w, hub, _, b := apart(t)
	b.Far.Shard().Stop()
	p, payer := unheardOwn(w, hub, b)
	for _, key := range payer.Keys(keyspace.MailLetters) {
		w.Must(len(payer.Committed(key)) < 200, "the letter has no onion")
	}

	payer.Stop()
	b.Far.Shard().Restart()
	b.Far.Out.Release()
	b.Wire.Reconnect()
	w.Run()
	payer.Restart()
	w.Advance(2 * time.Second)
	rig.Equal(w, "the status", payer.Ask(&op.GetPayment{Hash: p.Preimage.Hash()}).(*op.Payment).Status, op.PaymentSucceeded)
}

func TestAPayerMayRetryWhatWasSentAgainWithoutItsOnion(t *testing.T) {
	w, hub, _, b := apart(t)
	p, payer := unheardOwn(w, hub, b)

	payer.Stop()
	hub.Failover(b.Far.Shard())
	b.Far.Out.Release()
	b.Wire.Connect()
	w.Advance(time.Second)
	sent := onions(b.Far.Out)
	w.Must(bytes.Equal(sent[len(sent)-1], htlc.LostOnion), "the signature is repeated without the onion")

	payer.Restart()
	w.Advance(2 * time.Second)
	failed := payer.Ask(&op.GetPayment{Hash: p.Preimage.Hash()}).(*op.Payment)
	rig.Equal(w, "the failure", failed.Failure.Code, op.PeerOffline)
	p.Call = payer.Call(p.Request)
	p.Succeeds()
	b.Owns(half + some)
}
