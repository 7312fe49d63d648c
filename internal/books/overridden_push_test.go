package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

func TestANoteIsPaidOnceThoughItsChannelIsNotStale(t *testing.T) {
	losses := map[string]func(*arrival, rig.Disk){
		"an override":          func(a *arrival, old rig.Disk) { a.hub.Override(old) },
		"one shard's override": func(a *arrival, old rig.Disk) { a.hub.OverrideOne(a.phone.Far.Shard(), old) },
		"an unnoticed restore": func(a *arrival, old rig.Disk) { a.hub.Restore(old) },
	}
	for loss, goBack := range losses {
		for _, lost := range []string{"the payment", "the answer", "a splice", "a repayment"} {
			t.Run(loss+" loses "+lost, func(t *testing.T) {
				a := newArrival(t, rig.Options{Alone: loss == "an unnoticed restore"}, rig.Options{})
				backup := a.hub.Backup()
				if lost == "the answer" {
					a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
					a.phone.Out.HoldAt(lnwire.TypeArrivalAnswer)
					a.send()
					backup = a.hub.Backup()
					a.phone.Out.Release()
					a.Advance(time.Second)
				} else {
					a.collect()
				}
				show := a.keepShowing(func(*lnwire.DebtNote) {})
				switch lost {
				case "a splice":
					a.windDown(4)
				case "a repayment":
					a.phone.Wire.Cut()
					rig.Ask[op.Splice](a.hub, &op.CancelSplice{Channel: a.phone.Far.Alias})
					a.windDown(5)
					a.Heal()
					a.Advance(2 * time.Minute)
				}
				goBack(a, backup)
				a.Heal()
				a.Advance(time.Minute)
				a.hub.Recover()
				for range 2 {
					show()
					require.Equal(t, op.InvoicePaid, a.status())
					require.Equal(t, pushed, a.delivered())
					a.hub.Crash()
				}
			})
		}
	}
}

func TestAnOverriddenHubPaysNoNoteWhoseRepaymentItReadBeforeAnUpgradeWasFinal(t *testing.T) {
	rig.InOwnProcess(t, func() { rereadRepaymentInFormat7(t, func(hub *rig.Node, old rig.Disk) { hub.Override(old) }) })
}
