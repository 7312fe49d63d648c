package channel_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
)

// fundedWithLND returns our end of a channel whose funding is in the mempool, and a function that sends the peer's channel_ready.
func fundedWithLND(t *testing.T, lnd bool) (*rig.World, *rig.End, func()) {
	t.Helper()
	w, features := rig.New(t, 1), likeLND
	if lnd {
		features = features.Offer(lnwire.LNDLeases)
	}
	us, peer := w.Node("us", rig.Options{}), w.Node("peer", rig.Options{Features: features})
	w.Fund([]*rig.Node{us}, rig.Coin)
	var point curve.Point // any will do, since no payment is made
	rig.Edit(w.Connect(us, peer).From(peer), func(m *lnwire.AcceptChannel) { point = m.FirstPoint })
	call := orderOpen(w, us, peer, half)
	w.Run()
	ours := w.Ends(us, peer, wire.OutPoint{Hash: rig.Answer[op.Opened](w, call).TxID})
	return w, ours, func() {
		ours.Far.Out.Inject(&lnwire.ChannelReady{On: ours.On, NextPoint: point})
		w.Run()
	}
}

func TestAChannelClosesIfAReorgMovesAFundingThatLNDHasTakenAsOpen(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ lnd, ready, moved bool }{{true, true, true}, {false, true, true}, {true, false, true}, {true, true, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, ours, sendReady := fundedWithLND(t, c.lnd)
			w.Mine(1)
			if c.ready { // lnd sends it at one confirmation
				sendReady()
			}
			ours.Crash()
			w.Heal()
			if c.moved {
				w.Must(w.Chain.Reorg(w.Now(), 1) == nil, "the reorg works")
			}
			w.Mine(1)
			closes := c.lnd && c.ready && c.moved
			rig.Equal(w, "the alarm", strings.Contains(ours.View().Alarm, "lnd cannot pay"), closes)
			w.Mine(2)
			w.Advance(time.Minute)
			rig.Equal(w, "shutdown", len(rig.Sent[*lnwire.Shutdown](ours.Out)) > 0, closes)
		})
	}
}

func TestOpenBugAFundingThatMovesUnseenLeavesLNDUnableToPay(t *testing.T) {
	t.Parallel()
	w, ours, sendReady := fundedWithLND(t, true)
	ours.Unsync()
	w.Mine(1)
	sendReady()
	w.Must(w.Chain.Reorg(w.Now(), 1) == nil, "the reorg works")
	ours.Crash() // which loses the block that was held back
	ours.See()
	w.Heal()
	w.Mine(2)
	rig.Last[*lnwire.ChannelReady](ours.Out) // so we have seen the second block
	openbugs.Expect(t, "edges-9", ours.View().Alarm != "", "a channel that lnd cannot use has an alarm")
}
