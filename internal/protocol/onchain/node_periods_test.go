package onchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// endPeriod returns a check that a node's rows up to now have stayed as they are. The channel must have closed by now.
func (w *town) endPeriod(e *rig.End) (unchanged func()) {
	require.Equal(w.t, op.ChannelClosed, e.View().Status)
	until := w.Now().Truncate(time.Hour).Add(time.Hour)
	w.Advance(until.Sub(w.Now()))
	rows := func() (rows []ledger.Entry) {
		summary, err := books.Export(bookkeeper{w.World, e.Node}, func(entry *ledger.Entry) error {
			if entry.At.Before(until) {
				rows = append(rows, *entry)
			}
			return nil
		})
		require.NoError(w.t, err)
		require.True(w.t, summary.Reconciled(), "%+v", summary)
		return rows
	}
	before := rows()
	require.True(w.t, slices.ContainsFunc(before, func(e ledger.Entry) bool { return e.Kind == ledger.Close }))
	return func() {
		require.ElementsMatch(w.t, before, rows())
		w.Mine(2200) // and once the channel is archived
		require.ElementsMatch(w.t, before, rows())
	}
}

func TestALatePreimageChangesNoRowOfAClosedPeriod(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	cheat := w.payer.Commitments()[0].Tx
	p, _ := w.hold(stake)
	w.payer.Stop()
	w.force(cheat)
	w.Mine(10)
	unchanged := w.endPeriod(w.payer.Far)
	w.claimLate(p)
	unchanged()
}

func TestALateSweepChangesNoRowOfAClosedPeriod(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	r := w.startRace(w.payer, w.payee)
	require.NoError(t, w.Chain.Submit(r.timeout))
	w.Mine(int(w.delta()) - 22)
	w.Mine(3)
	w.payee.Wire.Cut()
	unchanged := w.endPeriod(w.payee.Far)
	r.finish(true)
	require.Equal(t, stake.Msat(), w.exported(w.payee.Far)[ledger.Gain])
	unchanged()
}

func TestALostPaymentRaisesAnAlarmForAHundredBlocks(t *testing.T) {
	t.Parallel()
	const small ln.Sat = 1500
	w := newTown(t)
	hub := w.payee.Far
	alarmed := func() int {
		census := hub.Shard().Call(&op.GetCensus{})
		w.Run()
		return census.Answer.(*op.Census).Alarmed
	}
	p, _ := w.hold(small)
	w.unheard(p)
	w.payee.Stop()
	w.mineUntil(300+2*w.window(), func() bool { return p.Answer != nil })
	w.Mine(95) // The close is about to be archived.
	require.Zero(t, alarmed())
	w.payee.Restart()
	w.mineUntil(10, func() bool { return w.exported(hub)[ledger.Loss] != 0 })
	w.hub.Crash()
	w.Mine(onchain.ForgetDepth - 1)
	require.Contains(t, hub.View().Alarm, "1500000 msat have been lost")
	require.Equal(t, 1, alarmed())
	w.Mine(1)
	require.Zero(t, alarmed())
}
