package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugAnUnnoticedRestorePaysNoOldNoteOfAnArchivedChannel(t *testing.T) {
	delivered := func(old bool) ln.Msat {
		a := newArrival(t, rig.Options{Alone: true}, rig.Options{})
		backup := a.hub.Backup()
		a.collect()
		note := a.lastNote(old)
		a.phone.Wire.Cut()
		a.hub.Restore(backup)
		a.phone.Call(&op.Close{Channel: a.phone.Alias, Force: true})
		a.Run()
		a.Mine(2304)
		for range 8 {
			a.phone.Wire.Cut()
			a.phone.Wire.Connect()
			rig.Edit(a.phone.Out, func(m *lnwire.ArrivalAnswer) { m.Note = note.Note })
			a.Advance(time.Minute)
			a.Mine(1)
			if rig.Ask[op.Recovery](a.hub, &op.GetRecovery{}).Halted {
				a.hub.Recover()
			}
		}
		return a.delivered()
	}
	require.Equal(t, pushed, delivered(false), "a note whose seal names its peer")
	openbugs.Expect(t, "oath-1", delivered(true) == pushed, "a hub pays a debt that 0.6.0 has sealed")
}
