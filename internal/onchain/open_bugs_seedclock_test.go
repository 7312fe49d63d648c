package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func TestOpenBugAFastClockAtARestoreFromTheSeedRefusesNewInvoices(t *testing.T) {
	t.Parallel()
	triesNewInvoice := func(fast time.Duration) bool {
		w := newPhoneTown(t)
		phone := w.payer.Node
		phone.Stop()
		w.Sim.Skip(fast)
		phone.RestoreSeed(w.start - 10)
		w.Run()
		phone.Stop()
		w.Sim.Skip(-fast)
		w.Heal()
		w.Mine(6)
		w.Sim.Skip(time.Hour)
		call := phone.Call(&op.Pay{Key: w.Key(), Payee: w.payee.ID, Hash: ln.Hash{1}, Amount: stake.Msat(), FinalDelta: 200, Issued: w.Now().Unix()})
		w.Run()
		if err, refused := call.Answer.(*op.Error); refused {
			require.Equal(t, op.OutcomeUnknown, err.Code)
			return false
		}
		require.Equal(t, op.PaymentFailed, rig.Answer[op.Payment](w.World, call).Status, "no channel is left")
		return true
	}
	require.True(t, triesNewInvoice(0), "with the right clock")
	require.True(t, triesNewInvoice(7*time.Hour), "the chain corrects a larger error")
	openbugs.Expect(t, "usher-1", triesNewInvoice(5*time.Hour), "an invoice from an hour after the restore is tried")
}
