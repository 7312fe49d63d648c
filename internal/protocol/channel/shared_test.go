package channel_test

import (
	"testing"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestWhatAPeersSplicePaysTheWalletCountsOnlyOnceMined(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	before := bob.Wallet()
	bob.Request(-50_000, op.SpliceJoin)
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{
		Key: w.Key(), Channel: alice.Alias, Amount: -300_000, Mode: op.SpliceNow, Script: rig.Ask[op.Address](bob.Node, &op.NewAddress{}).Script,
	})
	w.Advance(rest)
	bob.Agree(1)
	bob.Crash()
	rig.Equal(w, "what is pending", bob.Wallet().Pending, 50_000)
	w.Mine(3)
	rig.Equal(w, "what can be spent while the crash keeps the splice from its lock", bob.Wallet().Spendable, before.Spendable+300_000)
	bob.Wire.Connect()
	w.Run()
	rig.Equal(w, "what can be spent", bob.Wallet().Spendable, before.Spendable+350_000)
}
