package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugASlowChainServerAbortsASpliceThatCoreLightningHasCompleted(t *testing.T) {
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	ours.Far.Hold(ours, large)
	w.Run()
	ours.Lookups = func([]chain.Output, func([]chain.Output)) {}
	ours.Far.Request(300_000, op.SpliceNow)
	w.Run()
	rig.Equal(w, "the peer's candidates", len(ours.Far.View().Candidates), 1)
	w.Advance(5 * time.Second)
	openbugs.Expect(t, "network-9", len(rig.Sent[*lnwire.TxAbort](ours.Out)) == 0, "we abort no splice that Core Lightning would fail the channel for")
}

func TestOpenBugACutLosesCoreLightningsSpliceInThatOurSpliceOutHasJoined(t *testing.T) {
	w, ours := withForeign(t, likeCLN, true, market, 500_000)
	ours.Request(-100_000, op.SpliceJoin)
	ours.Far.Out.HoldAt(lnwire.TypeTxComplete)
	ours.Far.Request(300_000, op.SpliceNow)
	w.Run()
	built := ours.View().Candidates[0]
	w.Must(built.LocalDelta < 0, "we have joined")
	ours.Wire.Reconnect()
	rig.Edit(ours.Far.Out, func(m *lnwire.ChannelReestablish) { m.NextFunding = nil })
	w.Run()
	ours.Pay(ours.Far, some)
	w.Run()
	last := rig.Last[*lnwire.CommitmentSigned](ours.Out).FundingTxID
	openbugs.Expect(t, "roll-21", last != nil && *last == built.Funding.Hash, "our commitments include a splice that Core Lightning keeps")
}
