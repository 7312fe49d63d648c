package shard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestShortOnionsGoOnlyWhereTheyAreUnderstood(t *testing.T) {
	for name, c := range map[string]struct {
		hub      lnwire.Features
		metadata int
		short    int
	}{
		"our hub":                {short: 1},
		"a standard hub":         {hub: rig.Standard()},
		"a payload that is long": {metadata: 200},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, phones := rig.Star(t, 1, 2, rig.Options{Features: c.hub})
			a, b, preimage := phones[0], phones[1], ln.Preimage{1}
			call := a.Call(&op.Pay{
				Key: "k", Payee: b.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: some, Metadata: make([]byte, c.metadata),
				Hints: [][]ln.Hop{{b.Hint()}}, ShortOnion: true,
			})
			w.Run()
			rig.Equal(w, "status", rig.Answer[op.Payment](w, call).Status, op.PaymentSucceeded)
			b.Owns(half + some)
			for _, lane := range []*rig.Lane{a.Out, b.Far.Out} {
				rig.Equal(w, "short onions", len(rig.Sent[*lnwire.UpdateAddShort](lane)), c.short)
				rig.Equal(w, "long onions", len(rig.Sent[*lnwire.UpdateAddHTLC](lane)), 1-c.short)
			}
		})
	}
}

func payLocally(from, to *rig.End, amount ln.Msat) *grouptest.Call {
	preimage := ln.Preimage{1}
	return from.Call(&op.Pay{
		Key: "k", Payee: to.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: amount, Hints: [][]ln.Hop{{to.Hint()}}, ShortOnion: true, LocalOnion: true,
	})
}

func TestALocalOnionGivesWayToWhatTheHubUnderstands(t *testing.T) {
	for name, c := range map[string]struct {
		hub          lnwire.Features
		short, local bool
	}{
		"our hub":        {short: true, local: true},
		"an earlier hub": {hub: lnwire.Offered().Without(lnwire.LocalOnions), short: true},
		"a standard hub": {hub: rig.Standard()},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, phones := rig.Star(t, 1, 2, rig.Options{Features: c.hub})
			a, b := phones[0], phones[1]
			payLocally(a, b, some)
			w.Run()
			b.Owns(half + some)
			for _, lane := range []*rig.Lane{a.Out, b.Far.Out} {
				short := rig.Sent[*lnwire.UpdateAddShort](lane)
				rig.Equal(w, "short", len(short) == 1, c.short)
				rig.Equal(w, "local", c.short && onion.IsLocal(short[0].Onion), c.local)
			}
		})
	}
}

func TestAPayerReadsTheHubsRefusalOfALocalOnion(t *testing.T) {
	w, _, phones := rig.Star(t, 1, 2, rig.Options{})
	a, b := phones[0], phones[1]
	b.Features = lnwire.Offered().Without(lnwire.LocalOnions)
	b.Wire.Reconnect()
	w.Run()
	call := payLocally(a, b, some)
	w.Run()
	failure := rig.Answer[op.Payment](w, call).Failure
	w.Must(failure.Code == op.NoRoute && strings.Contains(failure.Message, onion.PermanentChannelFailure.String()), "the hub's failure", failure)
	rig.Equal(w, "onions that the payee cannot read", len(rig.Sent[*lnwire.UpdateAddShort](b.Far.Out)), 0)
}

// The hub would sign an update_add_htlc that cannot be decoded, and repeat it on every connection.
func TestAForwardInsideAPayeesOnionJamsNoChannel(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{})
	a, b := phones[0], phones[1]
	rig.Edit(a.Out, func(m *lnwire.UpdateAddShort) {
		forward := onion.Payload{Amount: some, Expiry: m.Expiry - uint32(b.Hint().Policy.ExpiryDelta), Channel: &b.Far.Alias}
		hops := []onion.Hop{{Node: hub.ID, Payload: forward.Encode()}, {Node: b.ID, Payload: []byte{1, 2}}}
		inner, _, err := onion.Build(curve.NewBatch(), 216, curve.Scalar{31: 1}, hops, m.Hash[:])
		w.Must(err == nil, "the onion fits", err)
		m.Onion = slices.Concat([]byte{2}, make([]byte, 49), inner)
	})
	call := payLocally(a, b, some)
	w.Run()
	rig.Equal(w, "status", rig.Answer[op.Payment](w, call).Status, op.PaymentFailed)
	b.Wire.Civil()
	b.Pay(b.Far, some).Succeeds()
}

func TestAParkedLocalOnionOutlastsARestart(t *testing.T) {
	for name, returns := range map[string]bool{"the payee returns": true, "it stays away": false} {
		t.Run(name, func(t *testing.T) {
			w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 4, HoldFor: 20 * time.Second})
			a, b := phones[0], phones[1]
			b.Wire.Cut()
			call := payLocally(a, b, some)
			w.Advance(time.Second)
			w.Must(call.Answer == nil, "it is parked")
			hub.Crash()
			a.Wire.Connect()
			if returns {
				b.Wire.Connect()
			}
			w.Advance(time.Minute)
			if got := rig.Answer[op.Payment](w, call); returns {
				b.Owns(half + some)
			} else {
				rig.Equal(w, "failure", got.Failure.Code, op.PeerOffline)
			}
		})
	}
}
