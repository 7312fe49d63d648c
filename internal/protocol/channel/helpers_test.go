package channel_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

const (
	half = ln.Msat(rig.Half * 1000)
	// some is a payment that is big enough for an output.
	some ln.Msat = 10_000_000
	// market is the chain's fee rate at the start.
	market ln.FeeRate = 1250
	// rest is enough time between two pauses.
	rest = time.Second
)

// standardPair is a channel between nodes that see in each other nothing but BOLT 2.
func standardPair(t *testing.T) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	return rig.Pair(t, rig.Options{Features: rig.Standard()})
}

// roomyPair is standardPair on a channel that an earlier release opened.
func roomyPair(t *testing.T) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	return rig.Pair(t, rig.Options{Features: rig.Standard(), Roomy: true})
}

// openWith is standardPair for a channel with other amounts, or whose opening prepare tampers with.
func openWith(t *testing.T, capacity ln.Sat, push ln.Msat, prepare func(fromAlice, fromBob *rig.Lane)) (w *rig.World, alice, bob *rig.End) {
	t.Helper()
	w, a, b := strangers(t)
	x := w.Connect(a, b)
	if prepare != nil {
		prepare(x.From(a), x.From(b))
	}
	alice = w.Open(a, capacity, push, b)[0]
	w.Heal()
	return w, alice, alice.Far
}

// strangers are two funded nodes with no channel.
func strangers(t *testing.T) (w *rig.World, alice, bob *rig.Node) {
	t.Helper()
	w, o := rig.New(t, 1), rig.Options{Features: rig.Standard()}
	alice, bob = w.Node("alice", o), w.Node("bob", o)
	w.Fund([]*rig.Node{alice, bob}, rig.Coin, rig.Coin, rig.Coin)
	return w, alice, bob
}

// spliceNow completes a standard splice, and returns its txid.
func spliceNow(w *rig.World, e *rig.End, amount ln.Sat) chainhash.Hash {
	w.T.Helper()
	rig.Ask[op.Splice](e.Node, &op.RequestSplice{Key: w.Key(), Channel: e.Alias, Amount: amount, Mode: op.SpliceNow, FeeLimit: 25_000})
	w.Advance(rest)
	s := e.Splice()
	w.Must(s.Status == op.SplicePending, "the splice is signed", s)
	return s.TxID
}

func orderBump(e *rig.End, rate ln.FeeRate) *grouptest.Call {
	return e.Call(&op.BumpSplice{Channel: e.Alias, FeeRate: rate})
}

// bumpNow completes a replacement, and returns its txid.
func bumpNow(w *rig.World, e *rig.End, rate ln.FeeRate) chainhash.Hash {
	w.T.Helper()
	call := orderBump(e, rate)
	w.Advance(rest)
	candidates := rig.Answer[op.Channel](w, call).Candidates
	return candidates[len(candidates)-1].Funding.Hash
}

// confirm mines a transaction that was once broadcast, to the depth of a lock.
func confirm(w *rig.World, id chainhash.Hash) {
	w.T.Helper()
	record, ok := w.Chain.Lookup(id)
	w.Must(ok && w.Chain.Force(record.Tx) == nil, "the transaction can be mined", id)
	w.Mine(3)
}

// paysBothWays checks that the channel works, and leaves the balances as they were.
func paysBothWays(e *rig.End) {
	e.Pay(e.Far, some).Succeeds()
	e.Far.Pay(e, some).Succeeds()
}

// warned checks that e has warned its peer and hung up, and has not closed the channel.
func warned(w *rig.World, e *rig.End) {
	w.T.Helper()
	w.Run()
	rig.Last[*lnwire.Warning](e.Out)
	w.Must(!e.Wire.Up() && e.View().Status == op.ChannelOpen, "the connection has ended, and the channel is open")
}

// highS returns the other valid form of a signature, which does not relay.
func highS(sig curve.Signature) curve.Signature {
	order, _ := new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)
	order.Sub(order, new(big.Int).SetBytes(sig[32:])).FillBytes(sig[32:])
	return sig
}

// mishaps are the ways in which a connection ends.
var mishaps = map[string]func(alice *rig.End){
	"cut":           func(alice *rig.End) { alice.Wire.Cut() },
	"alice crashes": func(alice *rig.End) { alice.Crash() },
	"bob crashes":   func(alice *rig.End) { alice.Far.Crash() },
}

// everywhere plays a story once for each mishap at each point. The story calls strike to say from
// where on the points count, and how many there must be at least is given.
func everywhere(t *testing.T, least int, story func(t *testing.T, strike func(*rig.World, *rig.End))) {
	t.Parallel()
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, least, func(t *testing.T, n int) bool {
				var struck *bool
				story(t, func(w *rig.World, alice *rig.End) {
					at := w.AtMessage
					if name != "cut" {
						at = w.AtTurn // also between a Step and its flush
					}
					struck = at(n, func() {
						mishap(alice)
						alice.Wire.Connect()
					})
				})
				return *struck
			})
		})
	}
}

// calm ends the faults, and gives the nodes time to recover.
func calm(w *rig.World) {
	w.Advance(5 * time.Second)
	w.BeforeMessage, w.BeforeTurn = nil, nil
	w.Heal()
	w.Advance(5 * time.Second)
}
