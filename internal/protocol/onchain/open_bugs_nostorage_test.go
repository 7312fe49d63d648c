package onchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOpenBugOurCloseOfAYoungerChannelIsLostIfThePeerKeepsNoBackup(t *testing.T) {
	t.Parallel()
	const balance, sweepFee ln.Sat = 150_000, 5000
	lost := func(features lnwire.Features) ln.Sat {
		w, phone, peer := rig.Pair(t, rig.Options{Alone: true, Features: features})
		w.Mine(1)
		old := phone.Backup()
		younger := w.Open(peer.Node, 2*balance, balance.Msat(), phone.Node)[0].Far
		rig.Ask[op.Channel](phone.Node, &op.Close{Channel: younger.Alias, Force: true})
		w.Mine(3)
		closed, found := w.Chain.Lookup(younger.View().ClosingTx)
		require.True(t, found)
		phone.RollBack(old)
		phone.Recover()
		phone.Wire.Connect()
		w.Mine(2 * delay)
		for _, coin := range phone.Wallet().Coins {
			if r, _ := w.Chain.Lookup(coin.OutPoint.Hash); r.Tx.TxIn[0].PreviousOutPoint.Hash == closed.ID {
				return balance - coin.Amount
			}
		}
		return balance
	}
	require.Less(t, lost(lnwire.Offered().Standard()), sweepFee, "a peer that keeps our backup")
	openbugs.ExpectOver(t, "seeds-138280883", lost(lnwire.Offered().Standard().Without(lnwire.ProvideStorage)), sweepFee, balance, "a restored node sweeps its balance")
}
