package control_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAnOpeningThatMustWaitHoldsUpNoOther(t *testing.T) {
	c := newCrowd(t)
	for range 20 {
		rig.Ask[op.Withdrawn](c.hub, &op.Withdraw{Key: c.Key(), Script: chaintest.Anyone, Amount: 10_000})
	}
	c.Chain.SetFeeRate(2 * c.Chain.FeeRate())
	c.Fund([]*rig.Node{c.hub}, slices.Repeat([]ln.Sat{rig.Coin}, 6)...)
	c.Must(len(c.Chain.Mempool()) >= 20, "the large coin has no room")
	large := c.connect()
	large.request.Channels[0].Capacity = 100 * rig.Coin
	c.ask(large)
	c.pass(time.Second)
	c.ask(c.connect())
	c.pass(2 * time.Second)
	c.Must(large.call.Answer == nil && c.users[1].opened != nil, "the small one goes first", large.call.Answer, c.users[1].call.Answer)
}

func TestARestoredNodeThatCannotReadTheChainSpendsNothing(t *testing.T) {
	w := rig.New(t, 1)
	n := w.Node("phone", rig.Options{Watchful: true})
	birth := w.Chain.Tip().Height
	w.Fund([]*rig.Node{n}, rig.Coin)
	n.RestoreSeed(birth)
	w.Run()
	done := &op.Withdraw{Key: "done", Script: chaintest.Anyone, Amount: 10_000}
	sent := rig.Ask[op.Withdrawn](n, done)
	n.Lose(rig.Dead)
	w.Advance(time.Minute)
	rig.Equal(w, "a new one", rig.Ask[op.Error](n, &op.Withdraw{Key: "new", Script: chaintest.Anyone, Amount: 10_000}).Code, op.Unavailable)
	rig.Equal(w, "a repeat", rig.Ask[op.Withdrawn](n, done), sent)
}
