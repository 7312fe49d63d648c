package channel_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// Core Lightning remembers our shutdown from the last connection, and a busy node reads all that it says in one Step.
func TestAClosingOfferMayComeBeforeOurShutdownIsRepeated(t *testing.T) {
	w := rig.New(t, 1)
	hub, peer := w.Node("hub", rig.Options{Hub: true}), w.Node("peer", rig.Options{})
	w.Fund([]*rig.Node{hub, peer}, 2*rig.Coin)
	theirs := w.Open(peer, 1_000_000, 400_000_000, hub)[0]
	var said []lnwire.Message
	theirs.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if m.Type() == lnwire.TypeShutdown || m.Type() == lnwire.TypeClosingSigned {
			said = append(said, m)
			return nil
		}
		return []lnwire.Message{m}
	}
	theirs.Far.Call(&op.Close{Channel: theirs.Far.Alias})
	w.Run()
	rig.Equal(w, "lost messages", len(said), 2)

	theirs.Wire.Reconnect()
	theirs.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if m.Type() == lnwire.TypeChannelReestablish {
			return slices.Concat([]lnwire.Message{m}, said)
		}
		return nil
	}
	w.Run()
	w.Must(theirs.Wire.Up(), "the connection lasts")
	rig.Equal(w, "closing transactions", len(w.Chain.Mempool()), 1)
}

func TestAnEarlyClosingOfferIsNotSignedOnceItHasForcedTheClose(t *testing.T) {
	const left = 450 // over the peer's dust limit, and under that of its second address
	w, ours := withForeign(t, likeLND, true, market, left)
	theirs := ours.Far
	theirs.Out.HoldAt(lnwire.TypeClosingSigned)
	theirs.Call(&op.Close{Channel: theirs.Alias})
	w.Run()
	shutdown := &lnwire.Shutdown{On: theirs.On, Script: slices.Concat([]byte{txscript.OP_HASH160, 20}, make([]byte, 20), []byte{txscript.OP_EQUAL})}
	offer := signedClose(theirs, 900, payout(ours, 1_000_000-left-900))
	theirs.Mute, ours.Mute = true, true
	theirs.Wire.Reconnect()
	theirs.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if m.Type() == lnwire.TypeChannelReestablish {
			return []lnwire.Message{m, shutdown, offer}
		}
		return nil
	}
	w.Run()
	rig.Equal(w, "status", ours.View().Status, op.ChannelForceClosing)
	rig.Equal(w, "what the wallet counts of a cooperative close", ours.Wallet().Pending, 0)
}
