package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestTheChainCorrectsARestoreThatAFastClockDated(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	w := newPhoneTown(t)
	phone, old, before := w.payer, w.payer.Backup(), w.Now()
	phone.Pay(w.payee, 1000).Succeeds()
	phone.Stop()
	w.Sim.Skip(year)
	phone.RollBack(old)
	w.Run()
	phone.Stop()
	w.Sim.Skip(-year)
	w.Heal()
	phone.Recover()
	w.Mine(6)
	w.Sim.Skip(time.Hour)

	pay := func(issued time.Time, n byte) *op.Pay {
		return &op.Pay{Key: w.Key(), Payee: w.payee.ID, Hash: ln.Hash{n}, Amount: 1000, FinalDelta: 200, Issued: issued.Unix()}
	}
	require.Equal(t, op.OutcomeUnknown, refusal(phone.Node, pay(before, 1)).Code, "the lost state may have paid an invoice from before")
	require.Equal(t, op.PaymentFailed, rig.Ask[op.Payment](phone.Node, pay(w.Now(), 2)).Status, "it is tried, though no channel is left")
}

func TestABalanceIsIncompleteUntilAChannelYoungerThanTheBackupHasClosed(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{Alone: true})
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin)
	rig.Ask[op.Done](phone, &op.Connect{Peer: hub.ID, Addrs: []string{"hub:1"}})
	old := phone.Backup()
	w.Open(hub, rig.Capacity, stake.Msat(), phone)
	phone.RollBack(old)
	phone.Recover()
	w.Heal()
	doubts := func() op.Doubts { return (&town{World: w}).doubts(phone) }
	require.Equal(t, op.DoubtOpen, doubts())
	w.Mine(6)
	require.Zero(t, doubts())
}

func TestARestoredHubsBalanceIsIncompleteWhileAYoungerChannelsPeerIsAway(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Hub: true}), w.Node("phone", rig.Options{})
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin)
	old := hub.Backup()
	w.Open(hub, rig.Capacity, 0, phone)
	phone.Stop()
	hub.RollBack(old)
	hub.Recover()
	w.Mine(10)
	hub.Crash()
	w.Mine(1)
	require.Equal(t, op.DoubtPeers, hub.Wallet().Doubts)
	phone.Restart()
	w.Heal()
	w.Mine(6)
	require.Zero(t, hub.Wallet().Doubts)
}

func TestTheWaitForALostChannelEndsWithItsCooperativeClose(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.payee.Call(&op.Close{Channel: w.payee.Alias})
	w.Run()
	w.payee.RestoreSeed(1)
	rig.Ask[op.Done](w.payee.Node, &op.Connect{Peer: w.hub.ID, Addrs: []string{"hub:1"}})
	w.Heal()
	require.NotZero(t, w.doubts(w.payee.Node)&op.DoubtOpen)
	w.Mine(6)
	require.Zero(t, w.doubts(w.payee.Node)&op.DoubtOpen)
}

func halted(n *rig.Node) bool { return n.Control().Ask(&op.GetRecovery{}).(*op.Recovery).Halted }

func TestOnlyAYoungerChannelOfOurOwnFundingHalts(t *testing.T) {
	t.Parallel()
	for _, ours := range []bool{true, false} {
		w := newPhoneTown(t)
		old := w.payee.Backup()
		if ours {
			w.Open(w.payee.Node, rig.Capacity/2, 0, w.hub)
		} else {
			w.Open(w.hub, rig.Capacity/2, stake.Msat(), w.payee.Node)
		}
		w.payee.Restore(old)
		w.Heal()
		w.Mine(2)
		require.Len(t, recovered(w.payee.Node), 1)
		require.Equal(t, ours, halted(w.payee.Node))
	}
}

func TestALateCloseHaltsNoNodeFromTheSeed(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.Open(w.payee.Node, rig.Capacity/2, 0, w.hub)
	w.payee.RestoreSeed(1)
	w.Mine(1)
	w.payee.SetBirth(0)
	w.payee.Crash()
	w.Heal()
	w.Mine(2)
	require.Len(t, recovered(w.payee.Node), 2)
	require.False(t, halted(w.payee.Node))
}

func TestShardsMergeAfterARestore(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.hub.Backup()
	w.payee.Stop()
	w.hub.Stop()
	for i, g := range w.hub.Groups {
		g.Overrides, g.Rollbacks = 1, 1
		g.SetDisk(old[i])
		g.Restart()
	}
	early, late := w.hub.Groups[group.Shard(0)], w.hub.Groups[group.Shard(1)]
	for early.Committed(keyspace.Review) == nil {
		if early, late = late, early; early.Committed(keyspace.Review) == nil {
			require.True(t, w.Sim.Turn())
		}
	}
	late.Stop() // Real shards never start at the same instant.
	w.Advance(time.Second)
	require.Nil(t, late.Committed(keyspace.Review))
	late.Restart()
	w.Advance(time.Second)
	w.hub.Recover()
	w.payer.Wire.Connect()
	w.Advance(time.Second)
	w.Mine(6)
	young := w.Open(w.hub, rig.Capacity, 0, w.Node("young", rig.Options{}))[0].Far
	young.Stop()
	for shard := 1; shard < len(w.hub.Groups)-1; shard++ {
		w.hub.Merge(group.Shard(shard), group.Shard(0))
	}
	first := w.hub.Groups[group.Shard(0)]
	require.EqualValues(t, 1, first.Ask(&op.GetRecovery{}).(*op.Recovery).Channels, "the absent payee's channel is still stale")
	require.Equal(t, op.OutcomeUnknown, first.Ask(&op.GetPayment{Hash: ln.Hash{1}}).(*op.Error).Code)
	w.hub.Call(&op.Close{Channel: young.Far.Alias, Force: true})
	w.Advance(time.Second)
	require.Len(t, w.Chain.Spenders(young.Far.View().Funding), 1, "the new channel is still trusted")
}

func TestAnOverrideDeniesNoPaymentThatItHasLost(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	lookUp := func(hash ln.Hash) op.Code {
		w.Advance(time.Minute)
		return w.hub.ShardOf(hash[:]).Ask(&op.GetPayment{Hash: hash}).(*op.Error).Code
	}
	w.hub.Override(w.hub.Backup())
	require.Equal(t, op.NotFound, lookUp(ln.Hash{1}), "after a move to new hosts")
	w.Heal()
	old := w.hub.Backup()
	p := w.payee.Far.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.payee.Stop()
	for _, g := range w.hub.Groups {
		g.Overrulings++
	}
	w.hub.Override(old)
	require.Equal(t, op.OutcomeUnknown, lookUp(p.Preimage.Hash()))
	w.hub.Merge(group.Shard(1), group.Shard(0))
	require.Equal(t, op.OutcomeUnknown, lookUp(p.Preimage.Hash()))
}

func TestACloseEndsTheWaitForAPeerThatKeepsNoBackup(t *testing.T) {
	t.Parallel()
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{Features: rig.Standard()}), w.Node("phone", rig.Options{Alone: true})
	birth := w.Chain.Tip().Height
	w.Fund([]*rig.Node{hub}, rig.Coin, rig.Coin)
	w.Open(hub, rig.Capacity, stake.Msat(), phone)
	phone.RestoreSeed(birth)
	rig.Ask[op.Done](phone, &op.Connect{Peer: hub.ID, Addrs: []string{"hub:1"}})
	w.Heal()
	waits := func() bool { return (&town{World: w}).doubts(phone)&op.DoubtOpen != 0 }
	require.True(t, waits())
	w.Mine(6)
	require.False(t, waits())
}

func TestAPaymentThatIsRetriedAfterARestoreFromTheSeedIsUnknown(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	phone, issued := w.payer.Node, w.Now()
	p := w.payer.Pay(w.payee, stake.Msat())
	w.Advance(time.Minute)
	p.Succeeds()
	phone.RestoreSeed(w.start - 10)
	w.Heal()
	w.Mine(6)
	w.Sim.Skip(2 * time.Hour)
	later := w.Now()
	phone.Crash()
	w.Heal()

	pay := func(issued time.Time, hash ln.Hash) *op.Pay {
		return &op.Pay{Key: w.Key(), Payee: w.payee.ID, Hash: hash, Amount: stake.Msat(), FinalDelta: 200, Issued: issued.Unix()}
	}
	hash := p.Preimage.Hash()
	require.Equal(t, op.OutcomeUnknown, phone.ShardOf(hash[:]).Ask(&op.GetPayment{Hash: hash}).(*op.Error).Code)
	require.Equal(t, op.OutcomeUnknown, refusal(phone, pay(issued, hash)).Code)
	require.Equal(t, op.PaymentFailed, rig.Ask[op.Payment](phone, pay(later, ln.Hash{1})).Status, "a later invoice is tried, though no channel is left")
}

func TestANewInvoiceFailsPlainlyJustAfterARestoreFromTheSeed(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	phone := w.payer.Node
	phone.RestoreSeed(w.start - 10)
	w.Heal()
	w.Mine(6)
	w.Advance(time.Minute)
	pay := &op.Pay{Key: w.Key(), Payee: w.payee.ID, Hash: ln.Hash{1}, Amount: stake.Msat(), FinalDelta: 200, Issued: w.Now().Unix()}
	require.Equal(t, op.PaymentFailed, rig.Ask[op.Payment](phone, pay).Status)
}
