package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnAdoptedWithdrawalKeepsItsRate(t *testing.T) {
	for _, c := range []struct {
		request op.Withdraw
		blocks  int
	}{{op.Withdraw{Amount: 3_000_000}, 10}, {op.Withdraw{All: true}, 150}} {
		w := rig.New(t, 1)
		hub := w.Node("hub", rig.Options{Hub: true, AnchorReserve: 800_000})
		w.Fund([]*rig.Node{hub}, 10_000_000)
		backup := hub.Backup()
		c.request.Key, c.request.Script, c.request.FeeRate = "slow", chaintest.Anyone, w.Chain.FeeRate()
		rig.Ask[op.Withdrawn](hub, &c.request)
		before := w.Chain.Mempool()
		w.Chain.SetFeeRate(4 * c.request.FeeRate)
		hub.RollBack(backup)
		hub.Recover()
		w.Mine(c.blocks)
		require.Equal(t, before, w.Chain.Mempool())
	}
}

func TestAOnceRestoredMemberDoesNotAdoptItsSettlement(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub, phone}, 3*rig.Capacity, rig.Coin)
	phone.Override(phone.Backup())
	end := w.Open(hub, rig.Capacity, 0, phone)[0].Far
	end.Request(ln.Sat(300_000), op.SpliceAuto)
	hub.Call(&op.Settle{Key: "now"})
	w.Advance(5 * time.Second)
	require.Len(t, w.Chain.Mempool(), 1)
	before := phone.Wallet()
	phone.Crash()
	w.Heal()
	require.Equal(t, before.Coins, phone.Wallet().Coins)
}
