package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
)

func halfOwner(t *testing.T) (*harbor, *rig.End) {
	h := &harbor{World: rig.New(t, 1)}
	h.hub = h.Node("hub", rig.Options{Hub: true})
	h.Fund([]*rig.Node{h.hub}, 2*rig.Capacity, rig.Coin)
	return h, h.Open(h.hub, rig.Capacity, rig.Half.Msat(), h.Node("phone", rig.Options{}))[0].Far
}

func TestTheSweepOfALostStateBelongsToItsClose(t *testing.T) {
	h, phone := halfOwner(t)
	old := phone.Backup()
	phone.Wire.Cut()
	rig.Ask[op.Channel](h.hub, &op.Close{Channel: phone.Far.Alias, Force: true})
	h.Mine(8)
	want := h.export(phone.Node).by
	require.Contains(t, want, ledger.Sweep)
	phone.Restore(old)
	h.Mine(8)
	require.Equal(t, want, h.export(phone.Node).by)
}

func TestARecoveredChannelIsNeverOverdrawn(t *testing.T) {
	h, phone := halfOwner(t)
	phone.Wire.Cut()
	phone.RestoreSeed(1)
	rig.Ask[op.Channel](h.hub, &op.Close{Channel: phone.Far.Alias, Force: true})
	for range 10 {
		h.Mine(1)
		require.Zero(t, h.export(phone.Node).Channels)
	}
	x := h.export(phone.Node)
	require.InDelta(t, int64(rig.Half), int64(x.only(t, ledger.Close).Amount.Sat()), 2000)
	require.Equal(t, x.only(t, ledger.Sweep).At, x.only(t, ledger.Close).At)
}
