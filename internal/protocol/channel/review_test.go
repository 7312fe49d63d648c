package channel_test

import (
	"encoding/binary"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
	"harborlane.example/spliced/internal/lab/rig"
)

// Anyone can open a channel on an output that they never make, or that is somebody else's.
func TestAChannelThatIsNeverFundedCannotTouchTheWallet(t *testing.T) {
	for name, end := range map[string]func(alice *rig.End){
		"shutdown": func(alice *rig.End) { alice.Call(&op.Close{Channel: alice.Alias}) },
		"error":    func(alice *rig.End) { alice.Out.Inject(&lnwire.Error{On: alice.On}) },
	} {
		t.Run(name, func(t *testing.T) {
			w, a, b := strangers(t)
			a.Mute = true
			w.Connect(a, b)
			w.Run()
			call := a.Call(&op.Open{Key: w.Key(), Channels: []op.NewChannel{{Peer: b.ID, Capacity: rig.Capacity, Push: half}}})
			w.Run()
			alice := w.Ends(a, b, wire.OutPoint{Hash: rig.Answer[op.Opened](w, call).TxID})
			w.Chain.SetFeeRate(20 * market)
			end(alice)
			w.Mine(10)
			coins := b.Wallet()
			w.Must(coins.Spendable == 3*rig.Coin && coins.Pending == 0, "bob's wallet is as it was", *coins)
			rig.Equal(w, "what bob broadcast", len(b.Broadcast), 0)

			// The close was only put off.
			a.Mute = false
			w.Chain.SetFeeRate(market)
			w.Mine(30)
			w.Must(len(w.Chain.Spenders(alice.View().Funding)) > 0, "the channel closes once it is funded")
		})
	}
}

// closingOffers stops a close before alice's first offer, and returns a way to sign others in her name.
func closingOffers(w *rig.World, alice *rig.End) func(fee ln.Sat) lnwire.Message {
	alice.Out.HoldAt(lnwire.TypeClosingSigned)
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	alice.Out.Take()
	alice.Out.Release()
	ours, theirs := rig.Last[*lnwire.Shutdown](alice.Out).Script, rig.Last[*lnwire.Shutdown](alice.Far.Out).Script
	return func(fee ln.Sat) lnwire.Message {
		return signedClose(alice, fee, wire.NewTxOut(int64(rig.Half-fee), ours), wire.NewTxOut(int64(rig.Half), theirs))
	}
}

// signedClose signs, in alice's name, a closing transaction with those outputs.
func signedClose(alice *rig.End, fee ln.Sat, outputs ...*wire.TxOut) *lnwire.ClosingSigned {
	return &lnwire.ClosingSigned{On: alice.On, Fee: fee, Signature: curvetest.Sign(closeToSign(alice, outputs...))}
}

// closeToSign returns alice's funding key, and what it signs for such a transaction.
func closeToSign(alice *rig.End, outputs ...*wire.TxOut) (curve.Scalar, [32]byte) {
	key := func(e *rig.End) curve.Scalar {
		record := e.Shard().Committed(string(binary.BigEndian.AppendUint64([]byte("c"), uint64(e.Alias))) + "b")
		const salt = 4
		return e.Ring.Funding([32]byte((*codec.Stored[map[int]any](record))[salt].([]byte)), 1)
	}
	v, script := alice.View(), bolt3.FundingScript(curve.Public(key(alice)), curve.Public(key(alice.Far)))
	return key(alice), bolt3.NewHasher(bolt3.ClosingTx(v.Funding, outputs...)).SigHash(0, script, v.Capacity)
}

func TestACloseWithoutAFeeIsNotAccepted(t *testing.T) {
	w, alice, bob := standardPair(t)
	offer := closingOffers(w, alice)
	bob.Out.Hold()
	alice.Out.Inject(offer(0))
	w.Run()
	rig.Equal(w, "what bob broadcast", len(bob.Broadcast), 0)
	w.Must(rig.Last[*lnwire.ClosingSigned](bob.Out).Fee > 0, "bob asks for a fee")
}

func TestEndlessClosingOffersDoNotFillTheWallet(t *testing.T) {
	w, alice, bob := standardPair(t)
	offer := closingOffers(w, alice)
	bob.Out.Hold()
	alice.Out.Inject(offer(1000))
	w.Run()
	before := len(bob.Control().Keys("w"))
	for fee := range ln.Sat(20) {
		next := offer(1001 + fee)
		if fee%2 == 0 {
			alice.Wire.Reconnect()
			alice.Out.HoldAt(lnwire.TypeClosingSigned)
			bob.Out.HoldAt(lnwire.TypeClosingSigned)
			w.Run()
			alice.Out.Take()
			alice.Out.Release()
		}
		alice.Out.Inject(next)
		w.Run()
	}
	rig.Equal(w, "the records of bob's wallet", len(bob.Control().Keys("w")), before)
	w.Heal()
	closesWith(w, alice, rig.Half, rig.Half)
}

func TestARequestDoesNotInheritTheCoinsOfACancelledOne(t *testing.T) {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{})
	p := phones[0]
	p.Request(300_000, op.SpliceAuto)
	w.Run()
	p.Far.Out.HoldAt(lnwire.TypeDraft)
	hub.Call(&op.Settle{Key: w.Key()})
	w.Advance(rest)
	// Both calls are handled in one Step.
	p.Call(&op.CancelSplice{Channel: p.Alias})
	p.Call(&op.RequestSplice{Key: w.Key(), Channel: p.Alias, Amount: 200_000, Mode: op.SpliceNow})
	w.Heal()
	w.Advance(5 * rest)
	w.Mine(3)
	p.Agree(0)
	p.Owns(half + 200_000_000)
}
