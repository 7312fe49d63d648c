package channel_test

import (
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// lostCancel has a peer that is not spliced come back while the return of Alice's coin is in the mempool.
func lostCancel(t *testing.T) (w *rig.World, alice *rig.End, coinsReturn *wire.MsgTx) {
	t.Helper()
	w, alice = halfSignedSpliceIn(t, rig.Options{Features: rig.Standard()})
	w.Mine(144)
	rig.Equal(w, "the cancel", cancelling(w, alice), op.NoAnswer)
	coinsReturn = alice.Broadcast[len(alice.Broadcast)-1]
	w.Heal()
	w.Advance(rest)
	w.Must(alice.Splice().Status == op.SplicePending && alice.View().Candidates[0].Signed, "the splice is signed", alice.Splice())
	return w, alice, coinsReturn
}

func TestASpliceInWhoseCancelWasLostCanBeBumped(t *testing.T) {
	t.Parallel()
	w, alice, _ := lostCancel(t)
	first := alice.Splice()
	call := alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 4 * market, FeeLimit: 25_000})
	w.Advance(rest)
	rig.Answer[op.Channel](w, call)
	alice.Crash()
	rig.Equal(w, "another cancel", cancelling(w, alice), op.Conflict)
	reunite(w)
	last := alice.Splice()
	w.Must(last.Status == op.SpliceLocked && last.TxID != first.TxID, "the replacement has locked", last)
	rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity+300_000)
}

func TestARefusedBumpLeavesACancelStanding(t *testing.T) {
	t.Parallel()
	w, alice, coinsReturn := lostCancel(t)
	call := alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 4 * market, FeeLimit: 100})
	w.Advance(rest)
	w.Must(isError(call.Answer), "the limit binds")
	w.Must(w.Chain.Force(coinsReturn) == nil, "the return is mined")
	reunite(w)
	reunite(w)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceCancelled)
}

func TestThePeersBumpLeavesOutACancelledSpliceIn(t *testing.T) {
	t.Parallel()
	w, alice, _ := lostCancel(t)
	alice.Far.Request(-50_000, op.SpliceJoin)
	call := alice.Far.Call(&op.BumpSplice{Channel: alice.Far.Alias, FeeRate: 4 * market, FeeLimit: 25_000})
	w.Advance(rest)
	rig.Answer[op.Channel](w, call)
	reunite(w)
	alice.Agree(0)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceCancelled)
	rig.Equal(w, "what her wallet holds back", alice.Wallet().Reserved+alice.Wallet().Pending, 0)
}
