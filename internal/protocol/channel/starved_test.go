package channel_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// starvedInAPause leaves both ends paused, with no step for 13 s.
func starvedInAPause(t *testing.T, held lnwire.Type) (*rig.World, *rig.End, *rig.End) {
	w, alice, bob := standardPair(t)
	bob.Out.HoldAt(held)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	w.Must(alice.View().Paused, "Alice is paused")
	w.Starve(13 * time.Second)
	return w, alice, bob
}

func TestNoPaymentIsRefusedForAPauseThatIsOverdue(t *testing.T) {
	t.Parallel()
	for _, held := range []lnwire.Type{lnwire.TypeStfu, lnwire.TypeSpliceAck, lnwire.TypeTxComplete, lnwire.TypeTxSignatures} {
		w, alice, bob := starvedInAPause(t, held)
		p := alice.Pay(bob, some)
		alice.Shard().Step()
		bob.Out.Release()
		w.Advance(10 * time.Second)
		failure := p.Failure()
		w.Must(failure == nil || failure.Code.Retryable() && failure.Code != op.Paused, "the pause has ended first", held, failure)
		calm(w)
		alice.Agree(1)
	}
}

func TestOpenBugAPauseLastsWhileItsNodeGetsNoProcessor(t *testing.T) {
	t.Parallel()
	w, alice, _ := starvedInAPause(t, lnwire.TypeSpliceAck)
	w.Run()
	pause := rig.Events[op.Pause](alice.Node)[0]
	openbugs.Expect(t, "known-8", pause.End.Sub(pause.Start) <= 2*time.Second, "a pause lasts at most 2 s", pause.End.Sub(pause.Start))
}
