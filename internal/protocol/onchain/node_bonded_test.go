package onchain_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// bondedSum is just within half of a town's reserves.
const bondedSum = rig.Capacity/200 - 100

func (w *town) holdBonded() *rig.Payment {
	bolt3test.NeedsFixed(w.t)
	p, _ := w.hold(bondedSum)
	for _, from := range []*rig.End{w.payer, w.payee.Far} {
		require.True(w.t, rig.Last[*lnwire.UpdateAddHTLC](from.Out).Bonded)
	}
	return p
}

// takerOf names the node whose mined transaction has spent a commitment's output for that payment.
func (w *town) takerOf(commitment *wire.MsgTx) string {
	index := slices.IndexFunc(commitment.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value)/100 == bondedSum/100 })
	for _, r := range w.Chain.Spenders(wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(index)}) {
		for _, n := range w.nodes() {
			if r.Height != 0 && slices.ContainsFunc(n.Broadcast, func(tx *wire.MsgTx) bool { return tx.TxHash() == r.ID }) {
				return n.Name
			}
		}
	}
	return "nobody"
}

func TestACheatThatWinsEveryBondedHTLCStillLosesMore(t *testing.T) {
	t.Parallel()
	for taker, hubRuns := range map[string]bool{"hub": true, "payee": false} {
		for _, spliced := range []bool{false, true} {
			t.Run(fmt.Sprint("the ", taker, " wins, spliced ", spliced), func(t *testing.T) {
				w := newTown(t)
				p := w.holdBonded()
				if spliced {
					w.Advance(time.Second)
					w.payee.Request(-rig.Half/2, op.SpliceAuto)
					w.settle()
					w.Mine(4)
					require.Equal(t, op.SpliceLocked, w.payee.Splice().Status)
				}
				w.payee.Wire.Cut()
				p.Settle()
				w.Run()
				old, revoked := w.payee.Backup(), w.payee.Commitments()[0].Tx
				w.Heal()
				p.Succeeds()
				w.payee.Pay(w.payee.Far, w.payee.View().Spendable).Succeeds()
				hubHad, cheatHad := w.worth(w.hub), w.worth(w.payee.Node)

				w.hub.Stop()
				if hubRuns {
					w.payee.Stop()
					require.NoError(t, w.Chain.Force(revoked))
				} else {
					w.payee.Restore(old)
					w.forceClose(w.payee)
					w.Mine(10)
				}
				w.hub.Restart()
				w.Mine(30)
				require.Equal(t, taker, w.takerOf(revoked))
				require.Greater(t, w.worth(w.hub), hubHad, "even after its fees")
				if !hubRuns {
					require.Less(t, w.worth(w.payee.Node), cheatHad-bondedSum)
				}
			})
		}
	}
}

func TestABondedHTLCEndsOnEitherCommitmentAcrossARestart(t *testing.T) {
	t.Parallel()
	for taker, settled := range map[string]bool{"payee": true, "hub": false} {
		for _, own := range []bool{true, false} {
			t.Run(fmt.Sprint("settled ", settled, ", the payee closes ", own), func(t *testing.T) {
				w := newTown(t)
				p, closer, want := w.holdBonded(), w.payee.Far, gains{}
				w.payee.Wire.Cut()
				if own {
					closer = w.payee
				}
				if settled {
					p.Settle()
					want = gains{payer: -bondedSum, payee: bondedSum}
				}
				commitment := closer.Commitments()[0].Tx
				w.forceClose(closer)
				w.Mine(1)
				w.hub.Crash()
				w.payee.Crash()
				w.payer.Wire.Connect()
				w.balance(want)
				require.Equal(t, taker, w.takerOf(commitment))
				require.Equal(t, settled, p.Failure() == nil)
			})
		}
	}
}

func TestAPhoneWithNoCoinClaimsABondedHTLCAfterFeesHaveRisenTenfold(t *testing.T) {
	t.Parallel()
	w := coinless(t, ln.SatPerVByte(2))
	p := w.holdBonded()
	w.hub.Stop()
	p.Settle()
	commitment := w.payee.Commitments()[0].Tx
	w.forceClose(w.payee)
	w.payee.Stop()
	w.Mine(1)
	w.Chain.SetFeeRate(ln.SatPerVByte(20))
	w.payee.Restart()
	w.Mine(20)
	require.Equal(t, "payee", w.takerOf(commitment))
}

// The payee's claim is no HTLC transaction, and must still be known for the payee's.
func TestARestoredHubCollectsAYoungerForwardThatItsPayeeClaimsAsBonded(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	old := w.hub.Backup()
	p := w.holdBonded()
	w.hub.Stop()
	p.Settle()
	incoming, outgoing := w.payer.Commitments()[0].Tx, w.payee.Commitments()[0].Tx
	w.forceClose(w.payee)
	w.Mine(3)
	require.Equal(t, "payee", w.takerOf(outgoing))
	w.payee.Stop()
	w.forceClose(w.payer)
	w.hub.Restore(old)
	w.payer.Wire.Connect()
	w.Mine(30)
	require.Equal(t, "hub", w.takerOf(incoming))
}

func TestARestoredNodeSpendsABondedHTLCThatItsDiskLacks(t *testing.T) {
	t.Parallel()
	t.Run("the hub takes it back", func(t *testing.T) {
		w := newTown(t)
		old := w.hub.Backup()
		w.holdBonded()
		w.hub.Stop()
		commitment := w.payee.Commitments()[0].Tx
		w.forceClose(w.payee)
		w.Mine(1)
		w.hub.Restore(old)
		w.Heal()
		w.Mine(400)
		require.Equal(t, "hub", w.takerOf(commitment))
	})
	t.Run("the payee claims it from its own lost commitment", func(t *testing.T) {
		w := newTown(t)
		p := w.holdBonded()
		old := w.payee.Backup()
		w.hold(stake)
		w.payee.Out.HoldAt(lnwire.TypeCommitmentSigned)
		p.Settle()
		w.Run()
		commitment := w.payee.Commitments()[0].Tx
		w.payee.Stop()
		require.NoError(t, w.Chain.Force(commitment))
		w.Mine(1)
		w.payee.Restore(old)
		w.Heal()
		w.Mine(30)
		require.Equal(t, "payee", w.takerOf(commitment))
	})
}

func TestThePenaltyOnABondedHTLCOutbidsALowEstimate(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	p := w.holdBonded()
	revoked := w.payee.Commitments()[0].Tx
	p.Settle()
	p.Succeeds()
	w.payee.Stop()
	w.hub.SetFeeRate(ln.SatPerVByte(2))
	w.Chain.SetFeeRate(ln.SatPerVByte(15))
	require.NoError(t, w.Chain.Force(revoked))
	w.Mine(8)
	require.Equal(t, "hub", w.takerOf(revoked))
}
