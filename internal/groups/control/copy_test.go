package control_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/control"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestACopyFromBeforeTheFirstAddressFindsEveryDeposit(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_700_000_000, 0)
	chain, world := simchain.New(now), grouptest.New(1)
	g := world.NewNode().Add(group.Control, control.Start(control.Config{Ring: keys.NewRing(keys.Seed{1}), Shards: 1, Chain: chain.Source(), Gap: 100}))
	world.Run()
	disk := g.Disk()
	var script []byte
	for range 50 {
		script = g.Ask(&op.NewAddress{}).(*op.Address).Script
	}
	_, err := chain.Fund(wire.NewTxOut(50_000, script))
	require.NoError(t, err)
	for range 3 {
		chain.Mine(now)
	}
	g.Stop()
	g.SetDisk(disk)
	g.Restart()
	world.Run()
	require.EqualValues(t, 50_000, g.Ask(&op.GetWallet{}).(*op.Wallet).Spendable)
}
