package channel_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/network/named"
)

const strangerLimit ln.Sat = 1_000_000

// crowd is a hub of several shards, with strangers that have no claim window and two customers that have it.
type crowd struct {
	*rig.World
	hub                  *rig.Node
	strangers, customers []*rig.End
}

func newCrowd(t *testing.T, strangers int, limits risk.Strangers, trusted ...ln.NodeID) *crowd {
	t.Helper()
	peers := named.Peers{}
	for _, id := range trusted {
		peers[id] = named.Peer{}
	}
	m := &crowd{World: rig.New(t, 1)}
	m.hub = m.Node("hub", rig.Options{Hub: true, Shards: 6, AnchorReserve: 2_000_000, Strangers: limits, Named: peers})
	m.Burst = true
	m.Chain.SetFeeRate(ln.SatPerVByte(5))
	m.Fund([]*rig.Node{m.hub}, 4*rig.Coin, rig.Coin, rig.Coin)
	customer := func(name string) *rig.Node {
		return m.Node(name, rig.Options{AnchorReserve: 100_000})
	}
	for _, e := range m.Open(m.hub, 10_000_000, 2_000_000_000, customer("carol"), customer("dave")) {
		m.customers = append(m.customers, e.Far)
	}
	for i := range strangers {
		poses := []lnwire.Features{rig.Plain(), rig.Standard()}
		n := m.Node(fmt.Sprint("stranger", i), rig.Options{Features: poses[i%4/3], AnchorReserve: 100_000})
		m.Fund([]*rig.Node{n}, 4_200_000)
		m.strangers = append(m.strangers, m.Open(n, 4_000_000, 0, m.hub)[0])
	}
	return m
}

// fill gives the hub something to send to each stranger.
func (m *crowd) fill() *crowd {
	for _, e := range slices.Repeat(m.strangers, 3) {
		e.Pay(e.Far, 400_000_000).Succeeds()
	}
	return m
}

func (m *crowd) stake() ln.Sat {
	var sum ln.Msat
	for _, g := range m.hub.Groups[1:] {
		sum += g.Ask(&op.GetCensus{}).(*op.Census).StrangerStake
	}
	return sum.Sat()
}

// hold returns nil for a payment that is refused as busy.
func (m *crowd) hold(from, to *rig.End, amount ln.Sat) *rig.Payment {
	p := from.Hold(to, amount.Msat())
	m.Run()
	if p.Answer != nil {
		p.Fails(op.Busy)
		return nil
	}
	return p
}

func TestStrangersOnAllShardsShareOneLimit(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 8, risk.Strangers{Limit: strangerLimit}).fill()
	carol, dave := m.customers[0], m.customers[1]
	for _, e := range m.strangers {
		e.Pay(carol, 490_000_000).Succeeds()
		carol.Pay(e, 490_000_000).Succeeds()
	}
	rig.Equal(m.World, "what one peer can pay", m.strangers[0].Far.View().Receivable, strangerLimit.Msat()/2)
	m.strangers[0].Pay(carol, 510_000_000).Fails(op.Unavailable) // as for a lack of funds
	carol.Pay(m.strangers[0], 510_000_000).Fails(op.Unavailable)
	rig.Equal(m.World, "events for the operator", len(rig.Events[op.Shortfall](m.hub)), 1)

	in, out := m.hold(m.strangers[0], carol, 499_000), m.hold(carol, m.strangers[1], 499_000)
	m.Must(in != nil && out != nil, "the limit can be used up")
	for _, fault := range []func(){func() {}, m.hub.Crash, func() { m.hub.Failover(m.hub.Control()) }} {
		fault()
		m.Heal()
		for _, e := range m.strangers {
			e.Pay(carol, 5_000_000).Fails(op.Busy)
			e.Pay(e.Far, 5_000_000).Fails(op.Busy)
			carol.Pay(e, 5_000_000).Fails(op.Busy)
			e.Far.Pay(e, 5_000_000).Succeeds() // no other HTLC expires behind it
		}
		carol.Pay(dave, 1_200_000_000).Succeeds()
		dave.Pay(carol, 1_200_000_000).Succeeds()
	}
	in.Cancel()
	out.Settle()
	m.Run()
	rig.Equal(m.World, "the stake", m.stake(), 0)
	m.strangers[2].Pay(m.strangers[3], 490_000_000).Succeeds()
}

func TestANamedPeerIsOutsideTheLimit(t *testing.T) {
	t.Parallel()
	trusted := rig.New(t, 1).Node("stranger1", rig.Options{}).ID
	m := newCrowd(t, 2, risk.Strangers{Limit: 1}, trusted)
	e, carol := m.strangers[0], m.customers[0]
	m.strangers[1].Pay(carol, 900_000_000).Succeeds()

	connect := func(scoped bool) {
		rig.Ask[op.Done](m.hub, &op.Connect{Peer: e.ID, Addrs: []string{"x"}, Scoped: scoped})
	}
	connect(true)
	e.Pay(carol, 900_000_000).Fails(op.Unavailable) // a narrow token names nobody
	connect(false)
	e.Pay(carol, 900_000_000).Fails(op.Unavailable) // nor does the admin's
	m.hub.Crash()
	m.Heal()
	e.Pay(carol, 900_000_000).Fails(op.Unavailable)
	m.Must(m.hold(m.strangers[1], carol, 50_000) != nil, "only the settings do")
	rig.Equal(m.World, "the stake", m.stake(), 0)
}

func TestAStrangersPaymentSurvivesAFailoverOfTheControlGroup(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 4, risk.Strangers{Limit: strangerLimit}).fill()
	for n, struck := 0, new(true); *struck; n++ {
		struck = m.AtTurn(n, func() { m.hub.Failover(m.hub.Control()) })
		m.strangers[n%4].Pay(m.strangers[(n+1)%4], 490_000_000).Succeeds()
	}
}

// The source reports what is left to it long before the control group hears of the move, or of what has moved.
func TestAMoveLendsNothingTwice(t *testing.T) {
	t.Parallel()
	t.Run("the move is late", func(t *testing.T) { moveLendsNothingTwice(t, true) })
	t.Run("the target's report is late", func(t *testing.T) { moveLendsNothingTwice(t, false) })
}

func moveLendsNothingTwice(t *testing.T, unannounced bool) {
	m := newCrowd(t, 4, risk.Strangers{Limit: strangerLimit})
	moved, carol := m.strangers[0], m.customers[0]
	held := m.hold(moved, carol, 490_000)
	m.Must(held != nil && m.hold(m.strangers[1], carol, 490_000) != nil, "both fit")
	target := group.Index(len(m.hub.Groups))
	id := m.hub.BeginMove(m.hub.SlotsOf(moved.Node))
	m.hub.Mail.Drop = func(from, to group.Index, _ any) bool {
		return from == target && (unannounced || to == group.Control) && m.hub.Slots().Version > 0
	}
	m.Advance(time.Second)
	m.Heal()
	m.Must(moved.Far.Shard() == m.hub.Groups[target], "the stranger has moved")
	refused := m.strangers[2].Hold(carol, 100_000_000)
	m.Advance(2 * risk.GrantWait)
	refused.Fails(op.Busy)

	m.hub.Mail.Drop = nil
	m.hub.AwaitMove(id)
	m.Advance(5 * time.Second)
	m.Must(m.hold(m.strangers[3], carol, 100_000) == nil, "the limit holds")
	held.Cancel()
	m.Run()
	m.strangers[3].Pay(carol, 490_000_000).Succeeds()
}

func TestAControlGroupThatHasGoneBackLendsNothingTwice(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 8, risk.Strangers{Limit: strangerLimit})
	m.strangers[0].Pay(m.customers[0], 1_000_000).Succeeds()
	old := m.hub.Backup()
	for _, e := range m.strangers[:2] {
		m.Must(m.hold(e, m.customers[0], 490_000) != nil, "it fits")
	}
	m.Advance(time.Minute)
	m.hub.OverrideOne(m.hub.Control(), old)
	m.Heal()
	m.Advance(time.Minute)
	for _, e := range m.strangers {
		m.Must(m.hold(e, m.customers[0], 100_000) == nil, "the limit holds")
	}
}

func TestStrangersAreRefusedInTimeWhileTheControlGroupIsDown(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 1, risk.Strangers{Limit: 10 * strangerLimit})
	e, carol := m.strangers[0], m.customers[0]
	for range 20 {
		e.Pay(carol, 100_000_000).Succeeds()
	}
	m.hub.Control().Stop()
	e.Pay(carol, 100_000_000).Succeeds() // within the lease
	for _, p := range []*rig.Payment{e.Pay(carol, 1_500_000_000), carol.Pay(e, 1_500_000_000)} {
		m.Advance(risk.GrantWait)
		p.Fails(op.Busy)
	}
	m.Heal()
	m.Advance(2 * time.Second)
	carol.Pay(e, 1_500_000_000).Succeeds()
}

func TestAnHTLCThatIsNeverCommittedSoonFreesItsRoom(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 1, risk.Strangers{Limit: strangerLimit})
	m.strangers[0].Out.HoldAt(lnwire.TypeRevokeAndAck)
	m.hold(m.strangers[0], m.strangers[0].Far, 400_000)
	rig.Equal(m.World, "the stake", m.stake(), 400_000)
	m.Advance(10 * time.Second)
	rig.Equal(m.World, "the stake", m.stake(), 0)
}

func TestALeaseThatANewLeaderHasNoUseForGoesBack(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 8, risk.Strangers{Limit: strangerLimit}).fill()
	for _, e := range m.strangers[:2] {
		e.Out.HoldAt(lnwire.TypeCommitmentSigned) // so that a restart forgets the HTLC
		m.hold(e, e.Far, 490_000)
		e.Far.Pay(e, 1000) // whose signature reserves the room
		m.Run()
	}
	for _, e := range m.strangers[2:] {
		e.Pay(e.Far, 100_000_000).Fails(op.Busy)
	}
	m.hub.Crash()
	for _, e := range m.strangers[2:] {
		e.Wire.Connect()
	}
	m.Run()
	for _, e := range m.strangers[2:] {
		e.Pay(e.Far, 490_000_000).Succeeds()
	}
}

// theft is one of the known ways to keep a hub from claiming plain HTLCs until they expire.
type theft struct {
	payments int
	amount   ln.Sat
	// prepare comes before a stranger's payments, and obstruct after them.
	prepare, obstruct func(m *crowd, e *rig.End)
	feeRate           float64
}

var thefts = map[string]theft{
	"a pinned commitment": {payments: 1, amount: 300_000, feeRate: 5, obstruct: func(m *crowd, e *rig.End) { m.Chain.Hold(e.View().Funding) }},
	"a bloated commitment": {payments: 1, amount: 300_000, feeRate: 500, obstruct: func(m *crowd, e *rig.End) {
		e.Out.HoldAt(lnwire.TypeRevokeAndAck)
		for range 25 {
			e.Hold(e.Far, 600_000)
		}
		m.Run()
	}},
	"a large, cheap splice": {payments: 1, amount: 300_000, feeRate: 400, prepare: func(m *crowd, e *rig.End) {
		m.Fund([]*rig.Node{e.Node}, slices.Repeat([]ln.Sat{15_000}, 16)...)
		m.Chain.Hold(e.View().Funding) // only until the jump
		spliceNow(m.World, e, e.Wallet().Spendable-20_000)
	}},
	"many small payments": {payments: 40, amount: 4000, feeRate: 25},
}

// rob has the strangers pay an accomplice and fall silent. It returns what the hub has paid out, and not claimed by the expiry.
func (x theft) rob(m *crowd, strangers []*rig.End) (lost ln.Sat) {
	each := func(do func(*crowd, *rig.End)) {
		for _, e := range strangers {
			if do != nil {
				do(m, e)
			}
		}
	}
	each(x.prepare)
	var held []*rig.Payment
	each(func(m *crowd, e *rig.End) {
		m.Chain.Release(e.View().Funding)
		for i := range x.payments {
			held = append(held, m.hold(e, m.customers[i%2], x.amount))
		}
	})
	held = slices.DeleteFunc(held, func(p *rig.Payment) bool { return p == nil })
	left := blocksLeft(m.World, strangers[0])
	each(x.obstruct)
	each(func(_ *crowd, e *rig.End) { vanish(e) })
	for _, p := range held {
		p.Settle()
		lost += x.amount
	}
	m.Run()
	m.Chain.SetFeeRate(ln.SatPerVByte(x.feeRate))
	pass(m.World, left)
	each(func(m *crowd, e *rig.End) {
		closing, found := m.Chain.Lookup(e.Far.View().ClosingTx)
		for i := 0; found && i < len(closing.Tx.TxOut); i++ {
			isHTLC := ln.Sat(closing.Tx.TxOut[i].Value) == (x.amount.Msat() + rig.Policy.Fee(x.amount.Msat())).Sat()
			spenders := m.Chain.Spenders(wire.OutPoint{Hash: closing.ID, Index: uint32(i)})
			if isHTLC && slices.ContainsFunc(spenders, func(r simchain.Record) bool { return r.Height != 0 }) {
				lost -= x.amount
			}
		}
	})
	return lost
}

func TestManyStrangersTogetherStealNoMoreThanTheLimit(t *testing.T) {
	t.Parallel()
	for name, x := range thefts {
		for _, limit := range []ln.Sat{strangerLimit, ln.MaxMoney} {
			t.Run(fmt.Sprint(name, ", limit ", limit), func(t *testing.T) {
				t.Parallel()
				m := newCrowd(t, 8, risk.Strangers{Limit: limit})
				lost := x.rob(m, m.strangers)
				t.Logf("the hub loses %d sat", lost)
				rig.Equal(m.World, "the loss is within the limit", lost <= strangerLimit, limit == strangerLimit)
				m.Must(lost <= m.stake(), "the metric shows it", lost, m.stake())
			})
		}
	}
}

func TestWhatACloseHasLostCountsForTwoWeeks(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 4, risk.Strangers{Limit: strangerLimit})
	thieves, next := m.strangers[:3], m.strangers[3]
	rig.Equal(m.World, "the loss", thefts["a pinned commitment"].rob(m, thieves), 900_000)
	m.hub.Mute = true // so that the thieves win the race
	for _, e := range thieves {
		e.Restart()
		m.Chain.Release(e.View().Funding)
	}
	pass(m.World, 20)
	m.hub.Mute = false
	m.Mine(1000)
	m.hub.Crash()
	m.Heal()
	m.Must(thieves[0].Far.View().Status == op.ChannelClosed, "the close is over", thieves[0].Far.View())
	m.Must(m.stake() > 900_000, "the loss counts", m.stake())
	next.Pay(m.customers[0], 300_000_000).Fails(op.Busy)
	m.Mine(1020)
	next.Pay(m.customers[0], 300_000_000).Succeeds()
}

func TestACloseThatLosesNothingFreesItsRoomAtOnce(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 1, risk.Strangers{Limit: strangerLimit}).fill()
	e, carol := m.strangers[0], m.customers[0]
	in, out := m.hold(e, carol, 200_000), m.hold(carol, e, 200_000)
	e.Wire.Cut()
	in.Settle()
	out.Settle()
	e.Far.Call(&op.Close{Channel: e.Far.Alias, Force: true})
	m.Run()
	m.Must(m.stake() >= 400_000, "both count until the chain has decided", m.stake())
	pass(m.World, 8)
	rig.Equal(m.World, "the stake", m.stake(), 0)
}

func TestAForwardThatIsGivenUpAndThenClaimedCountsAsLost(t *testing.T) {
	t.Parallel()
	m := newCrowd(t, 1, risk.Strangers{Limit: strangerLimit}).fill()
	e := m.strangers[0]
	p := m.hold(m.customers[0], e, 9000)
	left := blocksLeft(m.World, e.Far)
	e.Wire.Cut()
	e.Mute = true
	e.SetFeeRate(ln.SatPerVByte(5))
	p.Settle()
	m.Chain.SetFeeRate(ln.SatPerVByte(60))
	pass(m.World, left+30)
	m.Must(p.Failure() != nil, "the payer is refunded")
	for range 2 { // a miner takes its commitment, and then its claim
		for _, tx := range e.Broadcast {
			_ = m.Chain.Force(tx) // some are replacements of others
		}
		pass(m.World, 4)
	}
	m.Must(strings.Contains(e.Far.View().Alarm, "9000000 msat have been lost"), "the payee has claimed it", e.Far.View())
	rig.Equal(m.World, "the stake", m.stake(), 9000)
}
