package onchain_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// tries reports whether a restored phone, which has no channel left, tries an invoice of that date.
func (w *town) tries(issued time.Time) bool {
	key := w.Key()
	call := w.payer.Call(&op.Pay{Key: key, Payee: w.payee.ID, Hash: sha256.Sum256([]byte(key)), Amount: stake.Msat(), FinalDelta: 200, Issued: issued.Unix()})
	w.Run()
	if err, refused := call.Answer.(*op.Error); refused {
		w.Must(err.Code == op.OutcomeUnknown, "the refusal is outcome_unknown")
		return false
	}
	w.Must(rig.Answer[op.Payment](w.World, call).Status == op.PaymentFailed, "the try fails")
	return true
}

// restartPhone changes the clock while the payer is off.
func (w *town) restartPhone(by time.Duration) {
	w.payer.Stop()
	w.Sim.Skip(by)
	w.Heal()
}

func TestAFastClockAtARestoreFromTheSeedRefusesNoNewInvoice(t *testing.T) {
	t.Parallel()
	for _, fast := range []time.Duration{0, 20 * time.Minute, time.Hour, 5 * time.Hour, 7 * time.Hour} {
		w := newPhoneTown(t)
		before := w.Now()
		w.payer.Stop()
		w.Sim.Skip(fast)
		w.payer.RestoreSeed(w.start - 10)
		w.Run()
		w.restartPhone(time.Minute - fast)
		w.Mine(2)
		w.Sim.Skip(time.Minute)
		after := w.Now()
		require.True(t, w.tries(after), fast)
		require.False(t, w.tries(before), "the lost state may have paid it")
		w.restartPhone(fast)
		require.True(t, w.tries(after), "the correction outlasts the clock's error")
	}
}

func TestAHubFromItsSeedAllowsForAClockThatIsAhead(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	pay := &op.Pay{Key: w.Key(), Payee: w.payee.ID, Hash: sha256.Sum256(nil), Amount: stake.Msat(), FinalDelta: 200, Issued: w.Now().Add(40 * time.Second).Unix()}
	w.hub.RestoreSeed(w.start - 10)
	w.Advance(time.Second)
	shard := w.hub.ShardOf(pay.Hash[:])
	shard.Call(pay)
	w.Run()
	require.Equal(t, op.PaymentUnknown, shard.Ask(&op.GetPayment{Hash: pay.Hash}).(*op.Payment).Status)
}

func TestASlowClockDoesNotRedateARestore(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.Mine(1)
	w.Sim.Skip(time.Hour)
	before := w.Now()
	w.payer.RestoreSeed(w.start - 10)
	w.Advance(time.Minute)
	w.restartPhone(-time.Hour)
	require.False(t, w.tries(before), "though the newest block agrees with the clock")
	w.restartPhone(time.Hour)
	w.Mine(2)
	w.restartPhone(-time.Hour)
	require.False(t, w.tries(before))
}

func TestAnOldBlockDoesNotRedateARestoreToBeforeItHappened(t *testing.T) {
	t.Parallel()
	const fast = 10 * time.Minute
	w := newPhoneTown(t)
	w.Sim.Skip(time.Hour)
	before := w.Now()
	w.payer.Stop()
	w.Sim.Skip(fast)
	w.payer.RestoreSeed(w.start - 10)
	w.Run()
	w.payer.Stop()
	w.Sim.Skip(-fast - 40*time.Minute)
	w.Mine(1)
	w.restartPhone(41 * time.Minute)
	w.Advance(time.Minute)
	require.False(t, w.tries(before))
	require.True(t, w.tries(w.Now()))
}

func TestAClockThatIsPutRightInTwoStepsRedatesARestoreTwice(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	before := w.Now()
	w.payer.Stop()
	w.Sim.Skip(25 * time.Hour)
	w.payer.RestoreSeed(w.start - 10)
	w.Run()
	w.restartPhone(-24 * time.Hour)
	w.payer.Stop()
	w.Sim.Skip(time.Minute - time.Hour)
	w.Mine(2)
	w.restartPhone(time.Hour)
	w.restartPhone(-time.Hour)
	w.Sim.Skip(time.Minute)
	require.True(t, w.tries(w.Now()))
	require.False(t, w.tries(before))
	w.restartPhone(-time.Hour)
	require.False(t, w.tries(before), "the block bounds a third step")
}

func TestAClockThatIsPutRightWhileTheNodeRunsRedatesARestore(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	before := w.Now()
	w.payer.Stop()
	w.Sim.SetClock(t, 25*time.Hour)
	w.payer.RestoreSeed(w.start - 10)
	w.Run()
	w.Sim.SetClock(t, time.Minute-25*time.Hour)
	w.Mine(2)
	w.Sim.Skip(time.Minute)
	require.True(t, w.tries(w.Now()))
	require.False(t, w.tries(before))
}
