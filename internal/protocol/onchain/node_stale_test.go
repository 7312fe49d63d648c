package onchain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/feed"
	"harborlane.example/spliced/internal/lab/rig"
)

// These tests are of a node whose freshness mark has found its disk stale.

// eachHub runs a test on a hub of one machine, and on a cluster.
func eachHub(t *testing.T, test func(*testing.T, *town)) {
	t.Parallel()
	for name, alone := range map[string]bool{"alone": true, "a cluster": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newTownWith(t, rig.Options{Alone: alone}, rig.Options{Alone: true}))
		})
	}
}

func refusal(n *rig.Node, request any) *op.Error { return rig.Ask[op.Error](n, request) }

func TestAStaleHubForceClosesOnlyOnceTheRiskIsAccepted(t *testing.T) {
	eachHub(t, func(t *testing.T, w *town) {
		hub, funding, old := w.payer.Far, w.payer.View().Funding, w.hub.Backup()
		w.payer.Pay(w.payee, stake.Msat()).Succeeds()
		w.hub.RollBack(old)
		w.hub.Recover()
		w.hub.Crash()
		w.Advance(2 * time.Minute)
		w.Mine(patience + 6)
		refused := refusal(w.hub, &op.Close{Channel: hub.Alias, Force: true})
		require.Equal(t, op.Conflict, refused.Code)
		require.Contains(t, refused.Message, fmt.Sprintf("%d sat", rig.Half))
		w.Mine(patience + 6)
		require.Empty(t, published(w.hub, funding))
		require.Contains(t, hub.View().Alarm, "--accept-risk")

		w.closeAtRisk(hub)
		require.NotEmpty(t, published(w.hub, funding))
		w.Mine(10)
		require.Contains(t, hub.View().Alarm, "ours to claim", "the penalty is a loss")
	})
}

func TestTheLastResortRecoversAChannelThatHadNotChanged(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payee.RollBack(w.payee.Backup())
	w.closeAtRisk(w.payee)
	w.payee.Crash()
	w.balance(gains{})
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
}

func TestABackupFromAfterAForcedCloseGoesOnPublishingIt(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payee.Wire.Cut()
	w.payee.Mute = true
	w.forceClose(w.payee)
	w.payee.Mute = false
	w.payee.RollBack(w.payee.Backup())
	w.Mine(2)
	w.closedBy(w.payee)
}

func TestAStalePhoneNeverPublishes(t *testing.T) {
	t.Parallel()
	for name, lies := range map[string]bool{"its hub is away": false, "its hub says that nothing has changed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Watchful: true}, rig.Options{Watchful: true, Alone: true, Features: rig.Plain()})
			p, expiry := w.claimUnheard(stake)
			funding, old, hub := w.payee.View().Funding, w.payee.Backup(), w.hub.Backup()
			w.Heal()
			p.Succeeds()
			w.Advance(time.Minute)
			w.Mine(int(expiry - 8 - w.height()))
			w.payee.RollBack(old)
			if w.hub.Mute = lies; lies {
				w.hub.Restore(hub)
				w.payee.Wire.Connect()
			}
			for range 8 {
				w.Advance(10 * time.Minute)
				w.Mine(1)
			}
			w.Mine(2 * patience)
			require.Empty(t, published(w.payee.Node, funding))
		})
	}
}

func TestAStalePhoneTakesNoPaymentOverACloseThatItsPeerHoldsBack(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	held := w.holdBackClose((*rig.Node).RollBack, func() { w.payee.Pay(w.payee.Far, 5_000_000).Succeeds() })
	p := w.payee.Far.Pay(w.payee, stake.Msat())
	w.Advance(time.Minute)
	p.Fails(op.PeerOffline)
	w.publish(held)
	require.Equal(t, op.ChannelClosed, w.payee.View().Status)
}

func TestAStaleNodeGivesNoFalseStatus(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	phone := w.payer
	pending, held := phone.Hold(w.payee, stake.Msat()), w.payee.Hold(phone, stake.Msat())
	w.Advance(3 * time.Second)
	var open ln.Hash
	for i := range 4 * feed.PruneBatch { // more than the first steps get through
		preimage := ln.Preimage{1, byte(i), byte(i >> 8)}
		invoice := rig.Ask[op.Invoice](phone.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage})
		if i == 0 {
			open = invoice.Hash
		}
		phone.Call(&op.Pay{Key: w.Key(), Payee: w.payee.ID, Hash: invoice.Hash, Amount: 1000}) // It has no route.
		w.Advance(time.Millisecond)
	}
	failed, old := w.retriedAfterACopy()
	later := phone.Pay(w.payee, 1000)
	later.Succeeds()

	phone.RollBack(old)
	shard := phone.Groups[1]
	first, second := shard.Call(&op.GetInvoice{Hash: open}), shard.Call(&op.GetInvoice{Hash: held.Preimage.Hash()})
	third, fourth := shard.Call(&op.GetPayment{Hash: failed.Preimage.Hash()}), shard.Call(&op.GetPayment{Hash: pending.Preimage.Hash()})
	list := shard.Call(&op.ListRows{Table: op.InvoiceTable, Limit: 1000})
	w.Run()
	require.Equal(t, op.InvoiceUnknown, rig.Answer[op.Invoice](w.World, first).Status)
	require.Equal(t, op.InvoiceUnknown, rig.Answer[op.Invoice](w.World, second).Status)
	require.Equal(t, op.PaymentUnknown, rig.Answer[op.Payment](w.World, third).Status)
	require.Equal(t, op.PaymentUnknown, rig.Answer[op.Payment](w.World, fourth).Status)
	require.Equal(t, op.Unavailable, rig.Answer[op.Error](w.World, list).Code)

	w.Advance(time.Second)
	rows := shard.Ask(&op.ListRows{Table: op.InvoiceTable, Limit: 1000}).(*op.Rows).Rows
	require.NotEmpty(t, rows)
	for _, row := range rows {
		require.Equal(t, op.InvoiceUnknown, codec.Stored[op.Invoice](row.Value).Status)
	}
	require.Equal(t, op.OutcomeUnknown, shard.Ask(&op.GetPayment{Hash: later.Preimage.Hash()}).(*op.Error).Code)
	require.NotZero(t, w.doubts(phone.Node)&op.DoubtStale)
}

func TestAStaleNodeWhoseClockHasGoneBackGivesNoFalseStatus(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.Advance(time.Hour)
	preimage := ln.Preimage{1}
	rig.Ask[op.Invoice](w.payer.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage})
	w.Advance(time.Minute)
	failed, old := w.retriedAfterACopy()
	w.payer.Stop()
	w.Sim.Skip(-10 * time.Minute)
	w.payer.RollBack(old)
	require.Equal(t, op.PaymentUnknown, w.status(w.payer, failed))
	require.Equal(t, op.InvoiceUnknown, rig.Ask[op.Invoice](w.payer.Node, &op.GetInvoice{Hash: preimage.Hash()}).Status)
}

func TestAStaleNodeTakesNoForgottenKeyForNew(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	phone, old := w.payer, w.payer.Backup()
	p := phone.Pay(w.payee, stake.Msat())
	p.Succeeds()
	pay := *p.Request.(*op.Pay)
	pay.Issued = w.Sim.Now().Unix()
	withdraw := &op.Withdraw{Key: w.Key(), Script: rig.Ask[op.Address](w.hub, &op.NewAddress{}).Script, Amount: stake}
	rig.Ask[op.Withdrawn](phone.Node, withdraw)
	w.Mine(4)

	phone.RollBack(old)
	w.Run()
	phone.Crash()
	splice := &op.RequestSplice{Key: w.Key(), Channel: phone.Alias, Amount: -stake}
	for _, request := range []any{&pay, withdraw, splice, &op.Open{Key: w.Key()}, &op.AddInvoice{Key: w.Key()}} {
		require.Equal(t, op.OutcomeUnknown, refusal(phone.Node, request).Code, "%T", request)
	}
	phone.Recover()
	for _, request := range []any{&pay, splice} {
		require.Equal(t, op.OutcomeUnknown, refusal(phone.Node, request).Code, "%T", request)
	}
}

func TestASpliceThatWasWaitingInAStaleBackupIsUnknown(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payee.Request(spliced, op.SpliceAuto)
	w.Run()
	old := w.payee.Backup()
	w.settle()
	w.payee.RollBack(old)
	w.payee.Recover()
	require.Equal(t, op.SpliceUnknown, w.payee.Splice().Status)
	require.Equal(t, op.OutcomeUnknown, refusal(w.payee.Node, &op.CancelSplice{Channel: w.payee.Alias}).Code)
	w.Mine(5)
	w.Heal()
	w.balance(gains{})
	require.Equal(t, op.SpliceUnknown, w.payee.Splice().Status)
}

func TestRecoverBringsAStaleHubBackToWork(t *testing.T) {
	eachHub(t, func(t *testing.T, w *town) {
		old, fundings := w.hub.Backup(), w.payee.View().Funding
		w.payer.Pay(w.payer.Far, stake.Msat()).Succeeds()
		w.Advance(time.Minute)
		w.hub.RollBack(old)
		w.payee.Crash() // so that it would rather leave a close to the hub
		w.Heal()
		w.Mine(5)
		require.Equal(t, op.ChannelForceClosing, w.payer.View().Status, "a channel that has changed closes at once")
		require.Equal(t, op.ChannelOpen, w.payee.View().Status, "and the others wait for the operator")
		require.False(t, w.payee.View().Online)
		require.Contains(t, w.payee.Far.View().Alarm, "spliced recover")

		require.Equal(t, op.Recovery{Channels: 1, Balance: rig.Half, AwaitsRetries: true}, w.hub.Recover())
		w.Mine(1)
		require.Equal(t, op.Recovery{AwaitsRetries: true}, w.hub.Recover())
		w.balance(gains{hub: stake, payer: -stake})
		require.Empty(t, published(w.hub, fundings))

		ends := w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.payer.Node, w.payee.Node)
		w.hub.Crash()
		w.Heal()
		ends[0].Far.Pay(ends[1].Far, stake.Msat()).Succeeds()
		require.Zero(t, w.doubts(w.hub))
		w.exported(ends[0])
	})
}

func TestAStaleNodeAsksAnotherImplementationToCloseWithTheOldestNumbers(t *testing.T) {
	t.Parallel()
	w := newTownWith(t, rig.Options{Alone: true}, rig.Options{Features: rig.Standard()})
	w.hub.RollBack(w.hub.Backup())
	w.hub.Recover()
	w.Heal()
	require.Zero(t, rig.Last[*lnwire.ChannelReestablish](w.payee.Far.Out).NextCommitment)
	w.balance(gains{})
}

func TestASettlementThatALostStateHasReplacedIsUnknown(t *testing.T) {
	eachHub(t, func(t *testing.T, w *town) {
		w.payee.Request(spliced, op.SpliceAuto)
		s := w.settle()
		old := w.hub.Backup()
		w.bump(s.ID, 4*s.FeeRate, op.BumpReplace)
		w.Mine(4)
		require.Equal(t, op.SettlementLocked, w.settlement(s.ID).Status)
		w.hub.RollBack(old)
		w.Mine(4)
		require.Equal(t, op.SettlementUnknown, w.settlement(s.ID).Status)
	})
}
