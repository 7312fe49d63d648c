package channel_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

var foreignAddress = append([]byte{0, 20}, slices.Repeat([]byte{7}, 20)...)

func TestACloseToAnAddressFollowsARisingMarket(t *testing.T) {
	for _, byOpener := range []bool{true, false} {
		w, opener, closer := rig.Pair(t, rig.Options{})
		if byOpener {
			closer = opener
		}
		rig.Ask[op.Channel](closer.Node, &op.Close{Channel: closer.Alias, Script: foreignAddress})
		w.Run()
		first := closer.View().ClosingTx
		w.Chain.SetFeeRate(4 * market)
		w.Mine(2)
		require.Equal(t, first, closer.View().ClosingTx)
		w.Mine(6)
		closed := closer.View()
		require.Equal(t, op.ChannelClosed, closed.Status)
		require.Equal(t, opener.View().ClosingTx, closed.ClosingTx)
		record, _ := w.Chain.Lookup(closed.ClosingTx)
		require.True(t, slices.ContainsFunc(record.Tx.TxOut, func(out *wire.TxOut) bool { return slices.Equal(out.PkScript, foreignAddress) }))
	}
}
