package settlement_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestOnlySixteenSettlementsAreInARoundAtOnce(t *testing.T) {
	const all, atOnce = 20, 16
	h := newHarbor(t, all, rig.Options{Shards: 2, MaxMembers: 1})
	h.Fund([]*rig.Node{h.hub}, slices.Repeat([]ln.Sat{rig.Coin}, all)...)
	h.request(h.phones...)
	for round, order := range []func(){
		func() { h.hub.Call(&op.Settle{Key: h.Key()}) },
		func() {
			for _, s := range h.list().Settlements {
				rig.Ask[op.Settlement](h.hub, &op.BumpSettlement{ID: s.ID, FeeRate: 2 * market})
			}
		},
	} {
		for _, p := range h.phones {
			p.Out.HoldAt(lnwire.TypeAttemptSigned)
		}
		order()
		h.Advance(brief)
		committing := slices.DeleteFunc(h.list().Settlements, func(s op.Settlement) bool { return s.Status != op.SettlementCommitting })
		rig.Equal(h.World, "settlements that have paused their members", len(committing), atOnce)
		h.Heal()
		h.Advance(brief)
		for _, s := range h.list().Settlements {
			rig.Equal(h.World, "transactions", len(s.Released), round+1)
		}
	}
	rig.Equal(h.World, "settlements", len(h.list().Settlements), all)
	h.Mine(3)
	h.locked(h.phones...)
}

func TestAnOrderJustAfterAFailoverWaitsForPhonesToComeBack(t *testing.T) {
	h := queued(t, 3)
	h.hub.Crash()
	h.settle(700 * time.Millisecond)
	h.phones[0].Wire.Connect()
	h.phones[1].Wire.Connect()
	h.Advance(2 * time.Second)
	rig.Equal(h.World, "members, without the phone that stays away", len(h.last().Members), 2)
}
