package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestASpliceInOutlastsAReorgOfItsDeposit(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 10*rig.Coin)
	end := w.Open(hub, rig.Capacity, 0, phone)[0].Far
	deposit := rig.Ask[op.Withdrawn](hub, &op.Withdraw{Key: "k", Script: rig.Ask[op.Address](phone, &op.NewAddress{}).Script, Amount: 1_000_000})
	w.Mine(1)
	end.Request(500_000, op.SpliceNow)
	w.Advance(time.Second)
	record, _ := w.Chain.Lookup(deposit.TxID)
	input := record.Tx.TxIn[0].PreviousOutPoint
	w.Chain.Hold(input) // so that the new tip leaves the deposit out
	require.NoError(t, w.Chain.Reorg(w.Now(), 1))
	w.Advance(time.Minute)
	require.Empty(t, phone.Wallet().Coins)
	w.Chain.Release(input)
	for range 10 {
		w.Mine(1)
		w.Advance(time.Second)
	}
	w.Must(end.Splice().Status == op.SpliceLocked, "it is carried out", end.Splice())
}
