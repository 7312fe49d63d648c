package onchain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// patience is how many blocks a restarted phone waits for its peer's word.
const patience = 144

func newPhoneTown(t *testing.T) *town { return newTownOf(t, rig.Options{Alone: true}) }

func (w *town) dialHub(e *rig.End) {
	rig.Ask[op.Done](e.Node, &op.Connect{Peer: w.hub.ID, Addrs: []string{"hub"}})
}

func TestOldPhoneNeverPublishes(t *testing.T) {
	t.Parallel()
	for name, provoke := range map[string]func(w *town){
		"it connects": func(w *town) { w.Heal() },
		"the operator forces a close first": func(w *town) {
			w.forceClose(w.payee)
			w.Mine(patience - 1)
			require.Contains(w.t, w.payee.View().Alarm, "restarted")
			w.Heal()
		},
		"the hub has failed the channel": func(w *town) {
			w.forceClose(w.payee.Far)
			w.Heal()
		},
		"the hub sends only an error": func(w *town) {
			rig.Replace(w.payee.Far.Out, func(m *lnwire.ChannelReestablish) []lnwire.Message {
				return []lnwire.Message{&lnwire.Error{On: m.On}}
			})
			w.payee.Wire.Connect()
			w.Mine(patience - 1)
			w.payee.Wire.Reconnect()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPhoneTown(t)
			funding, old := w.payee.View().Funding, w.payee.Backup()
			w.payer.Pay(w.payee, stake.Msat()).Succeeds()
			w.payee.Restore(old)

			// For as long as the hub's commitment is missing, nothing tempts the phone.
			w.hub.Mute = true
			provoke(w)
			w.Run()
			w.payee.Crash()
			refusal := rig.Ask[op.Error](w.payee.Node, &op.Close{Channel: w.payee.Alias, Force: true, AcceptRisk: true})
			require.Equal(t, op.Conflict, refusal.Code)
			w.Mine(2 * patience)
			require.Contains(t, w.payee.View().CloseReason, "older than the peer's")
			w.hub.Mute = false
			w.balance(gains{payer: -stake, payee: stake})
			require.Empty(t, published(w.payee.Node, funding))
		})
	}
}

func TestOldPhoneIsNotRushedByItsOldHTLCs(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	in, _ := w.hold(stake)
	out := w.payee.Hold(w.payer, (stake / 2).Msat())
	w.Run()
	w.payee.Wire.Cut()
	in.Settle()
	w.Run()
	funding, old := w.payee.View().Funding, w.payee.Backup()
	out.Settle()
	w.Heal()
	w.Mine(300 + 2*w.window())
	w.payee.Restore(old)
	w.Mine(2 * patience)
	require.Contains(t, w.payee.View().Alarm, "overdue")
	w.Heal()
	w.balance(gains{payer: -stake / 2, payee: stake / 2})
	require.Empty(t, published(w.payee.Node, funding))

	// It cannot know what became of its payment, and says so.
	require.Equal(t, op.PaymentUnknown, w.repeat(w.payee, out).Status)
	require.Contains(t, w.repeat(w.payee, out).Failure.Message, "may have been made")
}

func TestOldPhoneThatMissedAMutualClose(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	p, _ := w.hold(stake)
	old := w.payer.Backup()
	p.Settle()
	w.payer.Call(&op.Close{Channel: w.payer.Alias})
	w.Run()
	w.Mine(5)
	w.payer.Restore(old)
	w.balance(gains{payer: -stake, payee: stake})
	require.Equal(t, op.PaymentUnknown, w.repeat(w.payer, p).Status)
	require.Contains(t, w.repeat(w.payer, p).Failure.Message, "may have been made")
}

func TestOldPhoneThatMissedASplice(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payee.Backup()
	w.spliceIn(op.SpliceAuto)
	w.Mine(5)
	w.payee.Restore(old)
	w.Run()
	w.Heal()
	w.balance(gains{})
	require.Equal(t, w.closedBy(w.payee.Far).TxIn[0].PreviousOutPoint, w.payee.Far.View().Funding)
}

// The splice is in the last block that it catches up with, so that it takes the connection in the same Step.
func TestOldPhoneThatConnectsAsItFindsTheSplice(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	old := w.payee.Backup()
	w.Mine(3)
	w.spliceIn(op.SpliceAuto)
	w.Mine(1)
	w.payee.Restore(old)
	w.Heal()
	w.Heal() // as its dialler would, after a hang-up
	w.balance(gains{})
}

func TestOldPhoneThatForgotItsOwnCloseOnASplice(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string]int{"in the mempool": 0, "mined": 2} {
		t.Run(name, func(t *testing.T) {
			w := newPhoneTown(t)
			old := w.payee.Backup()
			w.spliceIn(op.SpliceAuto)
			w.Mine(5)
			w.payer.Pay(w.payee, stake.Msat()).Succeeds()
			w.hub.Mute = true
			w.forceClose(w.payee)
			w.Mine(blocks)
			w.payee.Restore(old)
			w.Mine(2)
			w.payee.Crash()
			w.hub.Mute = false
			w.Heal()
			w.balance(gains{payer: -stake, payee: stake})
		})
	}
}

func TestRestartedPhoneAsksFirst(t *testing.T) {
	t.Parallel()
	t.Run("and publishes once its peer has answered", func(t *testing.T) {
		w := newPhoneTown(t)
		funding := w.payee.View().Funding
		w.payee.Crash()
		w.forceClose(w.payee)
		require.Empty(t, published(w.payee.Node, funding))
		w.hub.Mute = true
		w.Heal()
		require.NotEmpty(t, published(w.payee.Node, funding))
	})
	t.Run("but not for ever", func(t *testing.T) {
		w := newPhoneTown(t)
		funding := w.payee.View().Funding
		w.payee.Crash()
		w.forceClose(w.payee)
		w.Mine(patience - 1)
		w.payee.Crash()
		w.Run()
		require.Empty(t, published(w.payee.Node, funding))
		w.Mine(1)
		require.NotEmpty(t, published(w.payee.Node, funding))
		w.balance(gains{})
	})
	t.Run("and briefly when an HTLC is about to be lost", func(t *testing.T) {
		w := newPhoneTown(t)
		p, expiry := w.hold(stake)
		w.payee.Wire.Cut()
		p.Settle()
		w.Run()
		w.payee.Stop()
		w.Mine(int(expiry - 7 - w.height()))
		w.payee.Restart()
		w.Mine(1)
		require.Equal(t, op.ChannelOpen, w.payee.View().Status)
		w.Mine(3)
		p.Succeeds()
		w.balance(gains{payer: -stake, payee: stake})
	})
	t.Run("and keeps a channel whose payment expired in its sleep", func(t *testing.T) {
		w := newPhoneTown(t)
		p, _ := w.hold(stake)
		w.payer.Stop()
		w.payer.Wire.Cut()
		p.Cancel()
		w.Mine(400 + 2*w.window())
		w.payer.Restart()
		w.Mine(2)
		w.Heal()
		require.NotNil(t, p.Failure())
		w.Mine(2)
		w.payer.Agree(0)
	})
}

func TestPhoneWithOnlyItsSeed(t *testing.T) {
	t.Parallel()
	for name, closedBefore := range map[string]bool{"gets the hub to close": false, "finds a close that it missed": true} {
		t.Run(name, func(t *testing.T) {
			// With a key from the pool, it would have swept that close before it was told of its hub.
			w := busyTown(t, rig.Options{}, rig.Options{KeysByPeer: closedBefore})
			w.payee.RestoreSeed(1)
			if closedBefore {
				w.forceClose(w.payee.Far)
				w.Mine(delay + 120)
			}
			w.dialHub(w.payee)
			require.Empty(t, slices.DeleteFunc(w.payee.Channels(), func(c op.Channel) bool { return c.Recovering > 0 }))
			w.Heal()
			w.payee.Crash()
			w.Mine(1)
			w.balance(gains{payer: -stake, payee: stake})
			require.Equal(t, "recovered from the seed", w.payee.Channels()[0].CloseReason)

			// The same peer can have a new channel, which the recovery leaves alone.
			again := w.Open(w.payee.Node, rig.Capacity, 0, w.hub)[0]
			again.Wire.Reconnect()
			w.Run()
			again.Pay(again.Far, 1000).Succeeds()
			again.Agree(0)
		})
	}
}

func TestOldPhoneThatMissedAWholeChannel(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.dialHub(w.payee)
	old := w.payee.Backup()
	w.Open(w.hub, rig.Capacity, stake.Msat(), w.payee.Node)
	w.payee.Restore(old)
	w.Heal()
	w.balance(gains{hub: -stake, payee: stake})
	w.payee.Agree(0)
}

func TestUnknownChannelsCostNoState(t *testing.T) {
	t.Parallel()
	w := newPhoneTown(t)
	w.dialHub(w.payee)
	for _, from := range []*rig.End{w.payee, w.payee.Far} {
		claim := func(first, n int) int {
			for i := range n {
				from.Out.Inject(&lnwire.ChannelReestablish{On: lnwire.On{ID: ln.ChannelID{1, byte(first + i)}}, NextCommitment: 5})
			}
			w.Run()
			return len(from.Far.Shard().Keys(""))
		}
		before, first := len(from.Far.Shard().Keys("")), claim(0, 1)
		require.Equal(t, first, claim(1, 200))
		if from == w.payee {
			require.Equal(t, before, first, "the hub keeps nothing for a peer that it does not dial")
		}
	}
	require.Len(t, w.payee.Channels(), 1)
	w.payee.Agree(0)
}
