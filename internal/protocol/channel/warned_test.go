package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestASpliceThatThePeerHangsUpOnWaitsWithThePeersReason(t *testing.T) {
	t.Parallel()
	const words = "Splice feerate_perkw is too low"
	w, ours := withForeign(t, likeCLN, true, market, 100_000)
	theirs := ours.Far
	ours.Out.HoldAt(lnwire.TypeSpliceInit)
	ours.Request(-100_000, op.SpliceNow)
	for range 5 {
		w.Advance(time.Second)
		w.Must(len(ours.Out.Take()) == 1, "it is proposed once in this block")
		theirs.Out.Slip(&lnwire.Warning{On: theirs.On, Data: []byte(words)})
		w.Run()
		ours.Wire.Reconnect()
		ours.Out.HoldAt(lnwire.TypeSpliceInit)
		w.Advance(15 * time.Second)
		w.Must(len(ours.Out.Take()) == 0, "it is not proposed again at once")
		s := ours.Splice()
		w.Must(s.Status == op.SpliceQueued && strings.Contains(s.Reason, words), "it waits, and says why", s)
		ours.Pay(theirs, some).Succeeds()
		w.Mine(1)
	}
	reunite(w)
	rig.Equal(w, "status once the peer takes it", ours.Splice().Status, op.SpliceLocked)
}

// Core Lightning warns and hangs up if our stfu crosses its commitment_signed.
func TestWarningsThatOurStfuDrawsDoNotKeepTheChannelOffline(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, market, 100_000)
	theirs := ours.Far
	ours.Request(-100_000, op.SpliceNow)
	w.Advance(time.Minute)
	for range 3 {
		ours.Out.HoldAt(lnwire.TypeStfu)
		ours.Call(&op.BumpSplice{Channel: ours.Alias, FeeRate: 2 * market})
		w.Run()
		w.Must(len(ours.Out.Take()) == 1, "we have gone quiet")
		theirs.Out.Slip(&lnwire.Warning{On: theirs.On, Data: []byte("STFU but you still have updates pending?")})
		w.Run()
		ours.Wire.Reconnect()
		w.Advance(5 * time.Second)
		rig.Equal(w, "the alarm", ours.View().Alarm, "")
		ours.Pay(theirs, some).Succeeds()
	}
}

func TestWrongSignaturesAfterPausesKeepAChannelOfflineOnlyBriefly(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, market, 100_000)
	theirs := ours.Far
	for try := range 2 {
		if try == 0 {
			ours.Request(-100_000, op.SpliceNow)
		} else {
			ours.Call(&op.BumpSplice{Channel: ours.Alias, FeeRate: 2 * market})
		}
		w.Advance(time.Second)
		rig.Equal(w, "candidates", len(ours.View().Candidates), try+1)
		theirs.Out.Slip(&lnwire.CommitmentSigned{On: theirs.On})
		w.Run()
		ours.Wire.Reconnect()
		w.Advance(time.Second)
	}
	w.Must(!ours.View().Online, "the channel sits out")
	w.Advance(4 * time.Second)
	ours.Pay(theirs, some).Succeeds()
}

func TestQuickBlocksDoNotMakeADisputeOfARefusedSplice(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, market, 100_000)
	theirs := ours.Far
	ours.Out.HoldAt(lnwire.TypeSpliceInit)
	ours.Request(-100_000, op.SpliceNow)
	for range 3 {
		w.Advance(time.Second)
		w.Must(len(ours.Out.Take()) == 1, "it is proposed once in this block")
		theirs.Out.Slip(&lnwire.Warning{On: theirs.On, Data: []byte("Splice feerate_perkw is too low")})
		w.Run()
		ours.Wire.Reconnect()
		ours.Out.HoldAt(lnwire.TypeSpliceInit)
		w.Advance(5 * time.Second)
		w.Must(ours.View().Online, "the channel is back at once")
		w.Mine(1)
	}
}

func TestASpliceThatAWarningHasFailedIsNotCarriedOut(t *testing.T) {
	t.Parallel()
	for name, amount := range map[string]ln.Sat{"out": -100_000, "in": 100_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, ours := withForeign(t, likeCLN, true, market, 100_000)
			w.Fund([]*rig.Node{ours.Node}, 1_000_000)
			theirs, before := ours.Far, ours.View().Capacity
			warning := &lnwire.Warning{On: theirs.On, Data: []byte("no")}
			rig.Replace(theirs.Out, func(*lnwire.SpliceAck) []lnwire.Message { return []lnwire.Message{warning} })
			ours.Request(amount, op.SpliceNow)
			w.Advance(5 * time.Second)
			ours.Wire.Cut()
			w.Mine(150)
			theirs.Out.Release()
			rig.Replace(theirs.Out, func(ack *lnwire.SpliceAck) []lnwire.Message { return []lnwire.Message{warning, ack} })
			ours.Wire.Connect()
			w.Advance(time.Minute)
			reunite(w)
			rig.Equal(w, "status", ours.Splice().Status, op.SpliceFailed)
			rig.Equal(w, "capacity", ours.View().Capacity, before)
		})
	}
}
