package onchain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
)

// contest is an expired HTLC from alice to bob, whose claim and timeout have reached no miner.
type contest struct {
	*world
	payment        *payment
	claim, timeout *wire.MsgTx
}

func newContest(t *testing.T, ownerSide int) *contest {
	w := newWorld(t)
	k := &contest{world: w, payment: w.alice.offer(300_000, 20).reveal()}
	owner := w.nodes()[ownerSide]
	owner.peer().watch(owner.peer().latest())
	owner.close()
	for _, n := range w.nodes() {
		n.censor = func(*wire.MsgTx) bool { return true }
	}
	w.mine(22)
	k.timeout, k.claim = w.alice.lastHTLCSpend(), w.bob.lastHTLCSpend()
	return k
}

func (n *node) lastHTLCSpend() *wire.MsgTx {
	for _, tx := range slices.Backward(n.sent) {
		if _, isHTLC := bolt3.ReadHTLCScript(bolt3.WitnessScript(tx.TxIn[0].Witness)); isHTLC {
			return tx.Copy()
		}
	}
	require.FailNow(n.t, "no spend of an HTLC")
	return nil
}

func (k *contest) signature(n *node, tx *wire.MsgTx, script []byte) []byte {
	secret := bolt3.DeriveSecret(n.secrets.HTLC, n.party.HTLC, n.closer.state.Close.Point)
	return bolt3.WitnessSignature(curvetest.Sign(secret, bolt3.NewHasher(tx).SigHash(0, script, k.payment.amount)), txscript.SigHashAll)
}

// requireWinner has a transaction mined, and asks some of the ends who has the money.
func (k *contest) requireWinner(tx *wire.MsgTx, paid bool, ends []*node) {
	k.force(tx)
	k.mine(chain.FinalDepth)
	for _, n := range ends {
		if n == k.alice {
			require.Equal(k.t, paid, n.outcomes[k.payment.id].Preimage != nil)
		} else {
			require.Equal(k.t, paid, n.closer.Collected(k.payment.id, k.height()))
		}
		require.Equal(k.t, paid || n == k.alice, n.closer.resolution(0) == Resolution{})
	}
}

func TestNoOtherValidWitnessChangesWhoHasAnHTLC(t *testing.T) {
	for owner := range 2 {
		for _, paid := range []bool{false, true} {
			if owner == 1 && paid {
				continue // an HTLC-success transaction has a lock time that the other branch refuses
			}
			t.Run(fmt.Sprint("owner ", owner, ", paid ", paid), func(t *testing.T) {
				k := newContest(t, owner)
				tx, selector := k.timeout, k.payment.preimage[:]
				if paid {
					tx, selector = k.claim, nil
				}
				w, honest := tx.TxIn[0].Witness, k.nodes()
				if script := bolt3.WitnessScript(w); len(w) == 3 {
					tx.TxIn[0].Witness = wire.TxWitness{nil, w[0], k.signature(k.nodes()[owner], tx, script), selector, script}
					honest = []*node{k.nodes()[1-owner]} // the owner had to sign that
				} else {
					tx.TxIn[0].Witness = wire.TxWitness{w[1], selector, script}
				}
				k.requireWinner(tx, paid, honest)
			})
		}
	}
}

func TestAClaimThatPaysDustToOurScriptIsNotOurTimeout(t *testing.T) {
	k := newContest(t, 0)
	const dust ln.Sat = 1000
	tx := k.claim
	tx.LockTime, tx.TxOut[0].Value = k.timeout.LockTime, tx.TxOut[0].Value-int64(dust)
	tx.TxOut = slices.Insert(tx.TxOut, 0, wire.NewTxOut(int64(dust), k.timeout.TxOut[0].PkScript))
	tx.TxIn[0].Witness[0] = k.signature(k.bob, tx, bolt3.WitnessScript(tx.TxIn[0].Witness))
	k.force(tx)
	k.mine(1)
	k.alice.expectPaid(k.payment)
}
