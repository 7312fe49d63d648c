package channel_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// beforeLastTxComplete returns our end once the peer has completed a splice, and its last tx_complete is held up.
func beforeLastTxComplete(t *testing.T, theirs ln.Sat) (*rig.World, *rig.End) {
	t.Helper()
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	ours.Far.Out.HoldAt(lnwire.TypeTxComplete)
	ours.Far.Request(theirs, op.SpliceNow)
	w.Run()
	return w, ours
}

// The ways in which that message never arrives.
var lastTxCompleteIsLost = map[string]func(*rig.World, *rig.End){
	"a cut":       func(*rig.World, *rig.End) {},
	"a restart":   func(_ *rig.World, ours *rig.End) { ours.Crash() },
	"a late peer": func(w *rig.World, _ *rig.End) { w.Advance(3 * time.Second) },
}

func TestASpliceThatThePeerNamesOutlastsTheLossOfItsLastTxComplete(t *testing.T) {
	t.Parallel()
	for name, lose := range lastTxCompleteIsLost {
		for _, amount := range []ln.Sat{-100_000, 100_000} {
			t.Run(fmt.Sprint(name, " ", amount), func(t *testing.T) {
				w, ours := beforeLastTxComplete(t, amount)
				built := ours.Far.View().Candidates[0].Funding
				lose(w, ours)
				ours.Wire.Reconnect()
				w.Advance(time.Second)
				rig.Equal(w, "aborts", len(rig.Sent[*lnwire.TxAbort](ours.Out)), 0)
				paysBothWays(ours)
				w.Mine(3)
				ours.Agree(0)
				rig.Equal(w, "the funding", ours.View().Funding, built)
			})
		}
	}
}

func TestCommitmentsIncludeASpliceInWhoseLastTxCompleteWasLost(t *testing.T) {
	t.Parallel()
	for name, lose := range lastTxCompleteIsLost {
		t.Run(name, func(t *testing.T) {
			w, ours := beforeLastTxComplete(t, 100_000)
			built := ours.Far.View().Candidates[0].Funding
			lose(w, ours)
			ours.Wire.Reconnect()
			rig.Edit(ours.Far.Out, func(m *lnwire.ChannelReestablish) { m.NextFunding = nil })
			w.Run()
			w.Must(rig.Last[*lnwire.ChannelReestablish](ours.Out).NextFunding == nil, "we name nothing that the peer may lack")
			rig.Equal(w, "candidates before the peer has shown that it has one", len(ours.View().Candidates), 0)
			ours.Crash()
			ours.Wire.Reconnect()
			rig.Edit(ours.Far.Out, func(m *lnwire.ChannelReestablish) { m.NextFunding = nil })
			w.Run()
			ours.Pay(ours.Far, some)
			w.Run()
			rig.Equal(w, "what the last signature is for", *rig.Last[*lnwire.CommitmentSigned](ours.Out).FundingTxID, built.Hash)
			rig.Equal(w, "signatures for its inputs", len(rig.Sent[*lnwire.TxSignatures](ours.Out)), 0)
		})
	}
}

func TestASpliceThatThePeerNeverCompletedIsDropped(t *testing.T) {
	t.Parallel()
	for _, amount := range []ln.Sat{-100_000, 100_000} {
		w, ours := withForeign(t, likeCLN, true, market, 500_000)
		ours.Far.Out.HoldAt(lnwire.TypeTxAddOutput)
		ours.Far.Request(amount, op.SpliceNow)
		w.Run()
		ours.Out.Hold()
		ours.Far.Out.Pass(2)
		w.Run()
		rig.Equal(w, "our candidates, and the peer's", [2]int{len(ours.View().Candidates), len(ours.Far.View().Candidates)}, [2]int{1, 0})
		ours.Wire.Reconnect()
		w.Advance(time.Minute)
		w.Mine(3)
		ours.Agree(0)
		rig.Equal(w, "the peer's next try", ours.Far.Splice().Status, op.SpliceLocked)
	}
}

func TestOurSpliceWithCoreLightningPaysForItsWeightOfTheSharedInput(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	spliceNow(w, ours, -100_000)
	const itsWeight = 725
	w.Must(ours.Splice().Fee >= rig.Last[*lnwire.SpliceInit](ours.Out).FeeRate.Fee(itsWeight), "the fee is enough", ours.Splice().Fee)
}

// afterUncompletedSpliceIn returns our end a minute after a cut that lost our last tx_complete, so that the peer has no candidate.
func afterUncompletedSpliceIn(t *testing.T, restart bool) (*rig.World, *rig.End) {
	t.Helper()
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	ours.Far.Out.HoldAt(lnwire.TypeTxAddOutput)
	ours.Far.Request(900_000, op.SpliceNow)
	w.Run()
	ours.Out.Hold()
	ours.Far.Out.Pass(1)
	w.Run()
	rig.Equal(w, "our candidates, and the peer's", [2]int{len(ours.View().Candidates), len(ours.Far.View().Candidates)}, [2]int{1, 0})
	rig.Ask[op.Splice](ours.Far.Node, &op.CancelSplice{Channel: ours.Far.Alias})
	ours.Wire.Reconnect()
	w.Run()
	if restart {
		ours.Crash()
		ours.Wire.Reconnect()
	}
	w.Advance(time.Minute)
	return w, ours
}

func TestASpliceInThatThePeerLacksHoldsNothingUp(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*rig.World, *rig.End){
		"agreement": func(_ *rig.World, ours *rig.End) { ours.Agree(0) },
		"our balance": func(w *rig.World, ours *rig.End) {
			before := ours.View().Spendable
			ours.Pay(ours.Far, some)
			w.Run()
			rig.Equal(w, "what we could send", before, ours.View().Spendable+some)
		},
		"payments": func(w *rig.World, ours *rig.End) {
			paysBothWays(ours)
			rig.Equal(w, "what the last signature is for", *rig.Last[*lnwire.CommitmentSigned](ours.Out).FundingTxID, ours.View().Funding.Hash)
		},
		"our splice": func(w *rig.World, ours *rig.End) {
			spliceNow(w, ours, -100_000)
			ours.Agree(1)
			w.Mine(3)
			rig.Equal(w, "status", ours.Splice().Status, op.SpliceLocked)
		},
		"our close": func(w *rig.World, ours *rig.End) {
			ours.Call(&op.Close{Channel: ours.Alias})
			w.Run()
			w.Mine(3)
			rig.Equal(w, "status", ours.View().Status, op.ChannelClosed)
		},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restart), func(t *testing.T) { check(afterUncompletedSpliceIn(t, restart)) })
		}
	}
}

func TestASpareThatThePeerSignsForBecomesACandidate(t *testing.T) {
	t.Parallel()
	w, ours := afterUncompletedSpliceIn(t, true)
	rig.Replace(ours.Far.Out, func(m *lnwire.CommitmentSigned) []lnwire.Message {
		extra := *m
		extra.FundingTxID = rig.Last[*lnwire.CommitmentSigned](ours.Out).FundingTxID
		return []lnwire.Message{&lnwire.StartBatch{On: m.On, Size: 2, MessageType: new(lnwire.TypeCommitmentSigned)}, m, &extra}
	})
	paysBothWays(ours)
	rig.Equal(w, "candidates", len(ours.View().Candidates), 1)
	rig.Equal(w, "signatures for its inputs", len(rig.Sent[*lnwire.TxSignatures](ours.Out)), 0)
}

// With coins of ours to add, our tx_complete can be the last. Core Lightning has the same words for a splice that it then lacks.
func TestAJoinedSpliceThatCoreLightningDisownsAndLacksHoldsUpNoClose(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	ours.Request(100_000, op.SpliceJoin)
	ours.Out.HoldAt(lnwire.TypeTxComplete)
	ours.Far.Request(300_000, op.SpliceNow)
	w.Run()
	w.Must(ours.View().Candidates[0].LocalDelta > 0 && len(rig.Sent[*lnwire.CommitmentSigned](ours.Out)) > 0, "we have joined and signed")
	rig.Equal(w, "the peer's candidates", len(ours.Far.View().Candidates), 0)
	rig.Ask[op.Splice](ours.Far.Node, &op.CancelSplice{Channel: ours.Far.Alias})
	ours.Wire.Reconnect()
	rig.Edit(ours.Far.Out, func(m *lnwire.TxAbort) { m.Data = []byte("next_funding_txid not recognized.") })
	w.Advance(time.Minute)
	ours.Agree(0)
	ours.Call(&op.Close{Channel: ours.Alias})
	w.Run()
	w.Mine(3)
	rig.Equal(w, "status", ours.View().Status, op.ChannelClosed)
}

// Core Lightning answers no shutdown while it keeps a splice.
func TestACloseThatThePeersSpliceHoldsUpHasAnAlarm(t *testing.T) {
	t.Parallel()
	w, ours := afterUncompletedSpliceIn(t, false)
	ours.Call(&op.Close{Channel: ours.Alias})
	for _, alarm := range []bool{false, true} { // lnd answers on the second connection
		rig.Replace(ours.Out, func(*lnwire.Shutdown) []lnwire.Message { return nil })
		w.Advance(70 * time.Second)
		rig.Equal(w, "an alarm that gives the way out", strings.Contains(ours.View().Alarm, "force-close"), alarm)
		ours.Wire.Reconnect()
	}
	w.Advance(time.Minute)
	rig.Equal(w, "the alarm once the peer has answered", ours.View().Alarm, "")
}

func TestABumpIsAnsweredWhenThePeerGivesUpItsSplice(t *testing.T) {
	t.Parallel()
	w, ours := beforeLastTxComplete(t, 100_000)
	bump := orderBump(ours, 2*market)
	w.Run()
	ours.Far.Out.Slip(&lnwire.TxAbort{On: lnwire.On{ID: ours.View().ID}})
	w.Run()
	rig.Equal(w, "the code", rig.Answer[op.Error](w, bump).Code, op.Conflict)
}

func TestCoreLightningsSpliceIsRefusedBeforeItCanBeComplete(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	ours.Far.Hold(ours, large)
	w.Run()
	ours.SetFeeRate(400 * market)
	ours.Far.Request(300_000, op.SpliceNow)
	w.Run()
	w.Must(strings.Contains(string(rig.Last[*lnwire.TxAbort](ours.Out).Data), "hold up a close"), "we have refused")
	additions := len(rig.Sent[*lnwire.TxAddInput](ours.Far.Out)) + len(rig.Sent[*lnwire.TxAddOutput](ours.Far.Out))
	w.Must(len(rig.Sent[*lnwire.TxComplete](ours.Out)) < additions, "its last addition has had no tx_complete for an answer")
}
