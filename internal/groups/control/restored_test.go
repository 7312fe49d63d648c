package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/control"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/protocol/wallet"
)

func TestARestoredWalletReplacesNothingThatItHadSent(t *testing.T) {
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Pool: 16})
	w.Fund([]*rig.Node{hub}, 100_000_000)
	backup := hub.Backup()
	withdraw := func(key string, rate ln.FeeRate) any {
		call := hub.Call(&op.Withdraw{Key: key, Script: chaintest.Anyone, Amount: 1_000_000, FeeRate: rate})
		w.Run()
		return call.Answer
	}
	market := w.Chain.FeeRate()
	sent := []*op.Withdrawn{withdraw("first", 0).(*op.Withdrawn), withdraw("of its change", 0).(*op.Withdrawn)}
	before := w.Chain.Mempool()
	w.Chain.SetFeeRate(3 * market)
	hub.RollBack(backup)
	w.Mine(4)
	w.Advance(time.Hour)
	require.ElementsMatch(t, before, w.Chain.Mempool(), "a halted wallet neither splits nor bumps")

	hub.Recover()
	withdraw("later", 10*market)
	for _, s := range sent {
		require.True(t, slices.Contains(w.Chain.Mempool(), s.TxID))
	}
}

func TestARestoredWalletDoesNotDenyAWithdrawalThatItHasBumped(t *testing.T) {
	w := rig.New(t, 1)
	node := w.Node("node", rig.Options{})
	w.Fund([]*rig.Node{node}, 1_000_000)
	all := &op.Withdraw{Key: "all", Script: chaintest.Anyone, All: true}
	sent := rig.Ask[op.Withdrawn](node, all)
	backup := node.Backup()
	node.Call(&op.BumpTx{TxID: sent.TxID, FeeRate: 4 * w.Chain.FeeRate()})
	w.Run()
	w.Mine(6)
	node.RollBack(backup)
	w.Run()
	require.Equal(t, op.OutcomeUnknown, rig.Ask[op.Error](node, all).Code)
}

func TestARestoredWalletLooksAsFarAsASeedRestoreHasGivenAddresses(t *testing.T) {
	now := time.Unix(1_700_000_000, 0)
	chain, world := simchain.New(now), grouptest.New(1)
	cfg := control.Config{Ring: keys.NewRing(keys.Seed{1}), Shards: 1, Chain: chain.Source(), Gap: wallet.HubGap}
	g := world.NewNode().Add(group.Control, func(env group.Env) group.App { return control.Start(cfg)(env) })
	world.Run()
	disk := g.Disk()
	var script []byte
	for range wallet.PhoneGap + 100 {
		script = g.Ask(&op.NewAddress{}).(*op.Address).Script
	}
	_, err := chain.Fund(wire.NewTxOut(50_000, script))
	require.NoError(t, err)
	for range 3 {
		chain.Mine(now)
	}
	g.Stop()
	g.SetDisk(disk)
	cfg.Gap, g.Rollbacks = wallet.PhoneGap, 1
	g.Restart()
	world.Run()
	require.EqualValues(t, 50_000, g.Ask(&op.GetWallet{}).(*op.Wallet).Spendable)
}
