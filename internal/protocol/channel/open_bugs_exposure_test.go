package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// On a channel that an earlier release opened, it sends just what a cheat would.
func TestOpenBugAnHonestPeerThatTakesNoAllowanceIsRefusedInASpike(t *testing.T) {
	t.Parallel()
	w, peer := cheapPair(t, rig.Standard(), true)
	moveMarket(w, 50)
	holdMany(w, peer, 1, 800_000)
	for range 100 {
		peer.Hold(peer.Far, 600_000)
	}
	w.Run()
	refusals := len(rig.Sent[*lnwire.Warning](peer.Far.Out))
	openbugs.Expect(t, "edges-2", refusals == 0, "an honest peer is never refused", refusals)
}

// The channel is as an earlier release opened it, with room for 483 HTLCs.
func TestOpenBugABurstFreezesTheBalanceOfAPeerThatCannotSplice(t *testing.T) {
	t.Parallel()
	w, ours := withForeign(t, likeLND, false, ln.SatPerVByte(5), 0)
	w.Burst = true
	had := ours.View().Receivable
	held := holdMany(w, ours.Far, 120, 3000)
	w.Must(len(held) > 80, "many are in one commitment", len(held))
	for _, p := range held {
		p.Cancel()
	}
	w.Mine(10)
	w.Advance(time.Minute)
	openbugs.Expect(t, "lnd-bond", ours.View().Receivable == had, "it can send what it could before", had, ours.View().Receivable)
}
