package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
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
