package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// tooLarge is more than a first channel's spare room. A payer of the rig can send four.
const tooLarge ln.Msat = 260_000_000

func (a *arrival) richPayer() {
	a.payer = a.Open(a.hub, 3_000_000, 2_000_000_000, a.Node("rich", rig.Options{}))[0].Far
}

func (a *arrival) payByPolicy(n *rig.Node, amount ln.Msat) *op.Pay {
	a.pay = a.byPolicy(n, paysTheFee, 0, amount)
	a.send()
	require.Equal(a.T, op.PaymentSucceeded, a.payment().Status)
	return a.pay
}

func (a *arrival) pass(blocks int) {
	for range blocks {
		a.Heal()
		a.Advance(40 * time.Second)
		a.mine(1)
	}
}

func holds(n *rig.Node) (sum ln.Msat) {
	for _, c := range n.Channels() {
		if c.Status == op.ChannelOpen {
			sum += c.Local
		}
	}
	return sum
}

func TestPaymentsThatComeWhileOneIsSplicedInJoinTheSameChannel(t *testing.T) {
	rig.Sweep(t, 5, func(t *testing.T, n int) bool {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.richPayer()
		before := a.phone.View().Local
		for range 3 {
			a.payByPolicy(a.phone.Node, tooLarge)
		}
		a.pass(min(n, 10))
		a.hub.Failover(a.hub.ShardOf(a.phone.ID[:]))
		a.phone.Restart()
		a.pass(14)
		require.Len(t, a.phone.Channels(), 1)
		require.Equal(t, before+3*(tooLarge-openingFee), a.phone.View().Local)
		require.Equal(t, op.InvoicePaid, a.status())
		return n < 10
	})
}

func TestANewUsersPaymentsThatComeTogetherShareOneChannel(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	n, _ := a.newcomer()
	pays := []*op.Pay{a.byPolicy(n, paysTheFee, 0, tooLarge), a.byPolicy(n, paysTheFee, 0, 2*tooLarge), a.byPolicy(n, paysTheFee, 0, 2*tooLarge)}
	for _, pay := range pays {
		a.payer.Call(pay)
	}
	a.Advance(5 * time.Second)
	for _, a.pay = range pays {
		require.Equal(t, op.PaymentSucceeded, a.payment().Status)
	}
	a.pass(12)
	require.Len(t, n.Channels(), 1)
	require.Equal(t, 5*tooLarge-3*openingFee, holds(n))
}

func TestQueuedPushesOfAChannelThatClosesComeByNewChannels(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	before := a.phone.View().Local
	pays := []*op.Pay{a.payByPolicy(a.phone.Node, tooLarge), a.payByPolicy(a.phone.Node, tooLarge), a.payByPolicy(a.phone.Node, tooLarge)}
	a.phone.Tamper((*channel.Channel).Close) // A phone of 0.6.0 does not refuse this.
	a.pass(20)
	for _, a.pay = range pays {
		require.Equal(t, op.InvoicePaid, a.status())
	}
	require.Equal(t, 2*(tooLarge-openingFee), holds(a.phone.Node))
	require.Equal(t, (before + tooLarge - openingFee).Sat(), a.phone.Wallet().Spendable)
}

func TestTheNoteOfAQueuedPushIsRenewedOnTheNewFunding(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	a.payByPolicy(a.phone.Node, tooLarge)
	second, old := a.payByPolicy(a.phone.Node, tooLarge), a.phone.View().Funding
	a.pass(3)
	a.Advance(time.Second)
	require.NotEqual(t, old, a.phone.View().Funding)
	a.phone.Wire.Reconnect()
	a.Run()
	var shown wire.OutPoint
	for _, m := range rig.Sent[*lnwire.ArrivalAnswer](a.phone.Out) {
		if m.Hash == second.Hash && m.Note != nil {
			shown = m.Note.Funding
		}
	}
	require.Equal(t, a.phone.View().Funding, shown)
}

func TestASmallFirstPaymentCanBeSpentButForTheQuotedReserve(t *testing.T) {
	const amount ln.Msat = 4_000_000
	for reserve, features := range map[ln.Sat]lnwire.Features{354: lnwire.Offered(), channel.MinReserve: lnwire.Offered().Without(lnwire.SmallReserve)} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		n := a.Node("newcomer", rig.Options{Features: features})
		x := a.Connect(n, a.hub)
		quote := n.Groups[1].Call(&op.OrderChannel{Peer: a.hub.ID, Amount: amount})
		a.Run()
		require.Equal(t, reserve, rig.Answer[op.ChannelOrder](a.World, quote).Reserve)
		a.payByPolicy(n, amount)
		require.Equal(t, amount-openingFee-reserve.Msat(), n.Channels()[0].Spendable)

		a.pass(3)
		end := a.Ends(n, a.hub, n.Channels()[0].Funding)
		a.payByPolicy(n, tooLarge)
		a.pass(4)
		c := n.Channels()[0]
		require.Equal(t, c.Local-reserve.Msat(), c.Spendable, "a splice adds nothing to it")
		end.Pay(end.Far, c.Spendable).Succeeds()
		end.Far.Pay(end, 50_000_000).Succeeds()
		for _, add := range rig.Sent[*lnwire.UpdateAddHTLC](x.From(a.hub)) {
			require.False(t, add.Bonded, "no reserve this small backs a bonded HTLC of that size")
		}
	}
}

func TestEachEndHoldsTheOtherToTheSmallReserve(t *testing.T) {
	for name, cheat := range map[string]func(x *rig.Wire, hub, phone *rig.Node){
		"the hub asks for more": func(x *rig.Wire, hub, _ *rig.Node) {
			rig.Edit(x.From(hub), func(m *lnwire.OpenChannel) { m.Reserve++ })
		},
		"the phone's dust limit is higher": func(x *rig.Wire, _, phone *rig.Node) {
			rig.Edit(x.From(phone), func(m *lnwire.AcceptChannel) { m.DustLimit = 546 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			n, x := a.newcomer()
			cheat(x, a.hub, n)
			a.pay = a.byPolicy(n, paysTheFee, 0, firstAmount)
			a.send()
			require.Empty(t, rig.Sent[*lnwire.FundingCreated](x.From(a.hub)))
			require.NotEmpty(t, rig.Sent[*lnwire.OpenChannel](x.From(a.hub)))
		})
	}
}

func (a *arrival) deposit(n *rig.Node, amount ln.Sat) {
	address := rig.Ask[op.Address](n, &op.NewAddress{SwapIn: true})
	_, err := a.Chain.Fund(wire.NewTxOut(int64(amount), address.Script))
	require.NoError(a.T, err)
	a.Mine(3)
	a.Advance(time.Second)
}

func TestAFirstDepositOpensTheChannelOrSaysWhyNot(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	n, x := a.newcomer()
	waits := func(amount ln.Sat, reason string) {
		t.Helper()
		a.Advance(time.Second)
		require.Equal(t, amount, n.Wallet().SwapInWaiting)
		require.Contains(t, n.Wallet().SwapInReason, reason)
	}
	a.deposit(n, 15_000)
	waits(15_000, "keeps 20000 sat on chain")
	a.deposit(n, 15_000)
	waits(30_000, "no policy for receiving")
	a.setPolicy(n, paysTheFee)
	waits(30_000, "short of the smallest channel")
	x.Cut()
	a.Fund([]*rig.Node{n}, 500_000)
	a.deposit(n, 90_000)
	waits(120_000, "not connected")

	x.Connect()
	waits(0, "")
	a.deposit(n, 200_000)
	a.pass(2)
	require.Len(t, n.Channels(), 1)
	c := n.Channels()[0]
	require.Equal(t, op.ChannelOpen, c.Status)
	require.InDelta(t, 100_000, int(c.Capacity), 3000, "it takes the deposits, less their change and the fee, and no other coin")
	require.InDelta(t, 200_000, int(c.Queued+c.Pending), 3000, "a deposit that came meanwhile joins it")
}

func TestADepositThatIsTooSmallToSpliceSaysWhy(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.deposit(a.phone.Node, 25_000)
	require.Contains(t, a.phone.Wallet().SwapInReason, "20000 sat of it stay on chain")
}

func TestAPushWaitsForAnyKindOfEarlierSplice(t *testing.T) {
	for name, begin := range map[string]func(*arrival){
		"the hub's splice-in":    func(a *arrival) { a.phone.Far.Request(50_000, op.SpliceNow) },
		"the hub's splice-out":   func(a *arrival) { a.phone.Far.Request(-50_000, op.SpliceNow) },
		"the phone's splice-out": func(a *arrival) { a.phone.Request(-10_000, op.SpliceNow) },
		"the phone's settlement": func(a *arrival) { a.phone.Request(-10_000, op.SpliceAuto); a.hub.Call(&op.Settle{Key: a.Key()}) },
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			begin(a)
			a.Advance(time.Second)
			require.NotEmpty(t, a.phone.View().Candidates)
			a.send()
			require.Equal(t, op.InvoiceArriving, a.status())
			a.pass(8)
			require.Equal(t, op.InvoicePaid, a.status())
			require.Len(t, a.phone.Channels(), 1)
		})
	}
}

func TestAChannelThatOwesTooManyPushesGetsNoSecondChannel(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.Fund([]*rig.Node{a.hub}, 20_000_000)
	a.payer = a.Open(a.hub, 6_000_000, 5_500_000_000, a.Node("rich", rig.Options{}))[0].Far
	for range 17 {
		a.payByPolicy(a.phone.Node, tooLarge)
	}
	a.pay = a.byPolicy(a.phone.Node, paysTheFee, 0, tooLarge)
	a.send()
	require.Equal(t, op.Unavailable, a.payment().Failure.Code)
	require.Len(t, a.phone.Channels(), 1)
}

func TestAPushGoesAheadOfASpliceThatWaitsForASettlement(t *testing.T) {
	for _, amount := range []ln.Sat{50_000, -50_000} {
		a := newArrival(t, rig.Options{}, rig.Options{})
		a.phone.Far.Request(amount, op.SpliceAuto)
		a.send()
		a.pass(4)
		require.Equal(t, op.InvoicePaid, a.status())
		require.Len(t, a.phone.Channels(), 1)

		before := a.phone.View().Capacity
		a.hub.Call(&op.Settle{Key: a.Key()})
		a.pass(4)
		require.InDelta(t, int(before+amount), int(a.phone.View().Capacity), 2000)
	}
}

func TestAPushGoesAheadOfASpliceThatWaitsToJoinThePeers(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Far.Request(-50_000, op.SpliceJoin)
	a.send()
	a.pass(4)
	require.Equal(t, op.InvoicePaid, a.status())
	require.EqualValues(t, -50_000, a.phone.Far.View().Queued)
}

// The backup is from before the payments or after them. The disk is lost while they wait for a splice-out, or while the last waits for the second.
func TestARestoredHubDeliversEachQueuedPushOnce(t *testing.T) {
	for _, knowsThem := range []bool{false, true} {
		for _, firstLocks := range []bool{false, true} {
			t.Run(fmt.Sprint(knowsThem, firstLocks), func(t *testing.T) {
				a := newArrival(t, rig.Options{}, rig.Options{})
				a.richPayer()
				backup := a.hub.Backup()
				if !firstLocks {
					a.phone.Request(-10_000, op.SpliceNow)
					a.Advance(time.Second)
				}
				pays := []*op.Pay{a.payByPolicy(a.phone.Node, tooLarge), a.payByPolicy(a.phone.Node, tooLarge), a.payByPolicy(a.phone.Node, tooLarge)}
				if knowsThem {
					backup = a.hub.Backup()
				}
				if firstLocks {
					a.Mine(3)
					a.Advance(time.Second)
				}
				a.restoreHub(backup)
				for _, a.pay = range pays {
					require.Equal(t, op.InvoicePaid, a.status())
				}
			})
		}
	}
}
