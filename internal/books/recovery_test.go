package books_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/books"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/op"
)

// A phone looks for lost channels whenever its peer names one that it lacks, as after a crash in an opening.
func TestTheSearchForLostChannelsLeavesAKnownOneAlone(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	rig.Ask[op.Done](phone.Node, &op.Connect{Peer: h.hub.ID, Addrs: []string{"hub"}})
	phone.Far.Out.Inject(&lnwire.ChannelReestablish{On: lnwire.On{ID: ln.ChannelID{1}}, NextCommitment: 1, MyCurrentPoint: h.hub.ID})
	h.Run()
	require.Contains(t, phone.Log.String(), "looking for money")
	before := h.export(phone.Node).by[books.Deposit]

	phone.Wire.Cut()
	phone.Broadcast = nil
	rig.Ask[op.Channel](h.hub, &op.Close{Channel: phone.Far.Alias, Force: true})
	h.mine(6)
	for _, tx := range phone.Broadcast {
		require.Equal(t, phone.Broadcast[0].TxHash(), tx.TxHash(), "two sweeps compete")
	}
	after := h.export(phone.Node)
	require.Equal(t, before, after.by[books.Deposit])
	require.InDelta(t, int64(rig.Half), int64(after.by[books.Sweep].Wallet.Sat()), 2000)
	require.Len(t, phone.Channels(), 1)
}
