package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAPushThatTheBackupHasAsASpliceIsRepaidOnce(t *testing.T) {
	for _, repaid := range []bool{false, true} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.collect()
		backup := a.hub.Backup()
		a.phone.Wire.Cut()
		a.hub.Call(&op.Close{Channel: a.phone.Far.Alias, Force: true})
		a.Advance(time.Second)
		if repaid {
			a.windDown(12)
			require.Equal(t, pushed, a.delivered())
		}
		a.restoreHub(backup)
		require.Equal(t, pushed, a.delivered(), "the lost state had repaid it: %t", repaid)
	}
}

func TestANoteGetsNothingIfARestoredHubHasReadItsRepayment(t *testing.T) {
	rereadRepayment(t, func(hub *rig.Node, old rig.Disk) { hub.RollBack(old) })
}

func rereadRepayment(t *testing.T, goBack func(*rig.Node, rig.Disk)) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	backup := a.hub.Backup()
	a.collect()
	show := a.keepShowing(func(*lnwire.DebtNote) {})
	a.phone.Wire.Cut()
	rig.Ask[op.Splice](a.hub, &op.CancelSplice{Channel: a.phone.Far.Alias})
	a.windDown(8)
	require.Equal(t, pushed, a.delivered())
	goBack(a.hub, backup)
	a.Advance(time.Second)
	a.hub.Recover()
	show()
	a.hub.Recover() // A proof may have halted it since.
	show()
	require.Equal(t, pushed, a.delivered())
}
