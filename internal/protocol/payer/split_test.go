package payer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestASplitAtEveryTurnOfARelay(t *testing.T) {
	t.Parallel()
	for name, moved := range map[string]func(*network) *rig.Node{
		"the payer moves":      func(w *network) *rig.Node { return w.phone.Node },
		"a routing peer moves": func(w *network) *rig.Node { return w.out[0].Far.Node },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.SweepSplits(t, 30, func(t *testing.T, split *rig.Split) {
				w := newNetwork(t, setup{hub: rig.Options{OldIDs: split.OldIDs}})
				w.Burst = true
				b := w.invoice(w.payee, large)
				split.Arm(w.hub, w.hub.SlotsOf(moved(w)))
				b.begin(w.phone.Node)
				w.Run()
				split.Finish()
				w.settle()
				for _, c := range w.hub.Channels() {
					require.Zero(t, c.HTLCs)
				}
				paid := b.status() == op.InvoicePaid
				require.Equal(t, paid, b.at(w.phone.Node).Status == op.PaymentSucceeded)
				require.Equal(t, paid, w.held() > w.began)
				require.GreaterOrEqual(t, w.held(), w.began)
				w.agree(b)
			})
		})
	}
}

// The relay is in doubt, and its parts are carried by a shard that did not exist when it began.
func TestAnOverriddenShardWaitsForPartsThatHaveMoved(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{})
	b := w.holdInvoice(large)
	b.paidBy(w.phone.Node)
	for _, out := range w.out {
		w.hub.Move(w.hub.SlotsOf(out.Far.Node))
	}
	w.hub.OverrideOne(w.phone.Far.Shard(), w.hub.Backup())
	w.settle()
	w.Mine(2)
	require.Equal(t, op.PaymentPending, b.at(w.phone.Node).Status)
	b.accept()
	require.True(t, w.agree(b))
}

// The payer and the routing peers shared a shard when the preimage came, so no other had a copy.
func TestAnOverriddenShardCollectsForPartsThatWereSettledBeforeTheyMoved(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, setup{hub: rig.Options{Shards: 1}})
	b, _, held := w.settledUnheard()
	source := w.phone.Far.Shard()
	w.phone.Stop()
	w.hub.Move(w.hub.SlotsOf(w.out[0].Far.Node, w.out[1].Far.Node))
	w.hub.OverrideOne(source, held)
	w.phone.Restart()
	w.settle()
	w.pass(10)
	w.succeeded(b.at(w.phone.Node), price.Fee(large))
	require.Greater(t, w.held(), w.began)
}
