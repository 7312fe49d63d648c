package onchain_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/bolt3/bolt3test"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/curve/curvetest"
	"harborlane.example/spliced/internal/groups/shard"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/stray"
)

// refundDelay is for how many blocks a payer's mined commitment holds back its delayed refund.
const refundDelay = delay + bolt3.ClaimWindow

// openCandidates gives the payer a vault, and its channel that many, which no block takes until one is forced.
func (w *town) openCandidates(count int) {
	w.payer.GiveVault()
	w.addCandidates(count)
}

func (w *town) addCandidates(count int) {
	bolt3test.NeedsFixed(w.t)
	w.Advance(time.Second)
	w.Chain.Hold(w.payer.View().Funding)
	w.payer.Request(-10_000, op.SpliceAuto)
	settlement := w.settle()
	for i := 1; i < count; i++ {
		w.bump(settlement.ID, w.Chain.FeeRate()*ln.FeeRate(1+i), op.BumpReplace)
	}
	require.Len(w.t, w.payer.View().Candidates, count)
}

func lastOffer(from *rig.End) *lnwire.UpdateAddHTLC { return rig.Last[*lnwire.UpdateAddHTLC](from.Out) }

// holdDelayed is hold for a payer that has candidates. It returns the amount of the payer's HTLC.
func (w *town) holdDelayed(amount ln.Sat) (*rig.Payment, ln.Sat) {
	p, _ := w.hold(amount)
	require.True(w.t, lastOffer(w.payer).Delayed)
	require.False(w.t, lastOffer(w.payee.Far).Delayed)
	return p, lastOffer(w.payer).Amount.Sat()
}

// mineOn has the next block hold a commitment, and its funding if that is a candidate.
func (w *town) mineOn(c op.Commitment) (height int32) {
	if r, _ := w.Chain.Lookup(c.Funding.Hash); r.Height == 0 {
		require.NoError(w.t, w.Chain.Force(r.Tx))
	}
	w.force(c.Tx)
	return w.height()
}

// closePayers has the payer publish its commitment on the first funding, and returns the output with that amount.
func (w *town) closePayers(amount ln.Sat) (output wire.OutPoint, minedAt int32) {
	w.payer.Wire.Cut()
	ours := w.payer.Commitments()[0]
	w.forceClose(w.payer)
	return w.outputOf(ours.Tx, amount), w.mineOn(ours)
}

func (w *town) mineTo(height int32) { w.Mine(int(height - w.height())) }

// minedTaker returns the mined spend of an output, or nil.
func (w *town) minedTaker(at wire.OutPoint) *wire.MsgTx {
	for _, r := range w.Chain.Spenders(at) {
		if r.Height != 0 {
			return r.Tx
		}
	}
	return nil
}

func (w *town) requirePunished(at wire.OutPoint) {
	w.t.Helper()
	require.NotNil(w.t, w.minedTaker(at))
	require.True(w.t, bolt3.IsPenalty(w.minedTaker(at).TxIn[0].Witness))
}

// htlcKey restarts the node to read the key. It lets a test sign what the node never would.
func (w *town) htlcKey(e *rig.End) (key curve.Scalar) {
	e.Tamper(func(c *channel.Channel) {
		if c.Alias == e.Alias {
			key = e.Ring.Channel(c.Peer, c.Salt, c.PaymentKey).HTLC
		}
	})
	w.Heal()
	require.NotZero(w.t, key)
	return key
}

func signAgain(tx *wire.MsgTx, key curve.Scalar, amount ln.Sat, selector []byte) {
	script := bolt3.WitnessScript(tx.TxIn[0].Witness)
	sig := curvetest.Sign(key, bolt3.NewHasher(tx).SigHash(0, script, amount))
	tx.TxIn[0].Witness = wire.TxWitness{bolt3.WitnessSignature(sig, txscript.SigHashAll), selector, script}
}

// withheldRefund mines until the payer has signed its refund, which reaches no miner.
func (w *town) withheldRefund(output wire.OutPoint) *wire.MsgTx {
	w.payer.Mute = true
	w.mineUntil(refundDelay, func() bool { return lastSpend(w.payer.Node, output) != nil })
	return lastSpend(w.payer.Node, output).Copy()
}

// onEachFunding runs a test for the funding and for each of three candidates.
func onEachFunding(t *testing.T, test func(w *town, funding int)) {
	t.Parallel()
	for funding := range 4 {
		t.Run(fmt.Sprint("funding ", funding), func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			w.openCandidates(3)
			test(w, funding)
		})
	}
}

func TestAPayerNeedsNoHTLCSignatureWhileItHasCandidates(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	signatures := func() int { return len(rig.Last[*lnwire.CommitmentSigned](w.payer.Far.Out).HTLCSignatures) }
	first, _ := w.hold(stake)
	require.False(t, lastOffer(w.payer).Delayed)
	staged := signatures()
	require.Positive(t, staged)
	w.openCandidates(3)
	second, _ := w.holdDelayed(stake)
	require.Equal(t, staged, signatures())

	w.hub.Crash()
	w.payer.Crash()
	w.Heal()
	first.Settle()
	w.Advance(time.Second)
	require.Zero(t, signatures(), "both ends have stored the flag")
	second.Settle()
	w.Advance(time.Second)
	w.payer.Agree(3)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, second))
}

func TestADelayedRefundIsRetransmittedAsOne(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	w.payer.Out.Hold()
	p := w.payer.Pay(w.payee, stake.Msat())
	w.Run()
	w.payer.Crash()
	w.payer.Out.Release()
	w.Heal()
	w.Advance(time.Second)
	require.True(t, lastOffer(w.payer).Delayed)
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestOtherPaymentsKeepTheirTwoStages(t *testing.T) {
	t.Parallel()
	older := rig.Options{Features: lnwire.Offered().Without(lnwire.DelayedRefunds)}
	for name, scene := range map[string]struct {
		hub, phone rig.Options
		change     func(*town, *op.Pay)
	}{
		"a hub without the feature":   {hub: older},
		"a phone without the feature": {phone: older},
		"a payer that forwards":       {phone: rig.Options{AlwaysOn: true, AnchorReserve: 100_000}},
		"a long delay":                {hub: rig.Options{Deadlines: shard.Deadlines{Punish: 1008}}},
		"a far expiry":                {change: func(w *town, pay *op.Pay) { pay.FinalDelta = uint32(refundDelay - 71 - w.delta()) }},
		"an invoice with the hash": {change: func(w *town, pay *op.Pay) {
			rig.Ask[op.Invoice](w.payer.Node, &op.AddInvoice{Hash: pay.Hash, Secret: [32]byte{1}, Amount: pay.Amount})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, scene.hub, scene.phone)
			w.openCandidates(1)
			preimage := ln.Preimage{1}
			pay := &op.Pay{
				Key: w.Key(), Payee: w.payee.ID, Hash: preimage.Hash(), Keysend: &preimage, Amount: stake.Msat(), FinalDelta: 200, Hints: [][]ln.Hop{{w.payee.Hint()}},
			}
			if scene.change != nil {
				scene.change(w, pay)
			}
			call := w.payer.Call(pay)
			w.Run()
			require.Nil(t, rig.Answer[op.Payment](w.World, call).Failure)
			require.False(t, slices.ContainsFunc(rig.Sent[*lnwire.UpdateAddHTLC](w.payer.Out), func(m *lnwire.UpdateAddHTLC) bool { return m.Delayed }))
		})
	}
}

func TestAnUninvitedDelayedRefundGetsAWarning(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		hub     rig.Options
		toPhone bool
		edit    func(*lnwire.UpdateAddHTLC)
	}{
		"to a phone":             {toPhone: true},
		"without the feature":    {hub: rig.Options{Features: lnwire.Offered().Without(lnwire.DelayedRefunds)}},
		"without fixed keys":     {hub: rig.Options{Features: lnwire.Offered().Without(lnwire.FixedKeys)}},
		"with a long delay":      {hub: rig.Options{Deadlines: shard.Deadlines{Punish: 1008}}},
		"without a window":       {edit: func(m *lnwire.UpdateAddHTLC) { m.Windowed, m.Bonded = false, false }},
		"with a prepaid timeout": {edit: func(m *lnwire.UpdateAddHTLC) { m.Fees.Timeout = 1000 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, scene.hub, rig.Options{})
			from := w.payer
			if scene.toPhone {
				from = from.Far
			}
			rig.Edit(from.Out, func(m *lnwire.UpdateAddHTLC) {
				m.Delayed, m.Fees.Timeout = true, 0
				if scene.edit != nil {
					scene.edit(m)
				}
			})
			from.Pay(from.Far, stake.Msat())
			w.Run()
			require.Contains(t, string(rig.Last[*lnwire.Warning](from.Far.Out).Data), "delayed refund")
		})
	}
}

// The payer could have its commitment mined in the first block that the hub has yet to read.
func TestAHubThatIsBehindRefusesADelayedRefundAndTheRetryHasTwoStages(t *testing.T) {
	t.Parallel()
	for short, admitted := range map[int32]bool{6: true, 5: false} {
		t.Run(fmt.Sprint(short, " blocks"), func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			w.openCandidates(1)
			w.payer.Pay(w.payee, stake.Msat()).Succeeds()
			lasts := int32(lastOffer(w.payer).Expiry) - w.height()
			w.hub.LagShards()
			w.Mine(int(refundDelay - short - lasts))
			p := w.payer.Pay(w.payee, stake.Msat())
			w.Advance(time.Second)
			if failure := p.Failure(); failure != nil {
				require.True(t, failure.Code.Retryable(), failure)
				again := *p.Request.(*op.Pay)
				again.Key = w.Key()
				w.payer.Call(&again)
				w.Advance(time.Second)
			}
			require.True(t, rig.Sent[*lnwire.UpdateAddHTLC](w.payer.Out)[1].Delayed)
			require.Equal(t, admitted, lastOffer(w.payer).Delayed)
			require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
		})
	}
}

func TestAPaymentIsPendingUntilItsDelayedRefundIsFinal(t *testing.T) {
	onEachFunding(t, func(w *town, funding int) {
		p, amount := w.holdDelayed(stake)
		w.payer.Wire.Cut()
		p.Cancel()
		ours := w.payer.Commitments()[funding]
		w.forceClose(w.payer)
		mined, output := w.mineOn(ours), w.outputOf(ours.Tx, amount)
		w.payer.Crash()
		w.Heal()
		w.mineTo(mined + refundDelay - 2)
		require.Nil(w.t, lastSpend(w.payer.Node, output))
		w.Chain.Hold(output) // The refund has no deadline to raise its fee for.
		w.Mine(5)
		w.Chain.Release(output)
		w.Mine(chain.FinalDepth - 1)
		require.Equal(w.t, op.PaymentPending, w.status(w.payer, p))
		w.Mine(1)
		require.Equal(w.t, op.PaymentFailed, w.status(w.payer, p))
		_, fee := w.minedSpend(output)
		require.Less(w.t, fee, amount/100)
		require.Len(w.t, w.minedTaker(output).TxIn, 1, "it needs no coin")
		w.balance(gains{})
	})
}

func TestAHubClaimsAnHTLCWithADelayedRefund(t *testing.T) {
	onEachFunding(t, func(w *town, funding int) {
		p, amount := w.holdDelayed(stake)
		w.payer.Wire.Cut()
		ours, expiry := w.payer.Commitments()[funding], int32(lastOffer(w.payer).Expiry)
		w.forceClose(w.payer)
		w.mineOn(ours)
		w.hub.Crash()
		w.payee.Wire.Connect()
		w.hub.SetFeeRate(ln.SatPerVByte(2))
		w.Chain.SetFeeRate(ln.SatPerVByte(30))
		p.Settle()
		w.mineTo(expiry)
		require.NotNil(w.t, w.minedTaker(w.outputOf(ours.Tx, amount)), "its bids rise toward the expiry, and not the refund")
		w.Mine(chain.FinalDepth)
		require.Equal(w.t, op.PaymentSucceeded, w.status(w.payer, p))
	})
}

func TestAHubsOwnCommitmentTimesOutAnHTLCWithADelayedRefundAsUsual(t *testing.T) {
	onEachFunding(t, func(w *town, funding int) {
		p, _ := w.holdDelayed(stake)
		w.payer.Wire.Cut()
		p.Cancel()
		w.mineOn(w.payer.Far.Commitments()[funding])
		w.mineTo(int32(lastOffer(w.payer).Expiry) + 1 + chain.FinalDepth)
		require.Equal(w.t, op.PaymentFailed, w.status(w.payer, p))
	})
}

// revokeDelayed returns the payer's revoked commitments, and the amounts of their HTLCs but for the padding.
func (w *town) revokeDelayed(count int, amount ln.Sat, padding ...ln.Sat) (old []op.Commitment, amounts []ln.Sat) {
	var all []*rig.Payment
	for _, pad := range padding {
		p, _ := w.holdDelayed(pad)
		all = append(all, p)
	}
	for i := range ln.Sat(count) {
		p, offered := w.holdDelayed(amount + i)
		all, amounts = append(all, p), append(amounts, offered)
	}
	old = w.payer.Commitments()
	for _, p := range all {
		p.Settle()
		p.Succeeds()
	}
	w.Advance(time.Minute)
	require.Zero(w.t, w.payer.View().HTLCs)
	w.payer.Stop()
	return old, amounts
}

func TestARevokedHTLCWithADelayedRefundIsPunished(t *testing.T) {
	onEachFunding(t, func(w *town, funding int) {
		old, amounts := w.revokeDelayed(1, stake)
		w.mineOn(old[funding])
		w.Mine(1)
		w.requirePunished(w.outputOf(old[funding].Tx, amounts[0]))
		require.Empty(w.t, w.payer.Far.View().Alarm)
	})
}

func TestThePenaltyOnADelayedRefundMeetsItsDeadlineInASpike(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		count  int
		amount ln.Sat
		market ln.FeeRate
		// The penalties are mined in the block after from.
		from int32
	}{
		"the budget of a penalty lasts for a day": {1, stake, ln.SatPerVByte(500), 144},
		"then half, and at last all":              {1, 20_000, ln.SatPerVByte(100), refundDelay - 145},
		"small ones share a transaction":          {60, 1200, ln.SatPerVByte(9), refundDelay - 145},
		"so do large ones":                        {10, 13_000, ln.SatPerVByte(100), refundDelay - 145},
		"the smallest goes to the miner":          {1, 400, ln.SatPerVByte(2), refundDelay - 145},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			w.openCandidates(1)
			old, amounts := w.revokeDelayed(scene.count, scene.amount)
			w.Chain.SetFeeRate(scene.market)
			w.mineTo(w.mineOn(old[0]) + scene.from)
			for _, amount := range amounts {
				require.Nil(t, w.minedTaker(w.outputOf(old[0].Tx, amount)))
			}
			w.Mine(1)
			for _, amount := range amounts {
				w.requirePunished(w.outputOf(old[0].Tx, amount))
			}
			w.Chain.SetFeeRate(ln.MinFeeRate) // The hub's own balance waits for that.
			w.Mine(1 + chain.FinalDepth)
			require.Equal(t, op.ChannelClosed, w.payer.Far.View().Status)
			w.exported(w.payer.Far) // It checks the books against the wallet.
		})
	}
}

func TestTinyHTLCsDoNotLowerThePenaltyOnLargerOnes(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old, amounts := w.revokeDelayed(4, 2500, slices.Repeat([]ln.Sat{360}, 16)...)
	w.Chain.SetFeeRate(ln.SatPerVByte(10))
	w.mineTo(w.mineOn(old[0]) + refundDelay - 144)
	for _, amount := range amounts {
		w.requirePunished(w.outputOf(old[0].Tx, amount))
	}
}

func TestASharedPenaltyReplacesSingleOnesThatARestoreHasForgotten(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct{ left, needs int32 }{"early": {144, 5}, "for the last block": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTownWith(t, rig.Options{Alone: true}, rig.Options{})
			w.openCandidates(1)
			old, amounts := w.revokeDelayed(10, 17_000)
			backup, output := w.hub.Backup(), w.outputOf(old[0].Tx, amounts[0])
			w.Chain.SetFeeRate(ln.SatPerVByte(60))
			deadline := w.mineOn(old[0]) + refundDelay - 1
			w.mineTo(deadline - 150)
			require.Nil(t, w.minedTaker(output), "each waits in the mempool, with half of its HTLC")
			w.hub.Stop()
			w.mineTo(deadline - scene.left)
			w.hub.RollBack(backup)
			w.Advance(time.Minute)
			w.Mine(int(scene.needs))
			w.requirePunished(output)
			require.Greater(t, w.minedTaker(output).TxOut[0].Value, int64(80_000), "it pays little more than they did")
		})
	}
}

func TestASharedPenaltySpendsAllBeforeItsDeadlineThoughTheEstimateIsLow(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old, amounts := w.revokeDelayed(10, 13_000)
	w.hub.SetFeeRate(ln.SatPerVByte(2))
	w.Chain.SetFeeRate(ln.SatPerVByte(100))
	w.mineTo(w.mineOn(old[0]) + refundDelay - 10)
	w.requirePunished(w.outputOf(old[0].Tx, amounts[0]))
}

func TestASharedPenaltyThatIsNotMinedKeepsItsAlarm(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old, _ := w.revokeDelayed(3, 1000)
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	w.mineTo(w.mineOn(old[0]) + refundDelay - 100)
	require.Contains(t, w.payer.Far.View().Alarm, "not being mined")
}

func TestThePenaltyOnADelayedRefundIsNeverGivenUp(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old, amounts := w.revokeDelayed(3, 1000)
	w.Chain.SetFeeRate(ln.SatPerVByte(50))
	w.mineTo(w.mineOn(old[0]) + 2300)
	require.Nil(t, w.minedTaker(w.outputOf(old[0].Tx, amounts[0])))
	w.Chain.SetFeeRate(ln.MinFeeRate)
	w.Mine(1 + chain.FinalDepth)
	w.requirePunished(w.outputOf(old[0].Tx, amounts[0]))
	require.Equal(t, op.ChannelClosed, w.payer.Far.View().Status)
}

func TestARevokedOutputThatTheHistoryLacksRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old, _ := w.revokeDelayed(1, stake)
	g := w.payer.Far.Shard()
	for _, key := range g.Keys(string(binary.BigEndian.AppendUint64([]byte(keyspace.PenaltyHistory), uint64(w.payer.Far.Alias)))) {
		g.Env().Delete([]byte(key))
	}
	g.Step()
	g.Commit()
	w.mineOn(old[0])
	require.Contains(t, w.payer.Far.View().Alarm, "penalty history")
}

// payHubUnheard has the hub settle a payment after the payer has closed, and send no claim.
func (w *town) payHubUnheard() (p *rig.Payment, output wire.OutPoint) {
	p = w.payer.Hold(w.payer.Far, stake.Msat())
	w.Run()
	require.True(w.t, lastOffer(w.payer).Delayed)
	output, _ = w.closePayers(stake)
	w.hub.Mute = true
	p.Settle()
	return p, output
}

func TestADelayedRefundWithTheWitnessOfAClaimIsARefundToItsPayer(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	hubsKey := w.htlcKey(w.payer.Far)
	w.openCandidates(1)
	p, output := w.payHubUnheard()
	refund := w.withheldRefund(output)
	signAgain(refund, hubsKey, stake, p.Preimage[:])
	w.force(refund)
	w.Mine(chain.FinalDepth)
	require.Equal(t, op.PaymentFailed, w.status(w.payer, p))
}

func TestAHubKnowsADelayedRefundWhateverItPays(t *testing.T) {
	t.Parallel()
	for name, script := range map[string][]byte{"a key": nil, "a script": bolt3.ScriptOutput([]byte{txscript.OP_TRUE})} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			payersKey := w.htlcKey(w.payer)
			w.openCandidates(1)
			p, output := w.payHubUnheard()
			refund := w.withheldRefund(output)
			if script != nil {
				refund.TxOut[0].PkScript = script
				signAgain(refund, payersKey, stake, []byte{1})
			}
			spend := stray.ReadSpend(refund, 0)
			require.False(t, spend.Staged)
			require.True(t, spend.ByOwner())
			w.force(refund)
			w.Mine(chain.FinalDepth)
			require.Equal(t, op.InvoiceReversed, invoiceOf(w.payer.Far, p).Status)
		})
	}
}

// forgetsDelayed returns a forward with a delayed refund, and a copy of the hub's disk from before it.
func forgetsDelayed(t *testing.T, before func(*town)) (w *town, p *rig.Payment, amount ln.Sat, old rig.Disk) {
	w = newTownWith(t, rig.Options{Alone: true}, rig.Options{})
	before(w)
	w.openCandidates(1)
	old = w.hub.Backup()
	p, amount = w.holdDelayed(stake)
	w.Advance(3 * time.Second)
	return w, p, amount, old
}

func TestARestoredHubCollectsAnHTLCWithADelayedRefund(t *testing.T) {
	t.Parallel()
	w, p, amount, old := forgetsDelayed(t, func(*town) {})
	w.hub.Stop()
	output, _ := w.closePayers(amount)
	w.hub.RollBack(old)
	p.Settle()
	w.hub.Recover()
	w.Heal()
	w.mineUntil(refundDelay/2, func() bool { return w.minedTaker(output) != nil })
	w.requireNothingLost()
	require.Equal(t, op.PaymentSucceeded, w.status(w.payer, p))
}

func TestARestoredHubFindsItsOfferByADelayedRefundWithAnyLockTime(t *testing.T) {
	t.Parallel()
	for _, honest := range []bool{true, false} {
		t.Run(fmt.Sprint("honest ", honest), func(t *testing.T) {
			t.Parallel()
			var payersKey curve.Scalar
			w, p, amount, old := forgetsDelayed(t, func(w *town) { payersKey = w.htlcKey(w.payer) })
			w.hub.Stop()
			output, _ := w.closePayers(amount)
			offer := w.outputOf(w.payee.Commitments()[0].Tx, stake)
			w.forceClose(w.payee)
			w.Mine(1)
			w.hub.RollBack(old)
			p.Cancel()
			givesNoTerms(w.payee)
			w.hub.Recover()
			w.payer.Wire.Connect()
			w.payee.Wire.Connect()
			refund := w.withheldRefund(output)
			if !honest {
				refund.LockTime = 1
				signAgain(refund, payersKey, amount, nil)
			}
			require.Nil(t, w.minedTaker(offer))
			w.force(refund)
			w.mineUntil(30, func() bool { return w.minedTaker(offer) != nil })
		})
	}
}

func TestARestoredPayerMakesItsDelayedRefund(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	old := w.payer.Backup()
	p, amount := w.holdDelayed(stake)
	output, mined := w.closePayers(amount)
	p.Cancel()
	w.payer.Restore(old)
	w.Heal()
	w.mineTo(mined + refundDelay)
	require.NotNil(t, w.minedTaker(output))
	w.balance(gains{})
}

func TestARestoredPayerThatCannotFindItsOutputWaitsForTheDelay(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.openCandidates(1)
	p, amount := w.holdDelayed(stake)
	old := w.payer.Backup()
	w.payer.Pay(w.payer.Far, 1000).Succeeds()
	_, mined := w.closePayers(amount)
	w.hub.Stop()
	w.payer.Restore(old)
	w.mineTo(mined + refundDelay - 1)
	require.Equal(t, op.PaymentPending, w.status(w.payer, p))
	w.Mine(20)
	require.NotEqual(t, op.PaymentPending, w.status(w.payer, p))
}
