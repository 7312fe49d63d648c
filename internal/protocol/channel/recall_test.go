package channel_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// joinAndSign has Alice add a coin to Bob's splice, and sign first. His signatures are held.
func joinAndSign(w *rig.World, alice, bob *rig.End) {
	alice.Request(300_000, op.SpliceJoin)
	w.Run()
	bob.Mute = true
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	bob.Request(300_000, op.SpliceNow)
	w.Run()
	w.Must(len(rig.Sent[*lnwire.TxSignatures](alice.Out)) == 1 && alice.Wallet().Reserved > 0, "Alice has signed for a coin")
}

// spendOffered has a block spend the coin that an end has added to a splice.
func spendOffered(w *rig.World, e *rig.End) {
	added := rig.Last[*lnwire.TxAddInput](e.Out)
	parent, err := chain.DecodeTx(added.PrevTx)
	w.Must(err == nil, "it is a coin")
	out := parent.TxOut[added.PrevIndex]
	coin := wallet.Coin{OutPoint: wire.OutPoint{Hash: parent.TxHash(), Index: added.PrevIndex}, Amount: ln.Sat(out.Value)}
	for i := uint32(0); !bytes.Equal(bolt3.KeyOutput(coin.Key), out.PkScript); i++ {
		coin.Path = wallet.Path{Change: i%2 == 1, Index: i / 2}
		coin.Key = curve.Public(e.Ring.Wallet(coin.Path.Change, coin.Path.Index))
	}
	tx := chaintest.Spend([]wire.OutPoint{coin.OutPoint}, out.Value-1000)
	tx.TxIn[0].Witness = wallet.Sign(curve.NewBatch(), e.Ring, bolt3.NewHasher(tx), 0, coin)
	w.Must(w.Chain.Force(tx) == nil, "the spend is valid")
	w.Mine(1)
}

func allFree(e *rig.End, before *op.Wallet) bool {
	now := e.Wallet()
	return now.Reserved+now.Pending == 0 && now.Spendable > before.Spendable-1000
}

func TestACoinIsRecalledFromASpliceThatThePeerWithholds(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	before := alice.Wallet()
	joinAndSign(w, alice, bob)
	alice.Wire.Cut()
	w.Mine(143)
	w.Must(!allFree(alice, before), "a peer that is only away has a day")
	alice.Crash()
	w.Mine(10)
	w.Must(allFree(alice, before), "her coin is free", alice.Wallet())
	rig.Equal(w, "status", rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias}).Status, op.SpliceCancelled)

	bob.Mute = false
	for range 6 {
		w.Heal()
		w.Advance(time.Minute)
		w.Mine(1)
	}
	alice.Agree(0)
	paysBothWays(alice)
}

func TestARecallHoldsUpNoPaymentOnceThePeerSigns(t *testing.T) {
	everywhere(t, 5, func(t *testing.T, strike func(*rig.World, *rig.End)) {
		w, alice, bob := standardPair(t)
		joinAndSign(w, alice, bob)
		alice.Wire.Cut()
		w.Chain.SetFeeRate(2 * market)
		w.Must(w.Chain.Submit(bob.Broadcast[len(bob.Broadcast)-1]) == nil, "Bob's splice waits in the mempool")
		alice.Mute = true
		w.Mine(145)
		w.Must(len(alice.Broadcast) > 0 && alice.Splice().Status == op.SplicePending, "her coin's return is not mined")
		strike(w, alice)
		w.Heal()
		calm(w)
		paysBothWays(alice)
		w.Chain.SetFeeRate(market)
		reunite(w)
		alice.Agree(0)
		rig.Equal(w, "status", alice.Splice().Status, op.SpliceLocked)
	})
}

func TestAnEndThatWasAwayItselfTriesThePeerBeforeItRecalls(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	joinAndSign(w, alice, bob)
	alice.Stop()
	w.Mine(150)
	alice.Restart()
	w.Run()
	reunite(w)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceLocked)
	rig.Equal(w, "capacity", alice.View().Capacity, rig.Capacity+600_000)
	rig.Equal(w, "replacements", len(rig.Sent[*lnwire.TxInitRBF](alice.Out)), 0)
}

func TestASpliceThatBeatsItsRecallIsCarriedOut(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	joinAndSign(w, alice, bob)
	alice.Wire.Cut()
	alice.Mute = true
	w.Mine(145)
	w.Must(len(alice.Broadcast) > 0 && w.Chain.Force(bob.Broadcast[len(bob.Broadcast)-1]) == nil, "Bob's splice is mined")
	w.Mine(3)
	w.Heal()
	w.Advance(rest)
	alice.Agree(0)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceLocked)
	rig.Equal(w, "reserved", alice.Wallet().Reserved+alice.Wallet().Pending, 0)
}

func TestACoinIsRecalledFromASpliceWhosePeersCoinIsGone(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	before := alice.Wallet()
	alice.Request(300_000, op.SpliceJoin)
	bob.Out.HoldAt(lnwire.TypeTxComplete)
	bob.Request(300_000, op.SpliceNow)
	w.Run()
	spendOffered(w, bob)
	bob.Out.Release()
	w.Run()
	alice.Agree(1)
	alice.Wire.Cut()
	w.Mine(154)
	w.Must(allFree(alice, before), "her coin is free", alice.Wallet())
}

func TestTheWalletHoldsNoCoinForASpliceThatLostBeforeItWasSigned(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	before := alice.Wallet()
	joinAndSign(w, alice, bob)
	spendOffered(w, bob)
	bob.Out.Release()
	w.Run()
	alice.Wire.Cut()
	w.Mine(10)
	rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias})
	w.Must(allFree(alice, before), "her coin is free", alice.Wallet())
}

func TestASlowChainServerHoldsNoChannelPaused(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	alice.Hold(bob, large)
	w.Run()
	bob.Unsync()
	alice.Request(300_000, op.SpliceNow)
	for range 15 {
		w.Advance(time.Second)
		w.Heal()
	}
	var paused time.Duration
	for _, p := range rig.Events[op.Pause](bob.Node) {
		paused += p.End.Sub(p.Start)
	}
	w.Must(paused < 8*time.Second && alice.View().Alarm+bob.View().Alarm == "", "the channel has rested", paused, bob.View())
	bob.See()
	w.Mine(1)
	w.Advance(time.Minute)
	alice.Agree(1)
}

func TestASpliceThatThePeerNeverLocksHasAnAlarm(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	spliceNow(w, alice, 300_000)
	bob.Out.HoldAt(lnwire.TypeSpliceLocked)
	w.Mine(144)
	rig.Equal(w, "alarm", alice.View().Alarm, "")
	w.Mine(1)
	w.Must(alice.View().Alarm != "", "there is an alarm")
}

func TestAPeerCannotNameTheFeeOfEndingADeadSplice(t *testing.T) {
	t.Parallel()
	const limit = 2000
	w, alice, bob := standardPair(t)
	w.Fund([]*rig.Node{bob.Node}, 20_000_000)
	for range 30 {
		w.Fund([]*rig.Node{bob.Node}, 100_000)
	}
	rig.Ask[op.Splice](alice.Node, &op.RequestSplice{Key: w.Key(), Channel: alice.Alias, Amount: 300_000, Mode: op.SpliceJoin, FeeLimit: limit})
	bob.Mute = true
	bob.Out.HoldAt(lnwire.TypeTxSignatures)
	bob.Request(bob.Wallet().Spendable-50_000, op.SpliceNow)
	w.Run()
	w.Must(bob.Splice().Fee > 5*limit && alice.Splice().Status == op.SplicePending, "Bob's part pays much", bob.Splice())
	alice.Wire.Cut()
	w.Mine(155)
	rig.Ask[op.Splice](alice.Node, &op.CancelSplice{Channel: alice.Alias})
	alice.Crash()
	for range 4 {
		w.Heal()
		w.Advance(time.Minute)
		w.Mine(1)
	}
	w.Must(len(rig.Sent[*lnwire.TxInitRBF](alice.Out)) == 0 && alice.View().Alarm != "", "Alice leaves it to her operator", alice.View())
}

func TestAPhoneThatNeverSeesABlockFoundRecallsItsCoinInASecondRun(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]func(*rig.World, *rig.End){
		"suspended": func(w *rig.World, e *rig.End) { e.Unsync(); w.Mine(75); w.Starve(time.Hour); e.Wake() },
		"stopped":   func(w *rig.World, e *rig.End) { e.Stop(); w.Mine(75); e.Restart() },
	} {
		t.Run(name, func(t *testing.T) {
			w, alice, bob := rig.Pair(t, rig.Options{Features: rig.Standard(), Watchful: true})
			joinAndSign(w, alice, bob)
			alice.Wire.Cut()
			for _, want := range []int{0, 0, 1} {
				away(w, alice)
				w.Advance(5 * time.Second)
				rig.Equal(w, "returns of her coin", len(w.Chain.Mempool()), want)
			}
		})
	}
}
