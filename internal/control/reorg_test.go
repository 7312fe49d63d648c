package control_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/op"
)

func TestASpliceInOutlastsAReorgOfItsDeposit(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, 10*rig.Coin)
	end := w.Open(hub, rig.Capacity, 0, phone)[0].Far
	_, err := w.Chain.Fund(wire.NewTxOut(1_000_000, rig.Ask[op.Address](phone, &op.NewAddress{}).Script))
	require.NoError(t, err)
	w.Mine(1)
	end.Request(500_000, op.SpliceNow)
	w.Advance(time.Second)
	market := w.Chain.FeeRate()
	w.Chain.SetFeeRate(3 * market) // so that the new tip leaves the deposit out
	require.NoError(t, w.Chain.Reorg(w.Now(), 1))
	w.Advance(time.Second)
	w.Chain.SetFeeRate(market)
	for range 10 {
		w.Mine(1)
		w.Advance(time.Second)
	}
	w.Must(end.Splice().Status == op.SpliceLocked, "it is carried out", end.Splice())
}
