package books_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// inChannels is the channels' part of a phone's total balance.
func inChannels(n *rig.Node) ln.Msat {
	t := n.Groups[1].Ask(&op.GetTotals{}).(*op.Totals)
	return t.Local + t.Opening + t.Closing + (t.PendingIn - t.PendingOut).Msat()
}

func TestTheBalanceCountsAQueuedPushOnceAtEveryBlock(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	want := inChannels(a.phone.Node)
	for range 3 {
		a.payByPolicy(a.phone.Node, tooLarge)
		want += tooLarge - openingFee
		require.Equal(t, want, inChannels(a.phone.Node))
	}
	for block := range 14 {
		if block == 4 {
			a.phone.Restart()
		}
		a.pass(1)
		require.Equal(t, want, inChannels(a.phone.Node), "block %d", block)
	}
	require.Equal(t, want, a.phone.View().Local)
}

func TestTheBalanceCountsAPushThatWaitsForTheFirstChannel(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.richPayer()
	n, _ := a.newcomer()
	for _, pay := range []*op.Pay{a.byPolicy(n, paysTheFee, 0, tooLarge), a.byPolicy(n, paysTheFee, 0, 2*tooLarge)} {
		a.payer.Call(pay)
	}
	a.Advance(5 * time.Second)
	for block := range 10 {
		require.Equal(t, 3*tooLarge-2*openingFee, inChannels(n), "block %d", block)
		a.pass(1)
	}
}

// The hub gives up on the splice, and pays by a new channel while the first stays open.
func TestTheBalanceCountsAPushThatComesByAnotherChannelOnce(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	rig.Replace(a.phone.Far.Out, func(*lnwire.AskSignatures) []lnwire.Message { return nil })
	want := inChannels(a.phone.Node) + pushed
	a.send()
	for block := range 20 {
		a.Advance(time.Minute)
		require.Equal(t, want, inChannels(a.phone.Node), "before block %d", block)
		a.mine(1)
		require.Equal(t, want, inChannels(a.phone.Node), "block %d", block)
	}
	a.paidOnce(2)
}

func TestTheBalanceDoesNotCountADebtOfAChannelThatHasClosed(t *testing.T) {
	a := newArrival(t, rig.Options{}, rig.Options{})
	a.send()
	require.NoError(t, a.Chain.Force(a.phone.Commitments()[0].Tx))
	a.phone.Wire.Cut()
	a.Mine(3)
	require.Equal(t, op.InvoiceArriving, a.status())
	require.Zero(t, a.phone.Groups[1].Ask(&op.GetTotals{}).(*op.Totals).PendingIn)
}
