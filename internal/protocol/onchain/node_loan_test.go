package onchain_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const (
	calm ln.FeeRate = 1250
	dear ln.FeeRate = 7500
)

// lent counts the coins that a node's closes hold.
func lent(n *rig.Node) (count int) {
	for _, c := range n.Wallet().Coins {
		if strings.HasPrefix(c.ReservedBy, "close of") {
			count++
		}
	}
	return count
}

// minedSpend returns the height and the fee of the transaction that spent an output, or zeros.
func (w *town) minedSpend(at wire.OutPoint) (height int32, fee ln.Sat) {
	for _, r := range w.Chain.Spenders(at) {
		if r.Height != 0 {
			return r.Height, r.Fee
		}
	}
	return 0, 0
}

// crowd opens a channel to each of many new phones, and returns the phones' ends.
func (w *town) crowd(count int, capacity, push ln.Sat) (ends []*rig.End) {
	var phones []*rig.Node
	for range count {
		phones = append(phones, w.Node(w.Key(), rig.Options{}))
	}
	for _, e := range w.Open(w.hub, capacity, push.Msat(), phones...) {
		ends = append(ends, e.Far)
	}
	return ends
}

// keepOnlyReserve withdraws all else.
func (w *town) keepOnlyReserve() {
	script := rig.Ask[op.Address](w.payer.Node, &op.NewAddress{}).Script
	rig.Ask[op.Withdrawn](w.hub, &op.Withdraw{Key: w.Key(), Script: script, All: true})
	w.Mine(3)
	require.Zero(w.t, w.hub.Wallet().Spendable)
}

// owed has a phone pay the hub and vanish before it hears the preimage. It returns the HTLC's expiry.
func (w *town) owed(from *rig.End, amount ln.Sat) int32 {
	p := from.Hold(from.Far, amount.Msat())
	w.Run()
	expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](from.Out).Expiry)
	from.Stop()
	p.Settle()
	w.Run()
	return expiry
}

func TestATimeoutThatCannotPayTheMarketTakesNoCoin(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	var expiry int32
	for range 5 {
		_, expiry = w.hold(2200)
		w.Mine(1)
	}
	w.payee.Stop()
	for w.height() < expiry+10 {
		w.Mine(1)
		require.Zero(t, lent(w.hub))
	}
	require.Equal(t, op.ChannelForceClosing, w.payee.Far.View().Status)
	require.Empty(t, w.Chain.Mempool())
}

func TestNoChannelClosesForAClaimWhoseCoinMakesItTooDear(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	w.Mine(int(w.owed(w.payer, 2200) - w.height()))
	require.Equal(t, op.ChannelOpen, w.payer.Far.View().Status)
}

func TestAClaimThatTheMarketLeavesBehindGivesItsCoinBackAlone(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	_, expiry := w.hold(3000)
	w.Mine(1)
	w.hold(stake)
	w.payee.Stop()
	w.forceClose(w.payee.Far)
	w.Mine(int(expiry - w.height()))
	commitment := w.closedBy(w.payee.Far)
	small := w.lastFunded(commitment)

	// The refund pays less than the small timeout at this rate, so it has to outbid that.
	w.Chain.Hold(w.outputOf(commitment, stake))
	w.Chain.SetFeeRate(2000)
	w.Mine(8)
	require.Error(t, w.Chain.Force(small))
	require.Equal(t, 1, lent(w.hub), "the large timeout keeps its coin")
	require.Zero(t, w.hub.Wallet().Pending)
}

func TestAChildThatCannotPayTheMarketTakesNoCoin(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	e := w.crowd(1, 100_000, 82_000)[0]
	e.Stop()
	w.Chain.SetFeeRate(dear)
	w.Mine(1)
	w.forceClose(e.Far)
	w.Mine(5)
	require.Zero(t, lent(w.hub))
	w.Chain.SetFeeRate(calm)
	w.Mine(1)
	w.closedBy(e.Far)
}

func TestAPeersCommitmentInTheMempoolHoldsNoCoin(t *testing.T) {
	t.Parallel()
	for name, seen := range map[string]bool{"the mempool shows it": true, "the server cannot say": false} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			w.payee.Stop()
			theirs := w.payee.Far.View().Funding
			if seen {
				w.payee.Restart()
				require.NoError(t, w.Chain.Submit(w.payee.Commitments()[0].Tx))
				w.payee.Stop()
			} else {
				w.Chain.Hold(theirs)
			}
			w.Chain.SetFeeRate(dear)
			w.Mine(1)
			w.forceClose(w.payee.Far)
			require.Equal(t, seen, lent(w.hub) == 0)
			w.Mine(40)
			require.Zero(t, lent(w.hub))
		})
	}
}

func TestClosesThatCanWaitLeaveCoinsForOneThatCannot(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	crowd := w.crowd(10, 1_000_000, 0)
	w.keepOnlyReserve()
	expiry := w.owed(w.payer, stake)
	w.Mine(int(expiry-w.height()) - 20)
	for _, e := range crowd {
		e.Stop()
		w.Chain.Hold(e.Far.View().Funding)
	}
	w.Chain.SetFeeRate(dear)
	w.Mine(1)
	for _, e := range crowd {
		w.forceClose(e.Far)
	}
	require.Equal(t, 4, lent(w.hub))
	w.Mine(5)
	claimed, _ := w.minedSpend(w.outputOf(w.closedBy(w.payer.Far), stake))
	require.NotZero(t, claimed)
}

func TestManyClosesAtOnceAllMeetTheirDeadline(t *testing.T) {
	t.Parallel()
	const amount ln.Sat = 60_000
	for name, onlyReserve := range map[string]bool{"with large coins": false, "with only the reserve": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newTown(t)
			crowd := w.crowd(120, 150_000, 100_000)
			if onlyReserve {
				w.keepOnlyReserve()
			}
			var expiry int32
			for _, e := range crowd {
				expiry = w.owed(e, amount)
			}
			w.Mine(int(expiry - w.height()))
			for i, e := range crowd {
				claimed, _ := w.minedSpend(w.outputOf(w.closedBy(e.Far), amount))
				require.NotZero(t, claimed, "claim %d", i)
			}
			w.exported(w.payer.Far)
		})
	}
}

func TestARefundWaitsOutASpike(t *testing.T) {
	t.Parallel()
	const coin ln.Sat = 20_000
	w := coinless(t, calm)
	w.Fund([]*rig.Node{w.payee.Node}, coin)
	at := w.payee.Wallet().Coins[0].OutPoint
	w.payee.Hold(w.payee.Far, stake.Msat())
	w.Run()
	w.hub.Stop()
	w.Chain.SetFeeRate(4000)
	w.Mine(1)
	commitment := w.payee.Commitments()[0].Tx
	w.payee.Mute = true
	w.forceClose(w.payee)
	require.Equal(t, 1, lent(w.payee.Node))

	w.payee.Mute = false
	w.Chain.SetFeeRate(175 * 250)
	w.force(commitment)
	w.Mine(20)
	spent, _ := w.minedSpend(at)
	require.Zero(t, spent)
	w.Chain.SetFeeRate(calm)
	w.Mine(4)
	require.Greater(t, w.payee.Wallet().Spendable, coin*9/10)
}

func TestAClaimWithADeadlineTakesACoinThatWaitsForItsRefund(t *testing.T) {
	t.Parallel()
	w := coinless(t, calm)
	w.Fund([]*rig.Node{w.payee.Node}, 100_000)
	w.payee.Hold(w.payee.Far, 3_000_000)
	w.Run()
	expiry := int32(rig.Last[*lnwire.UpdateAddHTLC](w.payee.Out).Expiry)
	w.Mine(30)
	const amount = 90_000 // A larger one would have the coin held for it.
	large, _ := w.hold(amount)
	w.hub.Stop()
	w.forceClose(w.payee)
	w.Mine(int(expiry - w.height()))
	require.Equal(t, 1, lent(w.payee.Node))

	w.Chain.SetFeeRate(25_000)
	w.Mine(6)
	require.Zero(t, lent(w.payee.Node))
	large.Settle()
	w.Run()
	w.Mine(1)
	claimed, _ := w.minedSpend(w.outputOf(w.closedBy(w.payee), amount))
	require.NotZero(t, claimed)
}

func TestACloseNeedsNoAnswerFromTheControlGroup(t *testing.T) {
	t.Parallel()
	t.Run("a commitment", func(t *testing.T) {
		w := newTown(t)
		w.payee.Stop()
		w.hub.Control().Stalled = true
		w.forceClose(w.payee.Far)
		w.Mine(1)
		w.closedBy(w.payee.Far)
		w.hub.Control().Stalled = false
		w.payee.Restart()
		w.balance(gains{})
	})
	t.Run("a penalty", func(t *testing.T) {
		w := newTown(t)
		old := w.revoke()[0].Tx
		w.payee.Stop()
		w.hub.Control().Stalled = true
		w.force(old)
		w.Advance(10 * time.Second)
		require.True(t, slices.ContainsFunc(w.hub.Broadcast, func(tx *wire.MsgTx) bool { return tx.TxIn[0].PreviousOutPoint.Hash == old.TxHash() }))
		w.Mine(1)
		w.hub.Control().Stalled = false
		w.punished(old)
		w.exported(w.payee.Far)
	})
}

func TestOneCloseAlonePaysForTheSettlementUnderSeveral(t *testing.T) {
	t.Parallel()
	w := newTown(t)
	crowd := w.crowd(4, 1_000_000, 800_000)
	for _, e := range crowd {
		e.Request(-50_000, op.SpliceAuto)
	}
	splice := w.tx(w.settle().Released[0].TxID)
	for _, e := range crowd {
		w.owed(e, stake)
	}
	const spike ln.FeeRate = 10_000
	w.Chain.SetFeeRate(spike)
	w.Mine(1)
	from := w.height()
	for _, e := range crowd {
		w.forceClose(e.Far)
	}
	w.Mine(2)

	// Together they pay the market once for all that they got mined.
	var paid ln.Sat
	var weight ln.Weight
	for height := from + 1; height <= w.height(); height++ {
		for _, tx := range w.Chain.Block(height).Txs[1:] {
			r, _ := w.Chain.Lookup(tx.ID)
			paid, weight = paid+r.Fee, weight+ln.Weight(3*tx.SerializeSizeStripped()+tx.SerializeSize())
		}
	}
	for _, e := range crowd {
		require.Equal(t, splice.TxHash(), w.closedBy(e.Far).TxIn[0].PreviousOutPoint.Hash)
	}
	require.Less(t, paid, spike.Fee(weight)*11/10)
}
