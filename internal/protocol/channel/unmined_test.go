package channel_test

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// forgetMinedClose leaves what an earlier release stored of it.
func forgetMinedClose(c *channel.Channel) {
	c.Closing.Guarded, c.Closing.Mined, c.Closing.SignedAt = false, nil, 0
}

func TestACloseThatAReorgTakesOutIsCountedAndBumped(t *testing.T) {
	for name, scene := range map[string]struct {
		answered, oldDisk, earlierRelease bool
		depth                             int
	}{
		"the answer never came":        {depth: 1},
		"the disk has lost the close":  {depth: 1, oldDisk: true},
		"an earlier release saw it":    {depth: 1, earlierRelease: true},
		"the wallet took it for final": {depth: 4, answered: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, bob := standardPair(t)
			w.Mine(1)
			disk, had := alice.Backup(), alice.Wallet().Pending
			if !scene.answered {
				bob.Out.HoldAt(lnwire.TypeClosingSigned)
			}
			alice.Call(&op.Close{Channel: alice.Alias})
			w.Run()
			owed := rig.Half - rig.Last[*lnwire.ClosingSigned](alice.Out).Fee
			bob.Stop()
			if scene.oldDisk {
				alice.Restore(disk)
			}
			w.Mine(scene.depth)
			if alice.Crash(); scene.earlierRelease {
				alice.Tamper(forgetMinedClose)
			}
			w.Chain.SetFeeRate(ln.SatPerVByte(200))
			w.Must(w.Chain.Reorg(w.Now(), scene.depth) == nil, "the close leaves the chain")
			w.Advance(time.Minute)
			rig.Equal(w, "what she is shown", alice.Wallet().Pending-had+alice.View().Recovering, owed)
			w.Must(strings.Contains(alice.View().Alarm, "far below"), "the alarm names the fee", alice.View())
			w.Chain.SetFeeRate(4 * market)
			w.Mine(160)
			w.Must(alice.View().Status == op.ChannelClosed, "her child has got it mined", alice.View())
		})
	}
}

func TestACloseThatLacksAPaymentIsOutbidOnceAReorgTakesItOut(t *testing.T) {
	t.Parallel()
	w, victim, stale := closingAtUpgrade(t, false, paySome)
	victim.Mute, victim.NoMempool = false, true
	pass(w, 10)
	w.Must(w.Chain.Force(stale) == nil, "a miner has it")
	w.Mine(1)
	w.Chain.SetFeeRate(2 * market)
	w.Must(w.Chain.Reorg(w.Now(), 1) == nil, "it leaves the chain")
	w.Run()
	rig.Equal(w, "the channel", victim.View().Status, op.ChannelForceClosing)
}

// mislaidClose has a reorg undo a close that an earlier release saw mined, and the mempool drop it. Her wallet has it if it was answered.
func mislaidClose(t *testing.T, answered bool) (w *rig.World, alice *rig.End, shown func() ln.Sat) {
	t.Helper()
	w, alice, bob := standardPair(t)
	w.Mine(1)
	had := alice.Wallet().Pending
	if !answered {
		bob.Out.HoldAt(lnwire.TypeClosingSigned)
	}
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	bob.Stop()
	w.Mine(1)
	alice.Crash()
	alice.Tamper(func(c *channel.Channel) { forgetMinedClose(c); c.Closing.Agreed = chainhash.Hash{} })
	alice.EmptyMempool = true
	w.Chain.Hold(alice.View().Funding)
	w.Must(w.Chain.Reorg(w.Now(), 1) == nil, "the close leaves the chain")
	w.Advance(time.Minute)
	return w, alice, func() ln.Sat { return alice.Wallet().Pending - had + alice.View().Recovering }
}

func TestAnUndoneCloseThatNoMempoolHasIsCountedOnce(t *testing.T) {
	t.Parallel()
	for _, answered := range []bool{false, true} {
		w, alice, shown := mislaidClose(t, answered)
		for range 2 {
			w.Must(shown() > rig.Half-2000 && shown() <= rig.Half, "she is shown her balance", answered, shown())
			alice.Crash()
			w.Advance(time.Second)
		}
		w.Mine(144)
		w.Must(strings.Contains(alice.View().Alarm, "force-close"), "the alarm says what to do", alice.View())
	}
}
