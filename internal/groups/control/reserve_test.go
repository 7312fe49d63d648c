package control_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/groups/control"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAHubWithAFullPoolMakesItsReserve(t *testing.T) {
	const reserve ln.Sat = 2_000_000
	w := rig.New(t, 1)
	hub := w.Node("hub", rig.Options{Hub: true, Pool: control.HubPool, AnchorReserve: reserve})
	w.Fund([]*rig.Node{hub}, slices.Repeat([]ln.Sat{20_000_000}, 17)...)
	for range 2 {
		w.Advance(11 * time.Minute)
		w.Mine(3)
	}
	rig.Equal(w, "reserve", hub.Wallet().AnchorReserve, reserve)
	rig.Equal(w, "coins", len(hub.Wallet().Coins), 17+8)
}
