package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestALightPhonePunishesACheatAmidTheEmptyBlocksOfAnAbsence(t *testing.T) {
	t.Parallel()
	w := newTownOf(t, lightPhone)
	p, _ := w.hold(stake)
	cheat := w.payee.Far.Commitments()[0].Tx
	p.Settle()
	p.Succeeds()
	w.hub.Stop()
	w.payee.Wire.Cut()
	w.payer.Wire.Cut()
	w.payee.Stop()
	w.Mine(700)
	w.force(cheat)
	w.Mine(700)
	w.payee.Restart()
	w.Mine(8)
	require.Contains(t, w.payee.View().CloseReason, "revoked")
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
	require.InDelta(t, int64(w.opening[w.payee.Node]+rig.Half), int64(w.worth(w.payee.Node)), float64(feeSlack))
	require.Zero(t, w.payee.Replays)
}
