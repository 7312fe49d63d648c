package settlement_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

func TestALyingMemberCostsOnlyItself(t *testing.T) {
	answer := func(edit func(*lnwire.RollAnswer)) func(*rig.Lane) { return func(l *rig.Lane) { rig.Edit(l, edit) } }
	signs := func(edit func(*lnwire.TxSignatures)) func(*rig.Lane) { return func(l *rig.Lane) { rig.Edit(l, edit) } }
	for name, lie := range map[string]func(*rig.Lane){
		"underpays":        answer(func(m *lnwire.RollAnswer) { m.Outputs[0].Value++ }),
		"inflates a coin":  answer(func(m *lnwire.RollAnswer) { m.Inputs[0].Amount += 1000; m.Delta += 1000 }),
		"has no proof":     answer(func(m *lnwire.RollAnswer) { m.Inputs[0].Proof[3]++ }),
		"repeats a coin":   answer(func(m *lnwire.RollAnswer) { m.Inputs = append(m.Inputs, m.Inputs[0]) }),
		"is too heavy":     answer(func(m *lnwire.RollAnswer) { m.Inputs = slices.Repeat(m.Inputs, 9) }),
		"adds dust":        answer(func(m *lnwire.RollAnswer) { m.Outputs[0].Value = 100 }),
		"adds data":        answer(func(m *lnwire.RollAnswer) { m.Outputs[0].PkScript = []byte{txscript.OP_RETURN} }),
		"has a bad key":    answer(func(m *lnwire.RollAnswer) { m.FundingKey = curve.Point{2, 32: 5} }),
		"takes the hub's":  answer(func(m *lnwire.RollAnswer) { m.Delta = -rig.Half - 5000 }),
		"takes all":        answer(func(m *lnwire.RollAnswer) { m.Delta = -ln.MaxMoney }),
		"always objects":   func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.DraftAck) { m.Refusal = "no" }) },
		"forges":           func(l *rig.Lane) { rig.Edit(l, func(m *lnwire.AttemptSigned) { m.Signature[3]++ }) },
		"forges a funding": signs(func(m *lnwire.TxSignatures) { m.SharedSignature[3]++ }),
		"forges a coin":    signs(func(m *lnwire.TxSignatures) { m.Witnesses[0][0][9]++ }),
		"omits a coin":     signs(func(m *lnwire.TxSignatures) { m.Witnesses = nil }),
		"signs too little": signs(func(m *lnwire.TxSignatures) {
			sig := m.Witnesses[0][0]
			sig[len(sig)-1] = byte(txscript.SigHashNone)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := queued(t, 3)
			lie(h.phones[0].Out)
			h.settle(long)
			h.released(2)
			h.Mine(3)
			h.locked(h.phones[1:]...)
			h.finish()
		})
	}
}

func TestAMemberSignsNoBadDraft(t *testing.T) {
	// The draft spends the hub's coin, the funding and the member's coin, and pays the new funding,
	// the member's change and the hub's.
	for name, spoil := range map[string]func(h *harbor, tx *wire.MsgTx){
		"less in the channel":  func(_ *harbor, tx *wire.MsgTx) { tx.TxOut[0].Value-- },
		"less change":          func(_ *harbor, tx *wire.MsgTx) { tx.TxOut[1].Value-- },
		"change is elsewhere":  func(_ *harbor, tx *wire.MsgTx) { tx.TxOut[1], tx.TxOut[2] = tx.TxOut[2], tx.TxOut[1] },
		"without the funding":  func(_ *harbor, tx *wire.MsgTx) { tx.TxIn = slices.Delete(tx.TxIn, 1, 2) },
		"time lock":            func(_ *harbor, tx *wire.MsgTx) { tx.LockTime = 400_000 },
		"relative time lock":   func(_ *harbor, tx *wire.MsgTx) { tx.TxIn[0].Sequence = 1000 },
		"an input that is not": func(_ *harbor, tx *wire.MsgTx) { tx.TxIn[0].PreviousOutPoint.Index += 100 },
		"an unconfirmed input": func(h *harbor, tx *wire.MsgTx) {
			at, _ := h.Chain.Fund(wire.NewTxOut(50_000, chaintest.Anyone))
			tx.AddTxIn(&wire.TxIn{PreviousOutPoint: at[0], Sequence: tx.TxIn[1].Sequence})
		},
		"a malleable input": func(h *harbor, tx *wire.MsgTx) {
			p2sh := append(append([]byte{txscript.OP_HASH160, 20}, make([]byte, 20)...), txscript.OP_EQUAL)
			at, _ := h.Chain.Fund(wire.NewTxOut(50_000, p2sh))
			h.Chain.Mine(h.Now())
			tx.AddTxIn(&wire.TxIn{PreviousOutPoint: at[0], Sequence: tx.TxIn[1].Sequence})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := queued(t, 1)
			p := h.phones[0]
			// The hub goes on with the spoiled draft, whatever the member answers.
			var bad *wire.MsgTx
			rig.Edit(p.Far.Out, func(m *lnwire.Draft) {
				bad, _ = chain.DecodeTx(m.Tx)
				spoil(h, bad)
				var raw bytes.Buffer
				_ = bad.SerializeNoWitness(&raw)
				m.Tx = raw.Bytes()
			})
			rig.Edit(p.Out, func(m *lnwire.DraftAck) {
				sent, _ := chain.DecodeTx(rig.Last[*lnwire.Draft](p.Far.Out).Tx)
				m.TxID, m.Refusal = sent.TxHash(), ""
			})
			rig.Edit(p.Far.Out, func(m *lnwire.AttemptStart) { m.TxID = bad.TxHash() })
			h.settle(long)
			h.Must(bad != nil && len(rig.Sent[*lnwire.AttemptQuiet](p.Out)) == 0, "the member never paused for it")
			h.finish()
		})
	}
}

func TestAMemberSignsNoInputWithoutTheHubsCommitment(t *testing.T) {
	h := queued(t, 1)
	p := h.phones[0]
	rig.Replace(p.Far.Out, func(*lnwire.AttemptSigned) []lnwire.Message { return nil })
	h.settle(long)
	rig.Last[*lnwire.AskSignatures](p.Far.Out)
	rig.Equal(h.World, "its signatures", len(rig.Sent[*lnwire.TxSignatures](p.Out)), 0)
	h.finish()
}

func TestAHubCannotTakeTheMembersMoney(t *testing.T) {
	h := queued(t, 1)
	p := h.phones[0]
	rig.Edit(p.Far.Out, func(m *lnwire.RollCall) { m.HubDelta = -rig.Half - 1 })
	h.settle(long)
	p.Out.Said("splice_request roll_end")
	h.waiting(p)
	rig.Equal(h.World, "status", h.last().Status, op.SettlementAbandoned)
}

// The member breaks its word between the roll call and the pause.
func TestBalancesAreCheckedAgainOnceDrained(t *testing.T) {
	h := queued(t, 2)
	p := h.phones[1]
	rig.Edit(p.Out, func(m *lnwire.RollAnswer) { m.Delta = 5000 - rig.Half })
	h.settle(long)
	rig.Equal(h.World, "the hub's signatures", len(rig.Sent[*lnwire.AttemptSigned](p.Far.Out)), 0)
	h.released(1)
}

func TestASignatureThatOvertakesAnUpdateAbortsTheAttempt(t *testing.T) {
	h := queued(t, 1)
	p := h.phones[0]
	p.Far.Out.HoldAt(lnwire.TypeAttemptStart)
	h.settle(brief)
	p.Out.Hold()
	payment := p.Pay(p.Far, some)
	p.Far.Out.Pass(1)
	m := p.Out.Take() // update_add_htlc, commitment_signed, attempt_quiet, attempt_signed
	p.Out.Inject(m[0], m[2], m[3], m[1])
	h.Heal()
	rig.Last[*lnwire.AttemptAbort](p.Far.Out)
	h.Advance(long)
	payment.Succeeds()
	h.finish()
}

// One byte of one message is changed, in a story that has every kind. Nobody may panic, the other
// member must not suffer, and nobody may be left without a commitment on a splice that can confirm.
func FuzzAGarbledMessage(f *testing.F) {
	for n := range uint8(16) {
		f.Add(4*n+n%4, uint16(34+n), byte(0x80))
	}
	f.Fuzz(func(t *testing.T, n uint8, at uint16, mask byte) {
		h := queued(t, 2)
		p, count := h.phones[0], uint8(0)
		garble := func(m lnwire.Message) []lnwire.Message {
			if count++; count-1 != n {
				return []lnwire.Message{m}
			}
			data := lnwire.Encode(nil, m)
			data[int(at)%len(data)] ^= mask
			if m, err := lnwire.Decode(data); err == nil {
				return []lnwire.Message{m}
			}
			return nil
		}
		p.Out.Rewrite, p.Far.Out.Rewrite = garble, garble
		for _, next := range []func(){
			func() { p.Hold(p.Far, some); h.settle(0) },
			func() { p.Pay(p.Far, some); h.Mine(3) },
			func() { p.Call(&op.RequestSplice{Key: "k", Channel: p.Alias, Amount: in, Mode: op.SpliceNow}) },
			p.Wire.Cut,
		} {
			p.Wire.Connect()
			next()
			h.Advance(long)
			if p.View().Status == op.ChannelOpen && p.Far.View().Status == op.ChannelOpen {
				p.Safe()
			}
		}
		h.Heal()
		h.Mine(3)
		h.locked(h.phones[1])
	})
}

func TestMembersThatObjectInTurnDoNotHoldUpTheRest(t *testing.T) {
	const spoilers = 20
	h := newHarbor(t, spoilers+1, rig.Options{})
	h.Fund([]*rig.Node{h.hub}, slices.Repeat([]ln.Sat{rig.Coin}, 16)...)
	spoiled := map[chainhash.Hash]bool{}
	for _, p := range h.phones[:spoilers] {
		rig.Edit(p.Out, func(m *lnwire.DraftAck) {
			if !spoiled[m.TxID] {
				spoiled[m.TxID], m.Refusal = true, "no"
			}
		})
	}
	h.request(h.phones...)
	h.settle(45 * time.Second)
	rig.Equal(h.World, "the honest member's request", h.phones[spoilers].Splice().Status, op.SplicePending)
}
