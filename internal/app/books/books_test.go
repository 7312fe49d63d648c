package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/books"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/money/ledger"
)

const market = ln.FeeRate(1250)

// outside is nobody's address.
var outside = append([]byte{0, 20}, make([]byte, 20)...)

type source struct {
	*rig.Node
	world *rig.World
}

func (s source) Ask(to group.Index, request op.Request) (any, error) {
	call := s.Groups[to].Call(request)
	s.world.Sim.Run()
	return call.Answer, nil
}

func (s source) AskShards(request op.Request) (answers []any, _ error) {
	answers = make([]any, len(s.Groups)-1)
	for i := range answers {
		if to := group.Shard(i); len(s.Slots().Slots(to)) > 0 || feed.ReadsSums(request) {
			answers[i], _ = s.Ask(to, request)
		}
	}
	return answers, nil
}

// harbor is a hub of three shards and its phones.
type harbor struct {
	*rig.World
	hub    *rig.Node
	phones []*rig.End
}

func newHarbor(t *testing.T, phones int) *harbor {
	h := &harbor{}
	h.World, h.hub, h.phones = rig.Star(t, 1, phones, rig.Options{Shards: 3})
	return h
}

// export is one node's entries, and their sums by kind.
type export struct {
	*books.Summary
	entries []ledger.Entry
	by      map[ledger.Kind]ledger.Sums
}

// export fails the test unless the node's books reconcile.
func (h *harbor) export(n *rig.Node) export {
	h.T.Helper()
	x := export{by: map[ledger.Kind]ledger.Sums{}}
	var err error
	x.Summary, err = books.Export(source{n, h.World}, func(e *ledger.Entry) error {
		require.Equal(h.T, e.Amount-e.Fee, e.Wallet+e.Channels, "%+v", e)
		sums := x.by[e.Kind]
		sums.Add(e.Sums)
		x.entries, x.by[e.Kind] = append(x.entries, *e), sums
		return nil
	})
	require.NoError(h.T, err)
	require.True(h.T, x.Reconciled(), "%s: %+v", n.Name, x)
	require.NotContains(h.T, x.by, ledger.Unknown)
	return x
}

func (h *harbor) nodes() []*rig.Node {
	nodes := []*rig.Node{h.hub}
	for _, p := range h.phones {
		nodes = append(nodes, p.Node)
	}
	return nodes
}

// mine reconciles every node after each block, and so between a transaction's mining and its lock.
func (h *harbor) mine(blocks int) {
	h.T.Helper()
	for range blocks {
		h.Mine(1)
		for _, n := range h.nodes() {
			h.export(n)
		}
	}
}

// audit holds the exports of nodes at rest to their own listings, and all their fees to the chain's.
// abandoned is what they have left in outputs that are too small to claim.
func (h *harbor) audit(abandoned ln.Sat) {
	h.T.Helper()
	var paid ln.Msat
	for _, n := range h.nodes() {
		x := h.export(n)
		var coins, channels ln.Msat
		for _, c := range n.Wallet().Coins {
			require.True(h.T, h.Chain.Output(c.OutPoint).Unspent)
			coins += h.Chain.Output(c.OutPoint).Amount.Msat()
		}
		for _, c := range n.Channels() {
			if c.Status != op.ChannelClosed {
				channels += c.Local
			}
		}
		require.Equal(h.T, []ln.Msat{coins, channels}, []ln.Msat{x.Entries.Wallet, x.Entries.Channels}, n.Name)
		// What one node pays for a route, the hub earns.
		paid += x.Entries.Fee - x.by[ledger.Forwarding].Amount - x.by[ledger.Close].Amount
	}
	require.Equal(h.T, (h.minersGot() + abandoned).Msat(), paid)
}

// minersGot leaves out the faucet's transactions, which spend a coinbase.
func (h *harbor) minersGot() (fees ln.Sat) {
	for height := int32(simchain.StartHeight) + 1; height <= h.Chain.Tip().Height; height++ {
		for _, tx := range h.Chain.Block(height).Txs[1:] {
			if !slices.ContainsFunc(h.nodes(), func(n *rig.Node) bool { return sent(n, tx.ID) }) {
				continue
			}
			r, _ := h.Chain.Lookup(tx.ID)
			fees += r.Fee
		}
	}
	return fees
}

func sent(n *rig.Node, id chainhash.Hash) bool {
	return slices.ContainsFunc(n.Broadcast, func(tx *wire.MsgTx) bool { return tx.TxHash() == id })
}

func (h *harbor) order(n *rig.Node, request any) {
	h.T.Helper()
	call := n.Call(request)
	h.Advance(3 * time.Second)
	require.NotNil(h.T, call.Answer)
	require.IsNotType(h.T, &op.Error{}, call.Answer, "%+v", call.Answer)
}

func TestEveryKindOfMovementReconciles(t *testing.T) {
	h := newHarbor(t, 5)
	a, b, c, d, e := h.phones[0], h.phones[1], h.phones[2], h.phones[3], h.phones[4]
	h.audit(0)

	// Payments, over two hours and a failover. One fails, and one is still held.
	a.Pay(b, 123_456_789).Succeeds()
	h.hub.Crash()
	h.Heal()
	b.Pay(c, 7_001).Succeeds()
	h.Advance(time.Hour)
	c.Pay(a, 50_000_001).Succeeds()
	d.Pay(d.Far, 9_999).Succeeds()
	e.Far.Pay(e, 1_234_567).Succeeds()
	held := a.Hold(b, 40_000_000)
	h.Run()
	h.mine(1)
	held.Cancel()
	held.Fails(op.Rejected)
	h.audit(0)
	hub := h.export(h.hub)
	require.Equal(t, rig.Policy.Fee(123_456_789)+rig.Policy.Fee(7_001)+rig.Policy.Fee(50_000_001), hub.by[ledger.Forwarding].Amount)
	hours := slices.DeleteFunc(hub.entries, func(e ledger.Entry) bool { return e.Kind != ledger.Forwarding })
	require.Len(t, hours, 2)
	require.Equal(t, []int64{2, 123_463_790, 1}, []int64{hours[0].Forwards, int64(hours[0].Forwarded), hours[1].Forwards})
	require.Equal(t, []ln.Msat{9_999, -1_234_567}, []ln.Msat{hub.by[ledger.Receipt].Amount, hub.by[ledger.Payment].Amount})

	// A settlement with the hub's own money in it too, replaced and then given a child.
	a.Request(300_000, op.SpliceAuto)
	b.Request(-200_000, op.SpliceAuto)
	h.order(c.Node, &op.RequestSplice{Key: h.Key(), Channel: c.Alias, Amount: -150_000, Script: outside})
	d.Far.Request(400_000, op.SpliceAuto)
	e.Far.Request(-100_000, op.SpliceAuto)
	e.Request(70_000, op.SpliceAuto)
	h.Run()
	h.order(h.hub, &op.Settle{Key: h.Key()})
	h.order(h.hub, &op.BumpSettlement{ID: 1, FeeRate: 2 * market})
	h.order(h.hub, &op.BumpSettlement{ID: 1, FeeRate: 5 * market, Method: op.BumpChild})
	a.Pay(b, 1_000_003).Succeeds()
	h.mine(4)
	h.audit(0)
	winner := rig.Ask[op.Settlements](h.hub, &op.ListSettlements{ID: 1}).Settlements[0].Released[1]
	hub = h.export(h.hub)
	require.Equal(t, 5, winner.Members)
	require.Positive(t, winner.ChildFee)
	require.Equal(t, []ln.Msat{winner.HubFee.Msat(), (d.Far.Splice().Fee + e.Far.Splice().Fee).Msat()},
		[]ln.Msat{hub.by[ledger.SettlementFee].Fee, hub.by[ledger.Splice].Fee})
	require.Equal(t, ledger.Sums{Channels: -(150_000 + c.Splice().Fee).Msat(), Amount: -150_000_000, Fee: c.Splice().Fee.Msat()}, h.export(c.Node).by[ledger.Splice])
	require.Zero(t, h.export(b.Node).by[ledger.Splice].Amount, "it went to her own wallet")

	// A standard splice that the other end replaces, and a withdrawal.
	a.Request(50_000, op.SpliceNow)
	h.Advance(3 * time.Second)
	h.order(h.hub, &op.BumpSplice{Channel: a.Far.Alias, FeeRate: 3 * market})
	h.order(b.Node, &op.Withdraw{Key: h.Key(), Script: outside, Amount: 77_777})
	h.mine(4)
	h.audit(0)
	require.Equal(t, ln.Msat(-77_777_000), h.export(b.Node).by[ledger.Withdrawal].Amount)

	// Two cooperative closes, and a forced one with a payment each way that is decided on chain.
	h.order(a.Node, &op.Close{Channel: a.Alias})
	h.order(h.hub, &op.Close{Channel: b.Far.Alias})
	h.mine(4)
	h.audit(0)
	toC, fromC := d.Hold(c, 60_000_500), c.Hold(d, 70_000_700)
	h.Run()
	c.Wire.Cut()
	h.order(h.hub, &op.Close{Channel: c.Far.Alias, Force: true})
	h.mine(2)
	toC.Settle()
	fromC.Settle()
	h.Run()
	h.mine(5)
	toC.Succeeds()
	fromC.Succeeds()
	h.Mine(720)
	h.mine(10)
	h.audit(h.anchors(c))

	// The archive keeps it all.
	before := h.export(h.hub)
	h.Mine(150)
	h.hub.Crash()
	h.Heal()
	require.ElementsMatch(t, before.entries, h.export(h.hub).entries)
	for _, n := range h.nodes()[1:] {
		require.Equal(t, (2 * rig.Coin).Msat(), h.export(n).by[ledger.Deposit].Amount)
	}
}

// anchors is what lies unspent in the commitment that closed a channel.
func (h *harbor) anchors(e *rig.End) (left ln.Sat) {
	require.Equal(h.T, []op.ChannelStatus{op.ChannelClosed, op.ChannelClosed}, []op.ChannelStatus{e.View().Status, e.Far.View().Status})
	r, _ := h.Chain.Lookup(e.View().ClosingTx)
	for i := range r.Tx.TxOut {
		if out := h.Chain.Output(wire.OutPoint{Hash: r.ID, Index: uint32(i)}); out.Unspent {
			require.EqualValues(h.T, 330, out.Amount)
			left += out.Amount
		}
	}
	return left
}

func TestClosesThatShareAnAddressKeepTheirOwnEntries(t *testing.T) {
	h := newHarbor(t, 24) // more than the wallet has fresh addresses for
	for _, p := range h.phones {
		p.Call(&op.Close{Channel: p.Alias})
	}
	h.Advance(3 * time.Second)
	h.Mine(4)
	for range 3 {
		h.order(h.hub, &op.Withdraw{Key: h.Key(), Script: outside, Amount: 77_777})
	}
	h.Mine(4)
	hub := h.export(h.hub)
	sweeps := map[ln.ShortID]int{}
	for _, e := range hub.entries {
		switch e.Kind {
		case ledger.Sweep:
			sweeps[e.Channel]++
		case ledger.Close:
			require.Zero(t, e.Amount)
			require.Less(t, e.Fee, ln.Sat(5000).Msat())
		}
	}
	for _, p := range h.phones {
		require.Equal(t, 1, sweeps[p.Far.Alias])
	}
	require.Equal(t, ln.Msat(-3*77_777_000), hub.by[ledger.Withdrawal].Amount)
}

func TestAReorgTakesItsEntriesBack(t *testing.T) {
	h := newHarbor(t, 1)
	h.order(h.hub, &op.Withdraw{Key: h.Key(), Script: outside, Amount: 50_000})
	h.mine(1)
	require.Contains(t, h.export(h.hub).by, ledger.Withdrawal)
	h.Chain.Hold(h.hub.Broadcast[len(h.hub.Broadcast)-1].TxIn[0].PreviousOutPoint)
	require.NoError(t, h.Chain.Reorg(h.Now(), 1))
	h.Run()
	require.NotContains(t, h.export(h.hub).by, ledger.Withdrawal)
}

func TestAPaymentThatIsGivenBackAfterItsPreimageIsAGain(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	p := phone.Far.Hold(phone, 5_000_000)
	h.Run()
	phone.Out.Inject(&lnwire.UpdateFulfillHTLC{On: phone.On, Preimage: p.Preimage})
	p.Succeeds()
	phone.Wire.Reconnect()
	p.Cancel()
	h.Run()
	require.Equal(t, ln.Msat(5_000_000), h.export(h.hub).by[ledger.Gain].Amount)
	h.audit(0)
}

func TestAForwardThatIsPaidAfterItWasGivenUpIsALoss(t *testing.T) {
	const amount = 90_000_000
	h := &harbor{} // with a claim window the hub would not give it up
	h.World, h.hub, h.phones = rig.Star(t, 1, 2, rig.Options{Shards: 3, Features: rig.Plain()})
	from, to, history := h.phones[0], h.phones[1], rig.KeepHistory(h.hub)
	p := from.Hold(to, amount)
	h.Run()
	// The payee takes the money, but the hub cannot hear of it, since no block takes a close.
	to.Wire.Cut()
	p.Settle()
	funding := to.View().Funding
	h.Chain.Hold(funding)
	to.Mute = true
	for p.Answer == nil {
		h.Mine(1)
	}
	require.NotNil(t, p.Failure())
	h.hub.Mute, to.Mute = true, false
	h.Chain.Release(funding)
	h.mine(6)
	require.Equal(t, -amount-rig.Policy.Fee(amount), h.export(h.hub).by[ledger.Loss].Amount)
	require.True(t, history.Forwards[len(history.Forwards)-1].Failed(), "the history ends with what became of the payer's money")
	require.Equal(t, op.ChannelOpen, from.Far.View().Status)
	require.Contains(t, from.Far.View().Alarm, "have been lost")
	h.Mine(100)
	require.Empty(t, from.Far.View().Alarm)
}
