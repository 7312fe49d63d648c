package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// claimLate keeps a forward undecided for longer than a node watches a close, and then has the payee claim it.
func (w *town) claimLate(p *rig.Payment) {
	w.t.Helper()
	w.Mine(onchain.ForgetDepth + 10)
	w.hub.Crash()
	w.reconnect(w.payee)
	p.Settle()
	w.Run()
	require.Equal(w.t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	w.Mine(1)
}

func TestAForwardThatOutlastsAPenaltyIsInTheBooks(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	cheat := w.payer.Commitments()[0].Tx
	p, _ := w.hold(stake)
	w.payer.Stop()
	w.force(cheat)
	w.claimLate(p)
	require.Zero(t, w.exported(w.payee.Far)[ledger.Loss])
}

func TestAForwardThatOutlastsTheCloseThatLostItIsInTheBooks(t *testing.T) {
	t.Parallel()
	const dust ln.Sat = 300
	w := newTown(t)
	p, _ := w.hold(dust)
	w.payer.Wire.Cut()
	w.forceClose(w.payer)
	w.claimLate(p)
	before := w.exported(w.payee.Far)
	require.Equal(t, -dust.Msat()-rig.Policy.Fee(dust.Msat()), before[ledger.Loss])
	w.reconnect(w.payer)
	w.agree(p, true)
	require.Equal(t, before, w.exported(w.payee.Far), "the miners have it, whatever its payer learns")
}

// closeBothEndsOf has a forward settled by its payee while both channels close, and mines past every deadline.
func (w *town) closeBothEndsOf(amount ln.Sat) *rig.Payment {
	w.Chain.SetFeeRate(ln.MinFeeRate)
	p, expiry := w.hold(amount)
	w.payer.Wire.Cut()
	w.halfHeard(p)
	w.forceClose(w.payee)
	w.forceClose(w.payer.Far)
	w.Mine(1)
	w.reconnect(w.payee)
	w.Mine(int(expiry-w.height()) + delay)
	return p
}

// Neither output is worth its claim, and the payer is never told of the preimage.
func TestASmallForwardThatItsPayerTakesBackIsTheHubsLoss(t *testing.T) {
	t.Parallel()
	const small ln.Sat = 500
	twoStages := rig.Options{Features: lnwire.Offered().Without(lnwire.FixedKeys)}
	w := newMixedTown(t, rig.Options{}, twoStages, twoStages)
	p := w.closeBothEndsOf(small)
	p.Fails(op.Rejected)
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	require.Empty(t, w.Chain.Spenders(w.outputOf(w.closedBy(w.payee), small)), "the output stays the payee's")
	require.LessOrEqual(t, w.exported(w.payee.Far)[ledger.Loss], -small.Msat())
}

// With no second stage, the same amount is worth its claim.
func TestASmallBondedForwardIsCollectedOnChain(t *testing.T) {
	t.Parallel()
	bolt3test.NeedsFixed(t)
	w := newTown(t)
	p := w.closeBothEndsOf(500)
	p.Succeeds()
	require.Equal(t, op.InvoicePaid, invoiceOf(w.payee, p).Status)
	require.Zero(t, w.exported(w.payee.Far)[ledger.Loss])
}
