package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAStandardSpliceIsRefusedOrCarriedOutOnAnyLink(t *testing.T) {
	t.Parallel()
	for name, features := range map[string]lnwire.Features{"spliced": lnwire.Offered(), "standard": rig.Standard()} {
		for _, trip := range []int{20, 100, 300, 450, 580, 590, 800} {
			w, alice, _ := rig.Pair(t, rig.Options{Features: features})
			for range 10 {
				w.Fund([]*rig.Node{alice.Node}, 100_000)
			}
			alice.Wire.Delay = time.Duration(trip) * time.Millisecond / 2
			call := alice.Call(&op.RequestSplice{Key: "k", Channel: alice.Alias, Amount: 3*rig.Coin - rig.Capacity + 900_000, Mode: op.SpliceNow})
			for range 5 {
				w.Advance(3 * time.Second)
				alice.Wire.Connect()
			}
			if trip > 580 {
				err := rig.Answer[op.Error](w, call)
				w.Must(err.Code == op.Unsupported && strings.Contains(err.Message, "faster link"), "it is refused with the way round", name, err)
				rig.Equal(w, "pauses", len(rig.Events[op.Pause](alice.Node)), 0)
				continue
			}
			w.Must(alice.Splice().Status == op.SplicePending, "it is signed", name, trip, alice.Splice())
			w.Must(len(w.Chain.Mempool()) == 1, "it is published", name, trip)
		}
	}
}

func TestAnotherImplementationGetsOneMessageATurnIfThatFits(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	alice.Wire.Delay = 50 * time.Millisecond
	bob.Out.HoldAt(lnwire.TypeTxComplete)
	alice.Request(300_000, op.SpliceNow)
	w.Advance(time.Second)
	rig.Equal(w, "additions", len(rig.Sent[*lnwire.TxAddInput](alice.Out))+len(rig.Sent[*lnwire.TxAddOutput](alice.Out)), 1)
}

func TestARequestOutlastsASlowPeriod(t *testing.T) {
	t.Parallel()
	for _, heals := range []bool{true, false} {
		w, alice, bob := standardPair(t)
		rig.Replace(bob.Out, func(*lnwire.SpliceAck) []lnwire.Message { return nil })
		rig.Replace(bob.Out, func(*lnwire.TxComplete) []lnwire.Message { return nil })
		alice.Request(300_000, op.SpliceNow)
		for block := range 3 {
			w.Advance(10 * time.Minute)
			rig.Equal(w, "pauses", len(rig.Events[op.Pause](alice.Node)), 3+block)
			w.Mine(1)
		}
		w.Must(alice.Splice().Status != op.SpliceFailed, "it waits", alice.Splice())
		if heals {
			w.Advance(time.Minute)
			w.Heal()
			w.Mine(1)
			w.Advance(rest)
			alice.Agree(1)
			continue
		}
		for range 143 {
			w.Advance(time.Minute)
			w.Mine(1)
		}
		w.Must(alice.Splice().Status == op.SpliceFailed && strings.Contains(alice.Splice().Reason, "after 144 blocks"), "it ends", alice.Splice())
		rig.Equal(w, "reserved coins", alice.Wallet().Reserved, 0)
		alice.Agree(0)
	}
}

func TestARequestFromBeforeASlowConnectionPausesNothing(t *testing.T) {
	t.Parallel()
	w, alice, _ := standardPair(t)
	alice.Wire.Cut()
	w.Run()
	alice.Request(-50_000, op.SpliceNow)
	alice.Wire.Delay = 400 * time.Millisecond
	alice.Wire.Connect()
	w.Advance(time.Minute)
	w.Must(strings.Contains(alice.Splice().Reason, "800 ms") && len(rig.Events[op.Pause](alice.Node)) == 0, "it waits, and says why", alice.Splice())
	alice.Wire.Delay = 0
	w.Mine(1)
	w.Advance(rest)
	alice.Agree(1)
}
