package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// startSlowly restarts a phone, and lets its hub's messages through as far as one of a type.
func startSlowly(w *rig.World, phone *rig.End, until lnwire.Message) {
	phone.Crash()
	phone.Wire.Connect()
	phone.Far.Out.HoldAt(until.Type())
	w.Run()
}

func TestAPaymentAfterAStartWaitsToHearThatAnEarlierOneHasFailed(t *testing.T) {
	w, a, b := dialling(t)
	most := rig.Half.Msat() * 8 / 10
	held := a.Hold(b, most)
	w.Run()
	a.Wire.Cut()
	held.Cancel()
	w.Advance(time.Second)

	startSlowly(w, a, &lnwire.UpdateFailHTLC{})
	require.True(t, a.View().Online)
	second := a.Pay(b, most)
	w.Advance(time.Second)
	require.Nil(t, second.Answer)
	a.Far.Out.Release()
	second.Succeeds()
}

func TestAHeldPaymentDelaysOnlyWhatNeedsItsMoney(t *testing.T) {
	w, a, b := dialling(t)
	most := rig.Half.Msat() * 8 / 10
	held := a.Hold(b, most)
	w.Run()
	a.Pay(b, most).Fails(op.InsufficientFunds)
	a.Crash()
	a.Wire.Connect()
	w.Run()
	second := a.Pay(b, most)
	a.Pay(b, some).Succeeds()
	w.Advance(6 * time.Second)
	second.Fails(op.Busy) // No message says that the hub has told all.
	a.Pay(b, rig.Half.Msat()).Fails(op.InsufficientFunds)
	held.Settle()
	held.Succeeds()
	second.Call = a.Call(second.Request)
	second.Fails(op.InsufficientFunds)
}

func TestEverythingAfterAStartIncludesASpliceThatHasConfirmed(t *testing.T) {
	const added ln.Sat = 400_000
	for _, hubAnswers := range []bool{true, false} {
		w, a, _ := dialling(t)
		a.Request(added, op.SpliceNow)
		w.Run()
		a.Wire.Cut()
		w.Mine(6)
		a.Crash()
		listing := a.Shard().Call(&op.ListChannels{Live: true, Current: true})
		out := a.Call(&op.RequestSplice{Key: "all", Channel: a.Alias, All: true, Mode: op.SpliceNow})
		w.Advance(time.Second)
		if !hubAnswers {
			w.Advance(5 * time.Second)
			require.Equal(t, op.Unavailable, out.Answer.(*op.Error).Code)
			continue
		}
		a.Wire.Connect()
		w.Run()
		require.Greater(t, rig.Answer[op.Channels](w, listing).Channels[0].Spendable, rig.Half.Msat())
		require.Greater(t, -rig.Answer[op.Splice](w, out).Amount, rig.Half)
	}
}
