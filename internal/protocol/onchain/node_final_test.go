package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func isFinal(to *rig.End, p *rig.Payment) bool {
	stake := to.Shard().Ask(&op.GetStake{Hash: p.Preimage.Hash()}).(*op.Stake)
	return invoiceOf(to, p).Status == op.InvoicePaid && !stake.AtRisk
}

func TestAPaidInvoiceIsFinalOnlyOnceNoCloseCanChangeIt(t *testing.T) {
	t.Parallel()
	// The payer of each story has not answered the preimage.
	begin := func(t *testing.T, amount ln.Msat) (*town, *rig.End, *rig.Payment) {
		t.Parallel()
		w := newMixedTown(t, rig.Options{}, rig.Options{Features: rig.Standard()}, rig.Options{})
		hub := w.payer.Far
		p := w.payer.Hold(hub, amount)
		w.Run()
		w.payer.Out.Hold()
		p.Settle()
		w.Run()
		require.Equal(t, op.InvoicePaid, invoiceOf(hub, p).Status)
		require.False(t, isFinal(hub, p))
		return w, hub, p
	}
	t.Run("the payer signs", func(t *testing.T) {
		w, hub, p := begin(t, 300_000)
		w.payer.Out.Release()
		w.Advance(time.Second)
		require.True(t, isFinal(hub, p))
	})
	t.Run("a close loses it", func(t *testing.T) {
		w, hub, p := begin(t, 300_000)
		w.closeUnheard(hub)
		for range 10 {
			require.False(t, isFinal(hub, p))
			w.Mine(1)
		}
	})
	t.Run("it is claimed on chain", func(t *testing.T) {
		w, hub, p := begin(t, stake.Msat())
		w.closeUnheard(hub)
		for range 3 {
			require.False(t, isFinal(hub, p))
			w.Mine(1)
		}
		w.Mine(5)
		require.True(t, isFinal(hub, p))
	})
}
