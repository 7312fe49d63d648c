package control_test

import (
	"testing"
	"time"

	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnOldRateIsNotTheMarkets(t *testing.T) {
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Watchful: true})
	w.Fund([]*rig.Node{hub}, 2*rig.Coin)
	hub.Lose(rig.Dead)
	w.Advance(15 * time.Minute)
	withdraw := &op.Withdraw{Key: w.Key(), Script: chaintest.Anyone, Amount: 100_000}
	for _, request := range []any{withdraw, &op.Settle{Key: w.Key()}} {
		rig.Equal(w, "the refusal", rig.Ask[op.Error](hub, request).Code, op.Unavailable)
	}
	hub.See()
	rig.Ask[op.Withdrawn](hub, withdraw)
}
