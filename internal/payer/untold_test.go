package payer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/op"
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
