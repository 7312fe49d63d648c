package htlcswitch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/op"
)

func TestPaymentsForAFullChannelAreRefusedWhereTheyArrive(t *testing.T) {
	n := newNetwork(t, 1)
	_, ends := n.star(2)
	payer, payee, channel := ends[0].node, ends[1].node, ends[1].far
	// flood returns how many of 100 payments have reached the channel.
	flood := func() int {
		before := channel.refused
		for range 100 {
			pay, _ := payee.bill(nil, channel.hint())
			require.Equal(t, "busy", payer.pay(pay))
		}
		n.pass(fullPeriod)
		n.mine(0) // a busy shard has many steps
		return channel.refused - before
	}
	channel.refusal = op.Busy
	require.Equal(t, 100, flood())
	require.InDelta(t, 50, flood(), 15)
	require.InDelta(t, 25, flood(), 15)

	channel.refusal = ""
	large, _ := payee.bill(func(add *op.AddInvoice) { add.Amount *= 4 }, channel.hint())
	large.Amount *= 4
	require.Equal(t, "succeeded", payer.pay(large), "other sizes are not shed")

	n.pass(2 * fullLife)
	for range 20 {
		pay, _ := payee.bill(nil, channel.hint())
		require.Equal(t, "succeeded", payer.pay(pay), "the shedding has ended")
	}
}

func TestAFullChannelStaysFull(t *testing.T) {
	const room, offered = 400, 4000
	l := ownLane{Share: wholeShare}
	for period := range 20 {
		sent := offered * l.Share / wholeShare
		require.Greater(t, sent, room)
		if period > 3 {
			require.Less(t, sent, room*3/2)
		}
		l.taken, l.refused = room, sent-room
		l.adjust(48)
	}
}
