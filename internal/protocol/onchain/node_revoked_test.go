package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// The hub's numbers then agree with the old disk, although the phone's secret has left it.
func TestOldPhoneWhoseRevocationWentAstrayLeavesTheCloseToItsPeer(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	funding, disk := w.payee.View().Funding, w.payee.Shard().Disk()
	w.payee.Out.Hold()
	w.payer.Hold(w.payee, stake.Msat())
	w.Run()
	require.NotEmpty(t, rig.Sent[*lnwire.RevokeAndAck](w.payee.Out))
	w.payee.Stop()
	w.payee.Shard().SetDisk(disk)
	w.payee.Restart()
	w.forceClose(w.payee)
	w.reconnect(w.payee)
	w.Mine(5)
	require.Empty(t, published(w.payee.Node, funding))
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
}
