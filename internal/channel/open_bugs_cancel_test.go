package channel_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

// The peer is not spliced, and comes back while the return of Alice's coin is in the mempool.
func TestOpenBugASpliceInWhoseCancelWasLostCannotBeBumped(t *testing.T) {
	t.Parallel()
	bump := func(cancel bool) any {
		w, alice := halfSignedSpliceIn(t, rig.Options{Features: rig.Standard()})
		w.Mine(144)
		if cancel {
			rig.Equal(w, "the cancel", cancelling(w, alice), op.NoAnswer)
		}
		w.Heal()
		w.Advance(rest)
		first := alice.Splice()
		w.Must(first.Status == op.SplicePending && alice.View().Candidates[0].Signed, "the splice is signed", first)
		call := alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 4 * market, FeeLimit: 25_000})
		w.Advance(rest)
		reunite(w)
		last := alice.Splice()
		w.Must(last.Status == op.SpliceLocked && alice.View().Capacity == rig.Capacity+300_000, "the splice wins over the return", last)
		rig.Equal(w, "whether a replacement has locked", last.TxID != first.TxID, !isError(call.Answer))
		return call.Answer
	}
	require.IsType(t, &op.Channel{}, bump(false), "with no cancel")
	answer := bump(true)
	openbugs.Expect(t, "seams-7", !isError(answer), "a splice that goes ahead despite a cancel can be bumped", answer)
}
