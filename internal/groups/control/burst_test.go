package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/control"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	bigCoin ln.Sat = 1_000_000_000
	small   ln.Sat = 200_000
)

// crowd is a hub whose wallet began with one coin, and new users who each ask it for a channel.
type crowd struct {
	*rig.World
	hub   *rig.Node
	users []*user
}

type user struct {
	*rig.Node
	wire    *rig.Wire
	request *op.Open
	call    *grouptest.Call
	asked   time.Time
	waited  time.Duration
	opened  *op.Opened
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{World: rig.New(t, 1)}
	c.hub = c.Node("hub", rig.Options{Hub: true, Shards: 2, Pool: control.HubPool, AnchorReserve: 2_000_000})
	c.Fund([]*rig.Node{c.hub}, bigCoin)
	return c
}

// connect adds a user who has not asked yet.
func (c *crowd) connect() *user {
	u := &user{Node: c.Node(fmt.Sprint("user", len(c.users)), rig.Options{})}
	u.wire, u.request = c.Connect(c.hub, u.Node), &op.Open{Key: c.Key(), Channels: []op.NewChannel{{Peer: u.ID, Capacity: small}}}
	c.users = append(c.users, u)
	return u
}

func (c *crowd) ask(users ...*user) {
	c.Run()
	for _, u := range users {
		u.call, u.asked = c.hub.Call(u.request), c.Now()
	}
}

// pass lets time go by, and notes the answers.
func (c *crowd) pass(d time.Duration) {
	for range d / time.Second {
		c.Advance(time.Second)
		for _, u := range c.users {
			if u.call != nil && u.opened == nil {
				u.opened, _ = u.call.Answer.(*op.Opened)
				u.waited = c.Now().Sub(u.asked)
			}
		}
	}
}

// failover has every request that was not answered made again, as the node's front and its clients would.
func (c *crowd) failover(g *grouptest.Group) {
	c.hub.Failover(g)
	c.Heal()
	for _, u := range c.users {
		if u.call != nil && u.opened == nil {
			u.call = c.hub.Call(u.request)
		}
	}
}

// rush brings n users in a minute with no block, and runs each second's event after that second's requests.
func (c *crowd) rush(n int, at map[int]func()) {
	for second := range 60 {
		var fresh []*user
		for len(c.users) < (second+1)*n/60 {
			fresh = append(fresh, c.connect())
		}
		c.ask(fresh...)
		if event := at[second]; event != nil {
			event()
		}
		c.pass(time.Second)
	}
	c.pass(15 * time.Second)
}

// served checks that each user has one channel, whose funding the mempool took.
func (c *crowd) served(users []*user) {
	c.T.Helper()
	txs := map[chainhash.Hash]ln.Sat{}
	var waits []time.Duration
	for _, u := range users {
		c.Must(u.opened != nil, u.Name+" has a channel", u.call.Answer)
		txs[u.opened.TxID] += u.opened.Fee
		waits = append(waits, u.waited)
	}
	mempool := c.Chain.Mempool()
	for id, fee := range txs {
		record, _ := c.Chain.Lookup(id)
		c.Must(slices.Contains(mempool, id) && record.Fee == fee, "the funding was relayed, and its requests share its fee", id, record.Fee, fee)
	}
	slices.Sort(waits)
	c.T.Logf("%d channels in %d transactions; waits of %v at the median and %v at most", len(users), len(txs), waits[len(waits)/2], slices.Max(waits))
	c.Mine(3)
	for _, u := range users {
		channels := u.Channels()
		c.Must(len(channels) == 1 && channels[0].Status == op.ChannelOpen && channels[0].Funding.Hash == u.opened.TxID, u.Name+" has one open channel", channels)
	}
	c.Must(c.hub.Wallet().Reserved == 0, "no coin is held", c.hub.Wallet())
}

func crowdSize() int {
	if testing.Short() {
		return 120
	}
	return 1000
}

func TestAThousandUsersFromOneCoinWithNoBlock(t *testing.T) {
	t.Parallel()
	c := newCrowd(t)
	c.rush(crowdSize(), map[int]func(){20: func() { c.failover(c.hub.Control()) }})
	c.served(c.users)
	rig.Equal(c.World, "channels", len(c.hub.Channels()), len(c.users))
}

func TestARushLeavesCoinsForASettlement(t *testing.T) {
	t.Parallel()
	c := newCrowd(t)
	member := c.Open(c.hub, rig.Capacity, rig.Half.Msat(), c.Node("member", rig.Options{}))[0].Far
	member.Request(-100_000, op.SpliceAuto)
	c.rush(crowdSize(), map[int]func(){
		30: func() { c.failover(c.hub.Control()) },
		50: func() { c.hub.Call(&op.Settle{Key: c.Key()}) },
	})
	rig.Equal(c.World, "the splice", member.Splice().Status, op.SplicePending)
	c.served(c.users)
	rig.Equal(c.World, "the splice", member.Splice().Status, op.SpliceLocked)
}

func TestAnUnusedLargeCoinIsSplit(t *testing.T) {
	c := newCrowd(t)
	c.Advance(9 * time.Minute)
	rig.Equal(c.World, "spendable", c.hub.Wallet().Spendable, bigCoin)
	c.Advance(2 * time.Minute)
	c.Mine(3)
	c.Advance(time.Hour)
	wallet := c.hub.Wallet()
	rig.Equal(c.World, "coins, with the anchor reserve's", len(wallet.Coins), control.HubPool+8)
	c.Must(wallet.Pending == 0 && wallet.Spendable+wallet.AnchorReserve > bigCoin-10_000, "it was split once", wallet)
}

func TestPeersThatNeverSignSpoilNobodyElse(t *testing.T) {
	t.Parallel()
	c := newCrowd(t)
	var honest []*user
	for range 30 {
		bad, good := c.connect(), c.connect()
		bad.wire.From(bad.Node).HoldAt(lnwire.TypeFundingSigned)
		honest = append(honest, good)
		c.ask(bad, good)
		c.pass(2 * time.Second)
	}
	c.pass(30 * time.Second)
	c.served(honest)
	c.Must(!slices.ContainsFunc(honest, func(u *user) bool { return u.waited > 30*time.Second }), "none waited for the stream to end")
	rig.Equal(c.World, "channels", len(c.hub.Channels()), len(honest))
}

func TestARequestThatIsTooLargeFailsAlone(t *testing.T) {
	c := newCrowd(t)
	a, greedy, b := c.connect(), c.connect(), c.connect()
	greedy.request.Channels[0].Capacity = 2 * bigCoin
	c.ask(a, greedy, b)
	c.pass(time.Second)
	rig.Equal(c.World, "code", rig.Answer[op.Error](c.World, greedy.call).Code, op.InsufficientFunds)
	c.served([]*user{a, b})
}

func TestOpeningsWaitForABlockRatherThanFailToRelay(t *testing.T) {
	t.Parallel()
	c := newCrowd(t)
	for range 21 {
		c.ask(c.connect())
		c.pass(20 * time.Second)
	}
	last := c.users[20]
	c.Must(last.call.Answer == nil && len(c.Chain.Mempool()) == 20, "the last waits", last.call.Answer)
	c.Mine(1)
	c.pass(time.Second)
	c.served(c.users[20:])
}

func TestASharedFundingSurvivesAFailoverAtEveryTurn(t *testing.T) {
	t.Parallel()
	rig.Sweep(t, 20, func(t *testing.T, n int) bool {
		c := newCrowd(t)
		c.ask(c.connect())
		c.pass(time.Second)
		c.ask(c.connect(), c.connect(), c.connect())
		struck := c.AtTurn(n, func() { c.hub.Failover(c.hub.Control()) })
		c.pass(time.Minute)
		c.BeforeTurn = nil
		c.failover(c.hub.Control())
		c.pass(time.Minute)
		c.served(c.users)
		rig.Equal(c.World, "channels", len(c.hub.Channels()), 4)
		return *struck
	})
}

func TestAStuckFundingIsBumpedAndKeepsItsTxID(t *testing.T) {
	c := newCrowd(t)
	for range 3 {
		c.ask(c.connect())
		c.pass(time.Second)
	}
	c.Chain.SetFeeRate(20 * c.Chain.FeeRate())
	c.Mine(3)
	c.served(c.users)
}

func TestChannelsWhoseFundingIsDoubleSpentAreDropped(t *testing.T) {
	c := newCrowd(t)
	for range 3 {
		c.ask(c.connect())
		c.pass(time.Second)
	}
	c.hub.Call(&op.Close{Channel: c.users[1].opened.Channels[0], Force: true})
	c.hub.Crash()
	c.Heal()

	var key curve.Point
	batch := curve.NewBatch()
	batch.Public(c.hub.Ring.Wallet(false, 0), &key)
	batch.Wait()
	coin := wallet.Coin{OutPoint: c.hub.Broadcast[0].TxIn[0].PreviousOutPoint, Amount: bigCoin, Key: key}
	rival := chaintest.Spend([]wire.OutPoint{coin.OutPoint}, int64(bigCoin)/2)
	rival.TxIn[0].Witness = wallet.Sign(batch, c.hub.Ring, bolt3.NewHasher(rival), 0, coin)
	c.Must(c.Chain.Force(rival) == nil, "the rival can be mined")
	c.Mine(2)
	rig.Equal(c.World, "channels while a reorg could save them", len(c.hub.Channels()), 3)
	c.Mine(1)
	for _, n := range []*rig.Node{c.hub, c.users[0].Node, c.users[2].Node} {
		c.Must(!slices.ContainsFunc(n.Channels(), func(ch op.Channel) bool { return ch.Status != op.ChannelClosed }), n.Name+" has no channel", n.Channels())
	}
	rig.Equal(c.World, "coins", len(c.hub.Wallet().Coins), 0)
}
