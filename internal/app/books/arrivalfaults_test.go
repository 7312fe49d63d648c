package books_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

func TestACloseOfTheOldFundingIsRepaidInANewChannel(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	require.NoError(t, a.Chain.Force(a.phone.Commitments()[0].Tx))
	a.mine(3)
	a.hub.Crash()
	require.Equal(t, op.InvoiceArriving, a.status())
	a.windDown(5)
	a.paidOnce(2)
}

func TestACloseThatAReorgReplacesWithTheSpliceIsNotRepaid(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	splice := a.splice()
	require.NoError(t, a.Chain.Force(a.phone.Commitments()[0].Tx))
	a.windDown(2)
	require.NoError(t, a.Chain.Reorg(a.Now(), 2, splice))
	a.windDown(8)
	a.paidOnce(1)
}

func TestAPushOutlastsTheFateOfItsTransaction(t *testing.T) {
	bump := func(a *arrival) {
		first := a.splice()
		rig.Ask[op.Settlement](a.hub, &op.BumpSettlement{ID: 1, FeeRate: 3 * a.Chain.FeeRate()})
		a.Advance(3 * time.Second)
		require.NotEqual(a.T, first.TxHash(), a.splice().TxHash())
	}
	for name, fate := range map[string]func(*arrival){
		"replaced": bump,
		"mined in spite of its replacement": func(a *arrival) {
			first := a.splice()
			bump(a)
			require.NoError(a.T, a.Chain.Force(first))
		},
		"reorged": func(a *arrival) {
			a.mine(2)
			require.NoError(a.T, a.Chain.Reorg(a.Now(), 2))
			a.mine(1)
		},
		"double-spent": func(a *arrival) {
			inputs := a.splice().TxIn
			a.doubleSpend(inputs[slices.IndexFunc(inputs, func(in *wire.TxIn) bool { return len(in.Witness) == 2 })])
			a.mine(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := newArrival(t, rig.Options{}, rig.Options{})
			a.send()
			fate(a)
			require.Equal(t, op.InvoiceArriving, a.status())
			a.windDown(8)
			a.paidOnce(1)
		})
	}
}

func TestAPhoneThatNeverSignsIsPaidInANewChannel(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	rig.Replace(a.phone.Far.Out, func(*lnwire.AskSignatures) []lnwire.Message { return nil })
	a.send()
	for range 20 {
		a.Advance(time.Minute)
		a.mine(1)
	}
	require.Len(t, rig.Sent[*lnwire.RollCall](a.phone.Far.Out), 4)
	a.paidOnce(2)
}

func TestAPhoneThatWalksAwayIsWokenAndPaidWhenItReturns(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
	broadcast := len(a.hub.Broadcast)
	a.send()
	a.phone.Wire.Cut()
	a.Advance(24 * time.Hour)
	a.Mine(300)
	require.Len(t, a.hub.Broadcast, broadcast)
	require.Zero(t, a.hub.Wallet().Reserved)
	require.NotEmpty(t, rig.Events[op.Wake](a.hub))
	a.windDown(3)
	a.paidOnce(1)
}

func TestAPushWaitsOutAFeeSpike(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
	a.send()
	a.phone.Wire.Cut()
	usual := a.Chain.FeeRate()
	a.Chain.SetFeeRate(ln.SatPerVByte(150))
	a.Advance(2 * time.Minute)
	a.windDown(5)
	require.Len(t, rig.Ask[op.Settlements](a.hub, &op.ListSettlements{}).Settlements, 1)
	a.Chain.SetFeeRate(usual)
	a.windDown(5)
	a.paidOnce(1)
}

func TestACancelledPushIsStillOwed(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.owe()
	a.windDown(4)
	a.paidOnce(2)
}

func (a *arrival) restoreHub(backup rig.Disk) {
	a.hub.RollBack(backup)
	a.hub.Recover()
	for range 12 {
		a.Heal()
		a.Advance(time.Minute)
		a.Mine(1)
	}
}

func TestARestoredHubDoesNotRepayAPushThatItMayHaveDelivered(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
	a.payer.Call(a.pay)
	a.Advance(time.Second)
	backup := a.hub.Backup()
	a.windDown(3)
	a.paidOnce(1)

	a.restoreHub(backup)
	require.Equal(t, pushed, a.delivered())
	require.Equal(t, op.SpliceUnknown, a.phone.Far.Splice().Status)
	require.Contains(t, a.phone.Far.Splice().Reason, "owed 298001 sat")
}

func TestARestoredHubRepaysAPushThatNoSpliceHasDelivered(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.phone.Far.Out.HoldAt(lnwire.TypeRollCall)
	a.send()
	a.restoreHub(a.hub.Backup())
	a.paidOnce(2)
}

func TestMoneyIsKeptForAPushThatANewChannelIsToRepay(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	a.phone.Wire.Cut()
	require.NoError(t, a.Chain.Force(a.phone.Commitments()[0].Tx))
	a.mine(12)
	sink := a.Node("sink", rig.Options{})
	a.Connect(sink, a.hub)
	a.Run()
	a.hub.Call(&op.Open{Key: a.Key(), Channels: []op.NewChannel{{Peer: sink.ID, Capacity: a.hub.Wallet().Spendable - 100_000}}})
	a.Advance(time.Minute)
	a.windDown(8)
	a.paidOnce(2)
	rig.Ask[op.Withdrawn](a.hub, &op.Withdraw{Key: a.Key(), Script: chaintest.Anyone, All: true})
}

func TestAWalletsRulesDoNotRefuseTheChannelThatRepaysIt(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{Accept: channel.Acceptance{NoOpens: true}})
	a.send()
	require.NoError(t, a.Chain.Force(a.phone.Commitments()[0].Tx))
	a.windDown(8)
	a.paidOnce(2)
}

// owe leaves the hub with a debt to a phone that is offline.
func (a *arrival) owe() {
	a.phone.Far.Out.HoldAt(lnwire.TypeArrivalResult)
	a.send()
	a.phone.Wire.Cut()
	rig.Ask[op.Splice](a.hub, &op.CancelSplice{Channel: a.phone.Far.Alias})
}

func TestAPhoneThatIsOwedAChannelIsWoken(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.owe()
	a.Advance(5 * time.Minute)
	before := len(rig.Events[op.Wake](a.hub))
	a.Advance(time.Hour)
	require.InDelta(t, 4, len(rig.Events[op.Wake](a.hub))-before, 2)
}

func TestOnlyThePeerThatOwesPassesAWalletsRules(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{Accept: channel.Acceptance{NoOpens: true}})
	x := a.Connect(a.payer.Node, a.phone.Node)
	a.Fund([]*rig.Node{a.payer.Node}, 2_000_000)
	a.send()
	require.Equal(t, op.InvoiceArriving, a.status())
	rig.Edit(x.From(a.payer.Node), func(m *lnwire.OpenChannel) { m.Repays = []lnwire.Repayment{{Hash: a.pay.Hash, Amount: m.Push}} })
	open := a.payer.Call(&op.Open{Key: a.Key(), Channels: []op.NewChannel{{Peer: a.phone.ID, Capacity: 1_000_000, Push: 1}}})
	a.Advance(time.Second)
	require.Equal(t, op.Rejected, rig.Answer[op.Error](a.World, open).Code)
}

func TestTheHubsOwnMoneyIsNotKeptForGoodWithADebt(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.owe()
	allBut := func(sat ln.Sat) any {
		call := a.hub.Call(&op.Withdraw{Key: a.Key(), Script: chaintest.Anyone, Amount: a.hub.Wallet().Spendable - sat})
		a.Run()
		return call.Answer
	}
	require.IsType(t, &op.Error{}, allBut(pushed.Sat()+35_000))
	a.Mine(2020)
	require.IsType(t, &op.Error{}, allBut(pushed.Sat()))
	require.IsType(t, &op.Withdrawn{}, allBut(pushed.Sat()+35_000))
}
