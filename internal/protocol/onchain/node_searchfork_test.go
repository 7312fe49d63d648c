package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
)

func TestASearchFindsTheForkOnAServerThatNeverSawTheOldBranch(t *testing.T) {
	t.Parallel()
	const depth = 20
	rig.Sweep(t, depth, func(t *testing.T, turn int) bool {
		w := newPhoneTown(t)
		funding := w.payee.View().Funding
		w.payee.Wire.Cut()
		w.payee.Stop()
		w.forceClose(w.payee.Far)
		birth := w.Chain.Tip().Height
		w.Mine(2)
		w.hub.Stop()
		w.payer.Stop()
		w.payee.RestoreSeed(w.Chain.Tip().Height) // too late, so that the search will have to read behind the shard
		w.Mine(depth - 2)

		w.payee.Stranger = true
		w.payee.SetBirth(birth)
		w.payee.Crash()
		struck := w.AtTurn(turn, func() {
			w.Chain.Hold(funding)
			require.NoError(t, w.Chain.Reorg(w.Now(), depth))
		})
		w.Run()
		w.BeforeTurn = nil
		w.Advance(time.Minute)
		if *struck {
			require.Empty(t, recovered(w.payee.Node), "the commitment is in no block")
		} else {
			require.Len(t, recovered(w.payee.Node), 1)
		}
		return *struck
	})
}
