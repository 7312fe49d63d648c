package channel_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestAClosesRivalsAreNotCountedIfTheWalletHearsOfThemLate(t *testing.T) {
	for winner, name := range []string{"the first close", "the second close", "the peer's commitment"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, bob := standardPair(t)
			w.Mine(chain.FinalDepth)
			had := alice.Wallet().Spendable
			alice.Mute, bob.Mute = true, true
			bob.Out.Hold()
			alice.Call(&op.Close{Channel: alice.Alias})
			w.Run()
			alice.Mail.Drop = func(_, to group.Index, _ any) bool { return to == group.Control }
			bob.Out.Release()
			w.Run()
			var spends []*wire.MsgTx
			take := func() { spends = append(spends, bob.Broadcast[len(bob.Broadcast)-1]) }
			take()
			w.Chain.SetFeeRate(2 * market)
			alice.Wire.Reconnect()
			w.Run()
			take()
			w.Must(spends[0].TxHash() != spends[1].TxHash(), "they have signed again")
			alice.Wire.Cut()
			sent := len(bob.Broadcast)
			bob.Call(&op.Close{Channel: bob.Alias, Force: true})
			w.Run()
			spends = append(spends, bob.Broadcast[sent])
			bob.Stop()

			w.Must(w.Chain.Force(spends[winner]) == nil, "it reaches a miner")
			w.Mine(1)
			pending := alice.Wallet().Pending
			alice.Mail.Drop, alice.Mute = nil, false
			w.Advance(time.Minute)
			rig.Equal(w, "what is pending once the letters have come", alice.Wallet().Pending, pending)
			w.Mine(20)
			rig.Equal(w, "what stays pending", alice.Wallet().Pending, 0)
			w.Must(alice.Wallet().Spendable > had+rig.Half*9/10, "she has her balance", alice.Wallet())
		})
	}
}

func TestNoEarlierCloseIsCountedOnceAReorgTakesOutTheCommitment(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	w.Mine(chain.FinalDepth)
	funding := alice.View().Funding
	alice.Mute, bob.Mute = true, true
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	w.Chain.SetFeeRate(2 * market)
	alice.Wire.Reconnect()
	w.Run()
	alice.Wire.Cut()
	sent := len(bob.Broadcast)
	bob.Call(&op.Close{Channel: bob.Alias, Force: true})
	w.Run()
	bob.Stop()
	w.Must(w.Chain.Force(bob.Broadcast[sent]) == nil, "his commitment reaches a miner")
	w.Mine(1)
	w.Chain.Hold(funding)
	w.Must(w.Chain.Reorg(w.Now(), 1) == nil, "it leaves the chain")
	w.Advance(time.Minute)
	shown := alice.Wallet().Pending + alice.View().Recovering
	w.Must(shown > rig.Half*9/10 && shown <= rig.Half, "her balance counts once", shown)
}
