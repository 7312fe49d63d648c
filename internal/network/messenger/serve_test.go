package messenger

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestAWalletIsReachedByItsMailboxAndAsksOnceForTheWayBack(t *testing.T) {
	const requests = 5
	order, payer, hub := slot.Slot(1).OrderID(7), newEnd(1).start(t, Config{Forwards: true}), newEnd(2)
	var posted, questions atomic.Int32
	hub.start(t, Config{Forwards: true, Post: func(_ context.Context, wallet ln.NodeID, named ln.ShortID, m *lnwire.OnionMessage) bool {
		posted.Add(1)
		return named == order && hub.SendOnionMessage(wallet, m)
	}})
	take := hub.take
	hub.take = func(from ln.NodeID, data []byte) {
		if kind, _ := lnwire.TypeOf(data); kind == lnwire.TypeAskMessageRoutes {
			questions.Add(1)
		}
		take(from, data)
	}
	wallet := newEnd(3).start(t, Config{Answer: func(_ context.Context, request, pathID []byte) (onion.Content, bool) {
		return onion.Content{Type: onion.Invoice, Body: request}, string(pathID) == "offer"
	}})
	replies := make(chan []byte, requests)
	payer.take = func(_ ln.NodeID, data []byte) { replies <- data }
	join(payer, hub, wallet)

	b := curve.NewBatch()
	path, err := onion.Blind(b, curve.Scalar{9}, []onion.Hop{
		{Node: hub.id, Payload: (&onion.HopData{Next: &wallet.id, Channel: &order}).Encode()},
		{Node: wallet.id, Payload: (&onion.HopData{PathID: []byte("offer")}).Encode()},
	})
	require.NoError(t, err)
	for i := range byte(requests) { // As from Core Lightning, the reply path begins at the payer.
		message, err := onion.BuildMessage(b, curve.Scalar{10 + i}, &path, onion.Content{Type: onion.InvoiceRequest, Body: []byte{i}, ReplyPath: new(pathThrough(t, payer))})
		require.NoError(t, err)
		require.True(t, payer.SendOnionMessage(hub.id, message))
		decoded, err := lnwire.Decode(<-replies)
		require.NoError(t, err)
		reply, err := onion.PeelMessage(b, payer.key, decoded.(*lnwire.OnionMessage))
		require.NoError(t, err)
		require.Equal(t, onion.Content{Type: onion.Invoice, Body: []byte{i}}, reply.Content)
	}
	require.EqualValues(t, requests, posted.Load())
	require.EqualValues(t, 1, questions.Load())
}
