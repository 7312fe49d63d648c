package shard_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestInputThatWaitedOutAStallDoesNotVouchForAPhone(t *testing.T) {
	for name, stale := range map[string]lnwire.Message{"a ping": &lnwire.Ping{}, "a message": &lnwire.AskHeight{}} {
		t.Run(name, func(t *testing.T) {
			w, hub, _, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor, Watchful: true})
			b.Wire.Suspend()
			w.Sim.Skip(6 * time.Second)
			hub.Wake()
			b.Out.Slip(stale)
			p := b.Far.Pay(b, some)
			w.Advance(time.Second)
			rig.Equal(w, "HTLCs sent to the phone", adds(b), 0)
			rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), 1)
			b.Wire.Resume()
			w.Advance(time.Second)
			p.Succeeds()
		})
	}
}

func TestInputThatWaitedOutAShortStallDoesNotVouchForAPhone(t *testing.T) {
	const stall = 1900 * time.Millisecond // too short for the lookout
	for name, stale := range map[string]lnwire.Message{"a ping": &lnwire.Ping{}, "a message": &lnwire.AskHeight{}} {
		for when, afterTheProbe := range map[string]bool{" is read first": false, " is read after the probe": true} {
			t.Run(name+when, func(t *testing.T) {
				w, hub, _, b := apartOn(t, rig.Options{Shards: 2, HoldFor: holdFor, Watchful: true})
				b.Wire.Suspend()
				w.Sim.Skip(stall)
				if !afterTheProbe {
					b.Out.SlipOld(stall, stale)
				}
				p := b.Far.Pay(b, some)
				w.Run()
				if afterTheProbe {
					b.Out.SlipOld(stall, stale)
				}
				w.Advance(time.Second)
				rig.Equal(w, "HTLCs sent to the phone", adds(b), 0)
				rig.Equal(w, "wakes", wakes(hub, b, op.WakePayment), 1)
				b.Wire.Resume()
				w.Advance(time.Second)
				p.Succeeds()
			})
		}
	}
}

func TestAHeldPaymentGoesOnThoughItsPayeesReturnIsReadLate(t *testing.T) {
	const late = 2 * time.Second
	w, _, a, b := asleep(t)
	p := a.Pay(b, some)
	w.Advance(time.Second)
	b.Wire.Connect()
	b.Wire.Quiet = true
	b.Out.Hold()
	w.Advance(late)
	b.Out.SlipOld(late, b.Out.Take()...)
	b.Out.Release()
	w.Advance(time.Second)
	p.Succeeds()
}
