package channel_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/splice"
)

func sentOf[M lnwire.Message](messages []lnwire.Message) (m M) {
	for _, sent := range slices.Backward(messages) {
		if found, ok := sent.(M); ok {
			return found
		}
	}
	return m
}

// cheat plays Alice's end of replacements by hand, and keeps whatever Bob signs.
type cheat struct {
	*rig.World
	alice, bob *rig.End
	on         lnwire.On
	shared     *lnwire.TxAddInput
	funding    []byte
}

func newCheat(t *testing.T) *cheat {
	w, alice, bob := standardPair(t)
	c := &cheat{World: w, alice: alice, bob: bob}
	alice.Request(-20_000, op.SpliceNow)
	w.Run()
	for _, p := range alice.Wire.Sent {
		switch m := p.Message.(type) {
		case *lnwire.TxAddInput:
			c.on, c.shared = m.On, m
		case *lnwire.TxAddOutput:
			if m.Amount > 20_000 {
				c.funding = m.Script
			}
		}
	}
	bob.Out.Hold()
	return c
}

func (c *cheat) say(messages ...lnwire.Message) []lnwire.Message {
	c.alice.Out.Inject(messages...)
	c.Run()
	return c.bob.Out.Take()
}

// replace takes delta from Alice's balance, and aborts at the end. It returns Bob's part, and his commitment if he signs one.
func (c *cheat) replace(delta ln.Sat, outputs ...wire.TxOut) (his ln.Sat, out *lnwire.TxAddOutput, signed *lnwire.CommitmentSigned) {
	c.Advance(time.Second)
	c.say(&lnwire.Stfu{On: c.on, Initiator: true})
	his = *sentOf[*lnwire.TxAckRBF](c.say(&lnwire.TxInitRBF{On: c.on, FeeRate: splice.ReplacingFeeRate(c.Chain.FeeRate()), Contribution: &delta})).Contribution
	heard := c.say(c.shared, &lnwire.TxAddOutput{On: c.on, Serial: 0, Amount: c.bob.View().Capacity + delta + his, Script: c.funding})
	for _, o := range outputs {
		heard = append(heard, c.say(&lnwire.TxAddOutput{On: c.on, Serial: 100, Amount: ln.Sat(o.Value), Script: o.PkScript})...)
	}
	heard = append(heard, c.say(&lnwire.TxComplete{On: c.on})...)
	c.say(&lnwire.TxAbort{On: c.on})
	return his, sentOf[*lnwire.TxAddOutput](heard), sentOf[*lnwire.CommitmentSigned](heard)
}

func TestNoTransactionIsSignedForWithTwoBalances(t *testing.T) {
	t.Parallel()
	const fee = 30_000
	c := newCheat(t)
	c.bob.Request(-100_000, op.SpliceJoin)
	his, out, first := c.replace(-fee)
	c.Must(his < 0 && first != nil, "Bob joins the replacement")
	_, _, again := c.replace(-fee)
	c.Must(again != nil, "the same terms may be tried again")

	rig.Ask[op.Splice](c.bob.Node, &op.CancelSplice{Channel: c.bob.Alias})
	c.bob.Out.Release()
	c.bob.Crash()
	c.alice.Wire.Reconnect()
	c.Run()
	c.bob.Out.Hold()
	mirror := wire.TxOut{Value: int64(out.Amount), PkScript: out.Script}
	_, _, second := c.replace(his-fee, mirror)
	c.Must(second == nil, "Bob has signed the same txid with his part as Alice's")
	_, _, other := c.replace(his-fee-1, mirror)
	c.Must(other != nil, "another txid is no danger")
}

func TestBadWitnessesAreNotCheckedAgainAtOnce(t *testing.T) {
	t.Parallel()
	w, alice, bob := standardPair(t)
	alice.Out.Rewrite = func(m lnwire.Message) []lnwire.Message {
		if signatures, ok := m.(*lnwire.TxSignatures); ok {
			signatures.Witnesses[0][0][10]++
		}
		return []lnwire.Message{m}
	}
	alice.Request(500_000, op.SpliceNow)
	w.Run()
	refusal := func() string {
		alice.Wire.Reconnect()
		w.Run()
		for _, p := range alice.Wire.Sent {
			if m, ok := p.Message.(*lnwire.Warning); ok && p.From == bob.Node {
				return string(m.Data)
			}
		}
		return ""
	}
	w.Must(refusal() != "", "even good ones wait")
	w.Advance(time.Minute)
	rig.Equal(w, "the refusal", refusal(), "")
	alice.Agree(1)
}
