package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnHTLCThatTheChainHasDecidedIsNoLongerInFlight(t *testing.T) {
	t.Parallel()
	for _, settled := range []bool{false, true} {
		w := newPhoneTown(t)
		p, expiry := w.hold(stake)
		inFlight := func() []op.HTLC {
			call := w.payee.Far.Shard().Call(&op.ListHTLCs{Channels: []ln.ShortID{w.payee.Far.Alias}})
			w.Run()
			return rig.Answer[op.HTLCs](w.World, call).HTLCs
		}
		w.forceClose(w.payee.Far)
		w.Mine(2 * chain.FinalDepth)
		require.Len(t, inFlight(), 1)
		require.Equal(t, op.HTLCOnChain, inFlight()[0].Status)
		if settled {
			p.Settle()
		} else {
			w.Mine(int(expiry - w.height()))
		}
		w.Mine(4 * chain.FinalDepth)
		require.Equal(t, op.ChannelForceClosing, w.payee.Far.View().Status, "the hub's balance still waits")
		require.Empty(t, inFlight(), settled)
	}
}
