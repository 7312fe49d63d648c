package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAHalfSignedSpliceOutWaitsForItsPeer(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	alice.Request(-300_000, op.SpliceNow)
	w.Run()
	w.Must(len(rig.Sent[*lnwire.TxSignatures](alice.Out)) == 0, "Alice has signed no input")
	alice.Wire.Cut()
	w.Run()
	w.Mine(300)
	splice := alice.Splice()
	openbugs.Expect(t, "splices-1", splice.Status == op.SpliceFailed, "a splice whose peer has vanished ends", splice.Status)
}

func TestOpenBugAPeerKeepsASignedSpliceOpen(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	bob.Mute = true
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	bob.Request(300_000, op.SpliceNow)
	w.Run()
	w.Must(len(rig.Sent[*lnwire.TxSignatures](alice.Out)) == 1, "Alice has signed")
	alice.Wire.Cut()
	w.Run()
	w.Mine(300)
	openbugs.Expect(t, "known-14", len(alice.View().Candidates) == 0, "a splice that the peer withholds ends without a force-close", alice.View().Alarm)
}

func TestOpenBugAStrictPeerKeepsASpliceInThatIsWithdrawnAtItsQuote(t *testing.T) {
	t.Parallel()
	_, e := withdrawnAtItsQuote(t, market, true)
	openbugs.Expect(t, "joints-2", len(e.View().Candidates) == 0, "a withdrawn splice-in ends by itself with any peer", e.View().Alarm)
}

func TestOpenBugACancelledSpliceOutHoldsItsMoneyInAMarketOverItsLimit(t *testing.T) {
	t.Parallel()
	w, alice, _ := rig.Pair(t, rig.Options{})
	cancelHalfSigned(w, alice, 0)
	w.Chain.SetFeeRate(ln.SatPerVByte(150))
	reunite(w)
	openbugs.Expect(t, "seams-1", len(alice.View().Candidates) == 0, "a cancel frees the money in any market", alice.View().Alarm)
}

func TestOpenBugNothingReplacesAnUndoneCloseThatAnEarlierReleaseSaw(t *testing.T) {
	t.Parallel()
	w, alice, _ := mislaidClose(t, false)
	alice.Broadcast = nil
	w.Mine(160)
	openbugs.Expect(t, "pouch-2", len(alice.Broadcast) > 0, "the node sends something that ends the channel", alice.View().Status)
}

func TestOpenBugAStandardSpliceIsRefusedOnASlowLink(t *testing.T) {
	t.Parallel()
	w, alice, _ := standardPair(t)
	alice.Wire.Delay = 400 * time.Millisecond
	call := alice.Call(&op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: 300_000, Mode: op.SpliceNow})
	w.Advance(3 * time.Second)
	w.Must(call.Answer != nil, "the request is answered")
	openbugs.Expect(t, "unlisted-45", !isError(call.Answer), "a channel can be spliced on any link", call.Answer)
}
