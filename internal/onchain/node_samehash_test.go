package onchain_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// collectsARetry has one attempt at an invoice fail, and the payee claim a second on chain from a restored hub.
func collectsARetry(t *testing.T, backupHasFirst bool) bool {
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	second := w.anotherPayer("second")
	p := &rig.Payment{Preimage: sha256.Sum256([]byte("retried"))}
	hash := p.Preimage.Hash()
	rig.Ask[op.Invoice](w.payee.Node, &op.AddInvoice{Hash: hash, Secret: sha256.Sum256(p.Preimage[1:]), Amount: stake.Msat()})
	old := w.hub.Backup()

	// The first attempt lacks the invoice's secret.
	w.payee.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
	w.payer.Call(&op.Pay{
		Key: w.Key(), Payee: w.payee.ID, Hash: hash, Amount: stake.Msat(), Channel: w.payer.Alias, FinalDelta: 200, Hints: [][]ln.Hop{{w.payee.Hint()}},
	})
	w.Advance(time.Second)
	require.Equal(t, 1, w.payee.Far.View().HTLCs)
	if backupHasFirst {
		old = w.hub.Backup()
	}
	w.payee.Out.Release()
	w.Advance(time.Second)
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))

	w.payAgain(second, p, stake)
	w.hub.RestoreCopy(old)
	w.payee.Call(&op.SettleInvoice{Preimage: p.Preimage})
	w.Run()
	w.Heal()
	w.Mine(320 + 2*w.window())
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	return w.status(second, p) == op.PaymentSucceeded
}

func TestOpenBugARestoredHubMissesTheRetryOfAForwardInItsBackup(t *testing.T) {
	t.Parallel()
	require.True(t, collectsARetry(t, false))
	openbugs.Expect(t, "forwards-1", collectsARetry(t, true), "the hub collects the forward that it has paid")
}
