package payer_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func TestARestoredHubCollectsFromAnAbsentPayerByItsBackupWithARoutingPeer(t *testing.T) {
	t.Parallel()
	for name, hasHTLC := range map[string]bool{"the disk has the HTLC": true, "it lacks it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{hub: rig.Options{Alone: true}, keepers: true})
			other := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.Node("other", rig.Options{}))[0].Far
			b, disk, later := w.settledUnheard()
			if hasHTLC {
				disk = later
			}
			for range 3 {
				for range 20 {
					w.invoice(w.payee, 1000).begin(other.Node)
				}
				w.Advance(2 * time.Second)
				w.Mine(1)
			}
			w.hub.RollBack(disk)
			w.hub.Recover()
			w.settle()
			require.Equal(t, op.PaymentSucceeded, b.awaitEnd(w.phone.Node).Status)
			w.Mine(1000)
			require.Zero(t, w.books(w.hub)[ledger.Loss])
		})
	}
}

// backedUp reports whether any blob that the hub has left with a routing peer has a bill's preimage.
func (w *network) backedUp(b *bill) bool {
	for _, out := range w.out {
		for _, m := range rig.Sent[*lnwire.PeerStorage](out.Out) {
			if plain, _ := w.hub.Ring.Unseal(out.Far.ID, m.Blob); bytes.Contains(plain, b.preimage[:]) {
				return true
			}
		}
	}
	return false
}

func TestAConnectedPayersPreimageIsBackedUpOnlyIfItDoesNotSign(t *testing.T) {
	t.Parallel()
	for name, signs := range map[string]bool{"it signs": true, "it is silent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, setup{hub: rig.Options{Alone: true}, keepers: true})
			b := w.holdInvoice(large)
			b.paidBy(w.phone.Node)
			w.phone.Out.Hold()
			b.accept()
			w.Advance(100 * time.Millisecond)
			w.Mine(1)
			if signs {
				w.phone.Out.Release()
			}
			w.Advance(6 * time.Second)
			require.Equal(t, !signs, w.backedUp(b))
		})
	}
}
