package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAReceiptCollectsItsOwnHTLCInAnyClose(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		ownClose, unsignedThird bool
		backedUp                int
	}{
		"the hub's own":                         {ownClose: true},
		"the hub's own, with one in the backup": {ownClose: true, backedUp: 1},
		"one that lacks a third":                {unsignedThird: true},
		"with one in the backup":                {backedUp: 1},
		"with both in the backup":               {backedUp: 2},
	} {
		for _, refusedDelta := range []uint32{190, 200, 210} {
			t.Run(fmt.Sprint(name, ", ", refusedDelta), func(t *testing.T) {
				t.Parallel()
				w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
				link, behind := w.addRouter()
				third := w.Open(link.Node, rig.Capacity, rig.Half.Msat(), w.Node("third", rig.Options{}))[0].Far
				backups := []rig.Disk{w.hub.Backup()}
				p := link.Hold(w.payee, stake.Msat())
				w.Advance(3 * time.Second)
				backups = append(backups, w.hub.Backup())
				w.payee.Out.HoldAt(lnwire.TypeUpdateFailHTLC)
				w.payAgainThrough(link, behind, p, refusedDelta)
				backups = append(backups, w.hub.Backup())
				link.Pay(link.Far, 1_000_000).Succeeds() // so that every backup lacks the close
				require.Equal(t, 2, link.View().HTLCs)
				if scene.unsignedThird {
					link.Far.Out.Hold()
					w.payAgainThrough(link, third, p, 220)
					require.Equal(t, 3, link.View().HTLCs)
				}
				link.Wire.Cut()
				link.Far.Out.Release()
				if scene.ownClose {
					w.forceClose(link.Far)
				}
				w.payee.Out.Release()
				w.Advance(time.Second)
				w.settleHeld(p)
				w.hub.RollBack(backups[scene.backedUp])
				w.hub.Recover()
				if scene.ownClose {
					w.Mine(1)
				}
				w.Heal()
				w.Mine(530 + 2*w.window())
				require.Equal(t, op.PaymentSucceeded, w.status(link, p))
				require.Equal(t, op.PaymentFailed, w.status(behind, p))
			})
		}
	}
}
