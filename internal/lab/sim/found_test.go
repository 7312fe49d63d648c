package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// These are the smallest stories of faults that seeds have found. A seed itself would not keep them,
// since any change to the node sends it another way.

func spliceOut(w *rig.World, e *rig.End) {
	e.Request(-100_000, op.SpliceNow)
	w.Advance(time.Second)
	e.Agree(1)
}

func TestReplacementSignedAfterItsRivalWasMinedIsForgotten(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	spliceOut(w, alice)
	bob.Out.HoldAt(lnwire.TypeCommitmentSigned)
	alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 5000})
	w.Advance(time.Second)
	w.Mine(1)
	bob.Out.Release()
	w.Run()
	alice.Agree(2)
	w.Mine(3)
	alice.Agree(0)
	require.Zero(t, alice.Wallet().Pending)
}

func TestHTLCIsClaimedAfterALosingCandidateIsDropped(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	spliceOut(w, alice)
	alice.Call(&op.BumpSplice{Channel: alice.Alias, FeeRate: 5000})
	w.Advance(time.Second)
	payment := alice.Hold(bob, 200_000_000)
	w.Run()
	alice.Agree(2)
	alice.Wire.Cut()
	bob.Stop()
	rig.Ask[op.Channel](alice.Node, &op.Close{Channel: alice.Alias, Force: true})
	w.Mine(700)
	payment.Fails(op.Rejected)
}

func TestOldPhoneWaitsWhenThePeerHoldsACommitmentThatItForgot(t *testing.T) {
	w, phone, bob := rig.Pair(t, rig.Options{Alone: true})
	old := phone.Backup()
	bob.Out.Hold()
	phone.Pay(bob, 1_000_000)
	w.Run()
	// The phone revokes its first commitment, and bob does not admit that he has the secret.
	phone.Out.Hold()
	bob.Out.Release()
	w.Run()
	require.Len(t, rig.Sent[*lnwire.RevokeAndAck](phone.Out), 1)
	phone.Restore(old)
	phone.Broadcast, bob.Mute = nil, true
	phone.Wire.Reconnect()
	w.Mine(10)
	require.Equal(t, op.ChannelForceClosing, phone.View().Status)
	require.Empty(t, phone.Broadcast)
}

func TestChannelThatItsOpenerGaveUpIsHiddenUntilItIsFunded(t *testing.T) {
	w := rig.New(t, 1)
	alice, bob := w.Node("alice", rig.Options{}), w.Node("bob", rig.Options{})
	w.Fund([]*rig.Node{alice, bob}, rig.Coin)
	wire := w.Connect(alice, bob)
	alice.Mute = true
	alice.Call(&op.Open{Key: "open", Channels: []op.NewChannel{{Peer: bob.ID, Capacity: rig.Capacity, Push: rig.Half.Msat()}}})
	w.Run()
	wire.From(alice).Inject(&lnwire.Error{On: lnwire.On{ID: bob.Channels()[0].ID}})
	w.Run()
	wire.Reconnect()
	w.Mine(10)
	require.Empty(t, bob.Channels())
	require.Empty(t, bob.Broadcast)

	require.NoError(t, w.Chain.Submit(alice.Broadcast[0]))
	w.Mine(2)
	require.Equal(t, op.ChannelForceClosing, bob.Channels()[0].Status)
	require.InDelta(t, int64(rig.Half), int64(bob.Channels()[0].Recovering), 1000)
}

func TestOldPhoneFindsAChannelThatOpenedAndClosedWithoutItsDiskKnowing(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{}), w.Node("phone", rig.Options{Alone: true})
	w.Fund([]*rig.Node{hub}, rig.Coin)
	w.Connect(hub, phone)
	rig.Ask[op.Done](phone, &op.Connect{Peer: hub.ID, Addrs: []string{"hub"}})
	old := phone.Backup()
	hub.Call(&op.Open{Key: "open", Channels: []op.NewChannel{{Peer: phone.ID, Capacity: rig.Capacity, Push: rig.Half.Msat()}}})
	w.Run()
	w.Mine(3)
	phone.Restore(old)
	rig.Ask[op.Channel](hub, &op.Close{Channel: hub.Channels()[0].Alias, Force: true})
	w.Mine(10)
	require.InDelta(t, int64(rig.Half), int64(phone.Wallet().Spendable), 2000)
}

func TestMemberThatLeftARollCallJoinsTheNextSettlement(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{})
	for _, phone := range phones {
		phone.Request(-100_000, op.SpliceAuto)
		phone.Out.HoldAt(lnwire.TypeRollAnswer)
	}
	hub.Call(&op.Settle{Key: "first"})
	w.Advance(500 * time.Millisecond)
	rig.Ask[op.Splice](phones[0].Node, &op.CancelSplice{Channel: phones[0].Alias})
	phones[0].Out.Take()
	phones[0].Out.Release()
	phones[0].Out.Inject(&lnwire.RollEnd{On: phones[0].On, Settlement: 1, Reason: "cancelled"})
	phones[0].Request(-50_000, op.SpliceAuto)
	second := hub.Call(&op.Settle{Key: "second"})
	w.Advance(500 * time.Millisecond)
	require.Len(t, rig.Answer[op.Settlements](w, second).Settlements, 1)
}

func TestOldPhoneLeavesTheCloseToAPeerThatIgnoredItsRevocation(t *testing.T) {
	w, phone, bob := rig.Pair(t, rig.Options{Alone: true})
	old := phone.Backup()
	phone.Out.Hold()
	bob.Pay(phone, 1_000_000)
	w.Run()
	require.Len(t, rig.Sent[*lnwire.RevokeAndAck](phone.Out), 1)
	bob.Mute = true
	bob.Call(&op.Close{Channel: bob.Alias, Force: true})
	w.Run()
	phone.Restore(old)
	phone.Broadcast = nil
	for range 2 {
		phone.Wire.Reconnect()
		w.Mine(5)
	}
	require.Equal(t, op.ChannelForceClosing, phone.View().Status)
	require.Empty(t, phone.Broadcast)
}

func TestPhoneStoresThatItLeavesAnUnfundedChannelToItsPeer(t *testing.T) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{}), w.Node("phone", rig.Options{Alone: true})
	w.Fund([]*rig.Node{hub}, rig.Coin)
	wire := w.Connect(hub, phone)
	hub.Mute = true
	hub.Call(&op.Open{Key: "open", Channels: []op.NewChannel{{Peer: phone.ID, Capacity: rig.Capacity}}})
	w.Run()
	id := phone.Channels()[0].ID
	// The first error makes it give the channel up, so the second changes nothing else.
	wire.From(hub).Inject(&lnwire.Error{On: lnwire.On{ID: id}})
	w.Run()
	phone.Crash()
	wire.Connect()
	wire.From(hub).Inject(&lnwire.Error{On: lnwire.On{ID: id}})
	w.Run() // the rig compares its store with its memory
	require.Empty(t, phone.Channels())
}

func TestBlindOldPhoneDoesNotPublishBecauseItsPeerHasForgottenTheChannel(t *testing.T) {
	t.Run("it asks for the sake of an HTLC", func(t *testing.T) { blindOldPhone(t, true, op.ChannelForceClosing) })
	t.Run("it has none, and does not ask", func(t *testing.T) { blindOldPhone(t, false, op.ChannelOpen) })
}

func blindOldPhone(t *testing.T, withHTLC bool, whileBlind op.ChannelStatus) {
	w := rig.New(t, 1)
	hub, phone := w.Node("hub", rig.Options{}), w.Node("phone", rig.Options{Alone: true, Watchful: true})
	w.Fund([]*rig.Node{hub, phone}, rig.Coin)
	end := w.Open(phone, rig.Capacity, rig.Half.Msat(), hub)[0]
	old := phone.Backup()
	p := end.Hold(end.Far, 1_000_000)
	w.Run()
	if withHTLC {
		old = phone.Backup()
	}
	p.Settle()
	p.Succeeds()
	end.Wire.Cut()
	phone.Lose(rig.Dead)
	rig.Ask[op.Channel](hub, &op.Close{Channel: end.Far.Alias, Force: true})
	w.Mine(2200)
	phone.Restore(old)
	phone.Broadcast = nil
	phone.Sight()
	w.Advance(30 * time.Second)
	end.Wire.Connect()
	w.Run()
	require.Equal(t, whileBlind, end.View().Status)
	require.Empty(t, phone.Broadcast)
	phone.See()
	w.Mine(5)
	require.Equal(t, op.ChannelClosed, end.View().Status)
}

func TestBlindNodeWaitsForASignedCloseThatItsPeerHasForgotten(t *testing.T) {
	w, alice, bob := rig.Pair(t, rig.Options{})
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Advance(time.Second)
	alice.Unsync()
	w.Mine(1)
	alice.Wire.Cut()
	w.Mine(120)
	require.Equal(t, op.ChannelClosed, bob.View().Status)
	alice.Wire.Connect()
	w.Run()
	require.Equal(t, op.ChannelClosing, alice.View().Status)
	alice.See()
	w.Run()
	require.Equal(t, op.ChannelClosed, alice.View().Status)
}

func TestAPaymentThatIsOfferedAgainKeepsToTheChannelThatItNames(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	other := phones[0]
	named := w.Open(hub, rig.Capacity, rig.Half.Msat(), other.Node)[0].Far
	rig.Ask[op.Done](other.Node, &op.Connect{Peer: hub.ID, Addrs: []string{"hub"}})
	named.Far.Out.Hold()
	named.Pay(named.Far, 1_000_000)
	w.Run()
	unsigned := named.Pay(named.Far, 2_000_000) // Its signature waits for the revocation that is held.
	w.Run()
	named.Wire.Cut()
	w.Run()
	named.Call(&op.Close{Channel: named.Alias, Force: true})
	w.Run()
	named.Wire.Reconnect()
	w.Advance(5 * time.Second)
	unsigned.Fails(op.Rejected)
	other.Owns(rig.Half.Msat())
}
