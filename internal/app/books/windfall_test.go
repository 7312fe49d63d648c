package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

// neverOverdrawn mines until a close has settled, and returns the sums of its close rows.
func (h *harbor) neverOverdrawn(t *testing.T, n *rig.Node) ledger.Sums {
	for range 10 {
		h.Mine(1)
		require.GreaterOrEqual(t, int64(h.export(n).Channels), int64(0))
	}
	x := h.export(n)
	require.Zero(t, x.Channels)
	return x.by[ledger.Close]
}

func TestAPenaltyNeverOverdrawsItsChannel(t *testing.T) {
	h, phone := halfOwner(t)
	revoked := phone.Commitments()[0].Tx
	phone.Pay(phone.Far, moved).Succeeds()
	phone.Stop()
	require.NoError(t, h.Chain.Submit(revoked))
	require.InDelta(t, int64(rig.Half.Msat()-moved), int64(h.neverOverdrawn(t, h.hub).Amount), someFees)
}

func TestACloseThatPaysMoreThanAnOldDiskKnewOfNeverOverdrawsItsChannel(t *testing.T) {
	for _, force := range []bool{false, true} {
		h, phone := halfOwner(t)
		old := phone.Backup()
		phone.Far.Pay(phone, moved).Succeeds()
		h.order(h.hub, &op.Close{Channel: phone.Far.Alias, Force: force})
		phone.Wire.Cut()
		phone.Restore(old)
		require.InDelta(t, int64(moved), int64(h.neverOverdrawn(t, phone.Node).Amount), someFees)
	}
}

func TestAPaymentThatSucceedsAfterAPenaltysSweepOverdrawsNothing(t *testing.T) {
	h, phone := halfOwner(t)
	revoked := phone.Commitments()[0].Tx
	p := phone.Far.Hold(phone, moved)
	h.Run()
	phone.Wire.Cut()
	p.Settle()
	phone.Unsync() // so that it still claims the payment
	phone.Mute = true
	require.NoError(t, h.Chain.Submit(revoked))
	h.Mine(2)
	require.Positive(t, int64(h.export(h.hub).by[ledger.Sweep].Wallet))
	h.Heal()
	p.Succeeds()
	require.GreaterOrEqual(t, int64(h.export(h.hub).Channels), int64(0))
	require.InDelta(t, int64(rig.Half.Msat()+moved), int64(h.neverOverdrawn(t, h.hub).Amount), someFees)
}
