package channel_test

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// detour has Alice take extra turns before her first, of which her own node knows nothing.
func detour(w *rig.World, alice *rig.End, turns ...lnwire.Message) {
	alice.Out.HoldAt(lnwire.TypeTxAddInput)
	alice.Request(300_000, op.SpliceNow)
	w.Run()
	own := alice.Out.Take()
	alice.Out.Release()
	alice.Far.Out.Hold()
	for _, m := range turns {
		alice.Out.Inject(m)
		w.Run()
		rig.Equal(w, "bob's answer", alice.Far.Out.Take()[0].Type(), lnwire.TypeTxComplete)
	}
	alice.Out.Inject(own...)
	w.Heal()
}

func TestTurnsWithRemovals(t *testing.T) {
	w, alice, _ := standardPair(t)
	parent := chain.EncodeTx(chaintest.Spend([]wire.OutPoint{{Index: 1}}, 70_000))
	detour(w, alice,
		&lnwire.TxAddInput{On: alice.On, Serial: 0, PrevTx: parent},
		&lnwire.TxAddOutput{On: alice.On, Serial: 100, Amount: 60_000, Script: chaintest.Anyone},
		&lnwire.TxRemoveInput{On: alice.On, Serial: 0},
		&lnwire.TxRemoveOutput{On: alice.On, Serial: 100},
	)
	alice.Agree(1)
	w.Mine(3)
	alice.Owns(half + 300_000_000)
}

// refusedTurn checks that Bob aborts Alice's splice once edit has changed her turns.
func refusedTurn[M lnwire.Message](t *testing.T, edit func(w *rig.World, alice *rig.End, m M)) {
	t.Helper()
	w, alice, bob := standardPair(t)
	rig.Edit(alice.Out, func(m M) { edit(w, alice, m) })
	alice.Request(300_000, op.SpliceNow)
	w.Advance(time.Minute)
	rig.Last[*lnwire.TxAbort](bob.Out)
	rig.Equal(w, "bob's signatures", len(rig.Sent[*lnwire.CommitmentSigned](bob.Out)), 0)
	rig.Equal(w, "status", alice.Splice().Status, op.SpliceFailed)
	rig.Equal(w, "reserved coins", alice.Wallet().Reserved, 0)
	alice.Wire.Civil()
	paysBothWays(alice)
}

func TestHazard11TheFundingIsNoOrdinaryInput(t *testing.T) {
	refusedTurn(t, func(w *rig.World, _ *rig.End, m *lnwire.TxAddInput) {
		if m.SharedTxID != nil {
			parent, _ := w.Chain.Lookup(*m.SharedTxID)
			m.PrevTx, m.SharedTxID = chain.EncodeTx(parent.Tx), nil
		}
	})
}

// BOLT 2 forbids sending prevtx with the mark, but does not ask the receiver to abort. What matters is
// that the funding's value never counts as the sender's.
func TestHazard11AMarkedInputIsSharedEvenWithPrevTx(t *testing.T) {
	addPrevTx := func(w *rig.World, m *lnwire.TxAddInput) {
		if m.SharedTxID != nil {
			parent, _ := w.Chain.Lookup(*m.SharedTxID)
			m.PrevTx = chain.EncodeTx(parent.Tx)
		}
	}
	w, alice, _ := standardPair(t)
	rig.Edit(alice.Out, func(m *lnwire.TxAddInput) { addPrevTx(w, m) })
	spliceNow(w, alice, 300_000)
	w.Mine(3)
	alice.Owns(half + 300_000_000)
	alice.Far.Owns(half)

	// Alice also takes more change than her own coin can pay for.
	refusedTurn(t, func(w *rig.World, _ *rig.End, m lnwire.Message) {
		switch m := m.(type) {
		case *lnwire.TxAddInput:
			addPrevTx(w, m)
		case *lnwire.TxAddOutput:
			if txscript.IsPayToWitnessPubKeyHash(m.Script) {
				m.Amount += 100_000
			}
		}
	})
}

func TestHazard11ThereIsOneSharedInput(t *testing.T) {
	var shared lnwire.TxAddInput
	refusedTurn(t, func(_ *rig.World, _ *rig.End, m *lnwire.TxAddInput) {
		if m.SharedTxID != nil {
			shared = *m
		}
		m.PrevTx, m.PrevIndex, m.SharedTxID = nil, shared.PrevIndex, shared.SharedTxID
	})
}

func TestHazard53APeerThatUnderpaysIsRefused(t *testing.T) {
	refusedTurn(t, func(_ *rig.World, _ *rig.End, m *lnwire.TxAddOutput) {
		if txscript.IsPayToWitnessPubKeyHash(m.Script) {
			m.Amount += 200
		}
	})
}

func TestHazard53WePayInFull(t *testing.T) {
	for _, amount := range []ln.Sat{300_000, -300_000, rig.Coin + 1} {
		w, alice, bob := standardPair(t)
		bob.Request(amount, op.SpliceJoin)
		record, _ := w.Chain.Lookup(spliceNow(w, alice, amount))
		weight := ln.Weight(3*record.Tx.SerializeSizeStripped() + record.Tx.SerializeSize())
		w.Must(record.Fee >= market.Fee(weight) && record.Fee < market.Fee(weight+40), "the fee is the rate's, and no more", record.Fee, weight)
	}
}

func TestHazard54WhatWeAddSuitsTheStrictestPeer(t *testing.T) {
	w, _, bob := standardPair(t)
	// The change would be about 500 sat, which is above the network's dust limit and below a channel's.
	record, _ := w.Chain.Lookup(spliceNow(w, bob, rig.Coin-1900))
	w.Must(rig.Last[*lnwire.SpliceInit](bob.Out).Contribution != 0, "splice_init contributes")
	rig.Equal(w, "outputs", len(record.Tx.TxOut), 1)
	refusedTurn(t, func(_ *rig.World, _ *rig.End, m *lnwire.TxAddOutput) { m.Script = []byte{txscript.OP_RETURN} })
}

func TestHazard56OnlyTheSharedInputLacksPrevTx(t *testing.T) {
	refusedTurn(t, func(_ *rig.World, _ *rig.End, m *lnwire.TxAddInput) {
		m.PrevTx, m.Extra = nil, []lnwire.Record{{Type: 1111, Value: make([]byte, 62)}}
	})
	w, alice, _ := standardPair(t)
	rig.Edit(alice.Out, func(m *lnwire.TxAddInput) { m.Extra = []lnwire.Record{{Type: 1105, Value: make([]byte, 32)}} })
	rig.Edit(alice.Out, func(m *lnwire.TxSignatures) { m.Extra = []lnwire.Record{{Type: 601, Value: make([]byte, 64)}} })
	rig.Edit(alice.Out, func(m *lnwire.CommitmentSigned) { m.Extra = []lnwire.Record{{Type: 0x47010005, Value: []byte{2}}} })
	spliceNow(w, alice, 300_000)
	alice.Agree(1)
}

func TestTheFundingOutputMustBeTheAgreedOne(t *testing.T) {
	refusedTurn(t, func(_ *rig.World, _ *rig.End, m *lnwire.TxAddOutput) { m.Amount-- })
	refusedTurn(t, func(_ *rig.World, _ *rig.End, m *lnwire.TxAddOutput) { m.Script[7]++ })
}
