package shard_test

import (
	"slices"
	"testing"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/lab/rig"
)

// The input of the old link leaves the peer in the intake, where that of the new link must not put it again.
func TestAPeerThatReconnectsWhileItsInputWaitsHasItsSignatureTaken(t *testing.T) {
	t.Parallel()
	w, hub, phones := rig.Star(t, 1, 2, rig.Options{Shards: 1})
	for range 2 { // With fixed keys, nothing before the signature waits for the curve.
		phones[0].Pay(phones[1], some).Succeeds()
	}
	x := w.Connect(phones[0].Node, hub)
	w.Run()
	x.From(phones[0].Node).Slip(slices.Repeat([]lnwire.Message{&lnwire.Error{On: lnwire.On{ID: ln.ChannelID{1}}}}, 60_000)...)
	w.Run()
	x.Reconnect()
	w.Run()
	x.From(hub).Hold()
	payment := phones[0].Pay(phones[1], some)
	w.Run()
	rig.Equal(w, "revocations while the peer rests", len(rig.Sent[*lnwire.RevokeAndAck](x.From(hub))), 0)
	w.Advance(time.Second)
	rig.Equal(w, "resets", len(rig.Sent[*lnwire.ChannelReset](x.From(hub))), 0)
	rig.Equal(w, "revocations", len(rig.Sent[*lnwire.RevokeAndAck](x.From(hub))), 1)
	x.From(hub).Release()
	payment.Succeeds()
}
