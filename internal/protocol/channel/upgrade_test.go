package channel_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

var released = lnwire.Offered().Without(lnwire.Allowances)

// upgrade leaves a channel as it is when an earlier release's records have just been loaded.
func upgrade(e *rig.End) { e.Tamper(func(c *channel.Channel) { c.Fees.Grace = 0 }) }

// burstAcrossAnUpgrade has a peer sign for small payments that reach its hub only after the upgrade, in a spike. It returns a large one that is held meanwhile.
func burstAcrossAnUpgrade(w *rig.World, peer *rig.End, payments int) *rig.Payment {
	hub := peer.Far
	large := holdMany(w, peer, 1, 450_000)[0]
	hub.Out.Hold()
	for range payments {
		peer.Hold(hub, 600_000)
	}
	w.Run()
	peer.Out.Hold() // its signature for all but the first is lost
	hub.Out.Release()
	w.Run()
	peer.Wire.Cut()
	moveMarket(w, 50)
	upgrade(hub)
	peer.Features = lnwire.Offered()
	peer.Wire.Reconnect()
	w.Advance(2 * time.Second)
	return large
}

func TestABurstThatWasSignedBeforeTheUpgradeIsTaken(t *testing.T) {
	for name, open := range map[string]func(t *testing.T) (*rig.World, *rig.End){
		"past the limit on a child": func(t *testing.T) (*rig.World, *rig.End) { return cheapPair(t, released, true) },
		"past the limit on fees": func(t *testing.T) (*rig.World, *rig.End) {
			w, hub, phone := reserved(t, ln.MinFeeRate)
			phone.Features, hub.Roomy = released, true
			phone.SetFeeRate(ln.MinFeeRate)
			return w, w.Open(hub, 1_000_000, 600_000_000, phone)[0].Far
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, peer := open(t)
			hub := peer.Far
			large := burstAcrossAnUpgrade(w, peer, 120)
			rig.Equal(w, "refusals", len(rig.Sent[*lnwire.Warning](hub.Out)), 0)
			w.Must(len(rig.Sent[*lnwire.UpdateAddHTLC](peer.Out)) > 100, "they are repeated")
			large.Settle()
			large.Succeeds()
		})
	}
}

func TestOpenBugABurstOfOverTwiceTheLimitIsRefusedAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	w, peer := cheapPair(t, released, true)
	burstAcrossAnUpgrade(w, peer, 300)
	refusals := rig.Sent[*lnwire.Warning](peer.Far.Out)
	for _, r := range refusals {
		w.Must(strings.Contains(string(r.Data), "too many HTLCs"), "it is refused for nothing else")
	}
	openbugs.Expect(t, "tiller-1", len(refusals) == 0, "what an honest peer has signed before the upgrade is taken", len(refusals))
}

// The peer stays on its release, so it cannot be told to wait.
func TestPaymentsThatWereHeldThroughTheUpgradeDoNotGetTheNextRefused(t *testing.T) {
	t.Parallel()
	w, peer := cheapPair(t, released, true)
	hub := peer.Far
	large := holdMany(w, peer, 1, 800_000)[0]
	rig.Equal(w, "small payments", len(holdMany(w, peer, 100, 600)), 100)
	peer.Wire.Cut()
	moveMarket(w, 50)
	upgrade(hub)
	peer.Wire.Reconnect()
	w.Run()
	for range 3 {
		holdMany(w, peer, 1, 600)
	}
	peer.Wire.Civil()
	large.Settle()
	large.Succeeds()
}

func TestAnUpgradeExcusesNoBurstOnceThereIsMoreToTake(t *testing.T) {
	for name, stake := range map[string]func(w *rig.World, cheat *rig.End){
		"its own payment": func(w *rig.World, cheat *rig.End) { holdMany(w, cheat, 1, 800_000) },
		"its own, signed with the end of a crowd": func(w *rig.World, cheat *rig.End) {
			moveMarket(w, 1)
			crowd := holdMany(w, cheat.Far, 100, 600)
			moveMarket(w, 50)
			upgrade(cheat.Far)
			cheat.Wire.Reconnect()
			w.Run()
			cheat.Far.Out.Hold()
			cheat.Hold(cheat.Far, 1000) // so that the rest goes into one commitment
			w.Run()
			for _, p := range crowd {
				p.Cancel()
			}
			cheat.Hold(cheat.Far, 800_000_000)
			w.Run()
			cheat.Far.Out.Release()
			w.Run()
		},
		"ours, for which it has not signed": func(w *rig.World, cheat *rig.End) {
			cheat.Far.Out.Hold()
			cheat.Far.Hold(cheat, 800_000_000)
			w.Run()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, cheat := cheapPair(t, released, true)
			moveMarket(w, 50)
			upgrade(cheat.Far)
			cheat.Wire.Reconnect()
			w.Run()
			stake(w, cheat)
			next := uint64(len(rig.Sent[*lnwire.UpdateAddHTLC](cheat.Out)))
			for id := range uint64(120) {
				cheat.Out.Inject(&lnwire.UpdateAddHTLC{On: cheat.On, HTLC: next + id, Amount: 600_000, Expiry: 1000, Onion: make([]byte, lnwire.OnionSize)})
			}
			w.Run()
			w.Must(strings.Contains(string(rig.Last[*lnwire.Warning](cheat.Far.Out).Data), "too many HTLCs"), "it is refused")
		})
	}
}

// burntAfterAnUpgrade has a phone that has kept quiet since the upgrade add outputs at its hub's expense. It returns what a commitment with those that the hub takes would pay.
func burntAfterAnUpgrade(t *testing.T, outputs int) ln.Sat {
	t.Helper()
	w, hub, phone := reserved(t, ln.SatPerVByte(50))
	phone.Features, hub.Roomy = released, true
	cheat := w.Open(hub, 2_000_000, 300_000_000, phone)[0].Far
	w.Advance(2 * time.Second)
	upgrade(cheat.Far)
	cheat.Wire.Reconnect()
	w.Run()
	for id := range uint64(outputs) {
		cheat.Out.Inject(&lnwire.UpdateAddHTLC{On: cheat.On, HTLC: id, Amount: 600_000, Expiry: 1000, Onion: make([]byte, lnwire.OnionSize)})
	}
	w.Run()
	v := cheat.Far.View()
	return bolt3.Cost(v.CommitFeeRate, v.HTLCs)
}

// The limit on fees is 300,000 sat.
func TestAnUpgradeExcusesAtMostTwiceTheLimitOnFees(t *testing.T) {
	for _, outputs := range []int{120, 140, 300} {
		t.Run(fmt.Sprint(outputs), func(t *testing.T) {
			t.Parallel()
			if fee := burntAfterAnUpgrade(t, outputs); fee > 600_000 {
				t.Fatalf("the hub would sign for a fee of %d sat", fee)
			}
		})
	}
}

func TestOpenBugAQuietPeerPassesTheLimitOnFeesOnceAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	fee := burntAfterAnUpgrade(t, 120)
	openbugs.Expect(t, "lantern-4", fee <= 300_000, "a commitment keeps to the limit on fees", fee)
}
