package control_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// pooledCrowd's hub has split its coin into a pool and an anchor reserve.
func pooledCrowd(t *testing.T) *crowd {
	c := newCrowd(t)
	c.Advance(11 * time.Minute)
	c.Mine(3)
	return c
}

// stall adds a user who asks for a channel and does not sign for it.
func (c *crowd) stall() *user {
	u := c.connect()
	u.wire.From(u.Node).HoldAt(lnwire.TypeFundingSigned)
	c.ask(u)
	c.pass(time.Second)
	return u
}

func TestAPeerThatDoesNotSignHoldsUpNoOtherFunding(t *testing.T) {
	c := pooledCrowd(t)
	slow := c.stall()
	c.ask(c.connect())
	c.pass(time.Second)
	c.Must(c.users[1].opened != nil && slow.call.Answer == nil, "the second goes first", c.users[1].call.Answer, slow.call.Answer)
	slow.wire.From(slow.Node).Release()
	c.pass(time.Second)
	c.served(c.users)
}

func TestAFundingWaitsForCoinsThatAnotherHolds(t *testing.T) {
	c := newCrowd(t)
	slow := c.stall()
	c.ask(c.connect())
	c.pass(2 * time.Second)
	c.Must(c.users[1].call.Answer == nil, "it is not refused", c.users[1].call.Answer)
	slow.wire.From(slow.Node).Release()
	c.pass(time.Second)
	c.served(c.users)
}

func TestStalledFundingsLeaveCoinsForSettlementsAndANewLeaderFreesTheirs(t *testing.T) {
	c := pooledCrowd(t)
	var most ln.Sat
	for range 20 {
		c.stall()
		most = max(most, c.hub.Wallet().Reserved)
	}
	held := slices.DeleteFunc(c.hub.Wallet().Coins, func(coin op.Coin) bool { return coin.ReservedBy == "" || coin.Amount < bigCoin/100 })
	c.Must(len(held) > 1 && most < bigCoin/2, "several are out, and most of the wallet is free", held, most)
	c.hub.Failover(c.hub.Control())
	c.Advance(time.Second)
	rig.Equal(c.World, "reserved", c.hub.Wallet().Reserved, 0)
}

func TestAnOpeningFailsAtOnceWhenAShardsNewLeaderHasLostIt(t *testing.T) {
	for _, held := range []lnwire.Type{lnwire.TypeAcceptChannel, lnwire.TypeFundingSigned} {
		b := newBatch(t)
		b.Connect(b.hub, b.phones[1]).From(b.phones[1]).HoldAt(held)
		b.Run()
		call := b.hub.Call(b.request)
		b.Advance(time.Second)
		b.hub.Failover(b.hub.ShardOf(b.phones[1].ID[:]))
		b.Advance(time.Second)
		rig.Equal(b.World, "code", rig.Answer[op.Error](b.World, call).Code, op.Unavailable)
		b.untouched()
		b.opens()
	}
}
