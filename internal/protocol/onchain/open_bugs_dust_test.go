package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// lossOfKnownDust pays a dust forward while a lane is held, and puts the payer's shard back to a state that has its HTLC.
func (w *town) lossOfKnownDust(held *rig.Lane) ln.Msat {
	p := w.payer.Hold(w.payee, 300_000)
	w.Advance(time.Second)
	old := w.hub.Backup()
	later := w.payer.Pay(w.payer.Far, 1_000_000)
	w.Advance(time.Second)
	later.Succeeds()
	held.Hold()
	p.Settle()
	w.Run()
	w.payer.Wire.Cut()
	held.Release()
	w.hub.OverrideOne(w.payer.Far.Shard(), old)
	w.Heal()
	w.Mine(400)
	require.Equal(w.T, op.PaymentSucceeded, w.status(w.payer, p))
	return -w.exported(w.payer.Far)[ledger.Loss]
}

func TestOpenBugADustForwardThatAStaleStateStillHasIsALoss(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	loss := w.lossOfKnownDust(w.payer.Far.Out)
	openbugs.Expect(t, "unlisted-37", loss >= 300_000, "a forward that was paid and not collected has a row", loss)
}

// The payer lists the HTLC as open here too, since the hub's commitment has it.
func TestADustForwardThatThePayersCloseHasSettledIsNoLoss(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	require.Zero(t, w.lossOfKnownDust(w.payer.Out))
}
