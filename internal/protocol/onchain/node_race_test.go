package onchain_test

import (
	"slices"
	"testing"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/ledger"
	"harborlane.example/spliced/internal/money/risk"
)

// race is an expired HTLC on chain, whose claim is in the hub's mempool and whose timeout is in some miner's.
type race struct {
	*town
	payment *rig.Payment
	expiry  int32
	output  wire.OutPoint
	claim   *wire.MsgTx
	timeout *wire.MsgTx
}

// lastSpend returns the newest transaction that a node has published to spend an output, or nil.
func lastSpend(n *rig.Node, output wire.OutPoint) *wire.MsgTx {
	for _, tx := range slices.Backward(n.Broadcast) {
		if slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == output }) {
			return tx
		}
	}
	return nil
}

// beforeExpiry leaves a payment on chain one block before it expires. The payee's claim has reached nobody.
func (w *town) beforeExpiry(payer, closer *rig.End) *race {
	r := &race{town: w, payment: payer.Hold(w.payee, stake.Msat())}
	w.Run()
	r.expiry = int32(rig.Last[*lnwire.UpdateAddHTLC](w.payee.Far.Out).Expiry)
	w.unheard(r.payment)
	w.forceClose(closer)
	w.payee.Mute = true
	w.Mine(1)
	r.output = w.outputOf(w.closedBy(closer), stake)
	r.claim = lastSpend(w.payee.Node, r.output)
	w.Chain.Hold(r.output)
	w.Mine(int(r.expiry-w.height()) - 1)
	w.Chain.SetFeeRate(5 * w.Chain.FeeRate()) // so that the timeout can replace the claim
	return r
}

func (r *race) publishClaim() { require.NoError(r.t, r.Chain.Submit(r.claim)) }

func (w *town) startRace(payer, closer *rig.End) *race {
	r := w.beforeExpiry(payer, closer)
	w.hub.Mute = true
	w.Mine(1)
	r.timeout = lastSpend(w.hub, r.output)
	require.NotNil(w.t, r.timeout)
	r.publishClaim()
	w.Advance(peekTime)
	require.Nil(w.t, r.payment.Answer, "the timeout may yet win")
	return r
}

// finish has a block take the timeout, or else the claim.
func (r *race) finish(timeoutWins bool) {
	if timeoutWins {
		r.force(r.timeout)
	} else {
		r.force(r.claim)
	}
	r.hub.Mute, r.payee.Mute = false, false
	r.Mine(chain.FinalDepth)
}

func TestNoTimeoutIsPublishedAgainstAClaimInTheMempool(t *testing.T) {
	t.Parallel()
	eachCloser(t, func(w *town, closer *rig.End) {
		r := w.beforeExpiry(w.payer, closer)
		r.publishClaim()
		w.Mine(1)
		require.Nil(w.t, lastSpend(w.hub, r.output))
		r.payment.Succeeds()
		r.finish(false)
		w.balance(gains{payer: -stake, payee: stake})
		w.agree(r.payment, true)
	})
}

func TestABlockDecidesBetweenALateClaimAndOurTimeout(t *testing.T) {
	t.Parallel()
	for name, timeoutWins := range map[string]bool{"the timeout wins": true, "the claim wins": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachCloser(t, func(w *town, closer *rig.End) {
				r := w.startRace(w.payer, closer)
				w.Mine(risk.TimeoutMargin - 1) // the winner is not yet final when the deadline comes
				r.finish(timeoutWins)
				if timeoutWins {
					w.balance(gains{})
				} else {
					w.balance(gains{payer: -stake, payee: stake})
				}
				w.agree(r.payment, !timeoutWins)
			})
		})
	}
}

func TestOurOwnPaymentWaitsForTheWinnerHoweverLong(t *testing.T) {
	t.Parallel()
	eachCloser(t, func(w *town, closer *rig.End) {
		r := w.startRace(w.payee.Far, closer)
		w.Mine(100)
		require.Nil(w.t, r.payment.Answer)
		r.finish(true)
		r.payment.Fails(op.Rejected)
		w.balance(gains{})
		require.Equal(w.t, op.InvoiceReversed, invoiceOf(w.payee, r.payment).Status)
	})
}

func TestAForwardWhoseRaceNoBlockDecidesIsCollectedInTime(t *testing.T) {
	t.Parallel()
	for name, timeoutWins := range map[string]bool{"the timeout wins": true, "the claim wins": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachCloser(t, func(w *town, closer *rig.End) {
				r := w.startRace(w.payer, closer)
				// The claim is gone from the hub's mempool, as when it is cycled out, and the hub restarts.
				require.NoError(w.t, w.Chain.Submit(r.timeout))
				w.hub.Broadcast = nil
				w.hub.Crash()
				w.reconnect(w.payer)
				w.Mine(int(w.delta()) - 23)
				require.Nil(w.t, r.payment.Answer, "a block may yet decide")
				w.Mine(1)
				r.payment.Succeeds()
				require.Nil(w.t, lastSpend(w.hub, r.output), "the hub bids against a claim that it has seen")
				r.finish(timeoutWins)
				want, gain := gains{payer: -stake, payee: stake}, ln.Msat(0)
				if timeoutWins {
					want, gain = gains{payer: -stake, hub: stake}, stake.Msat()
				}
				w.hub.Crash()
				w.balance(want)
				require.Equal(w.t, gain, w.exported(w.payee.Far)[ledger.Gain])
			})
		})
	}
}

func TestALookThatHangsHoldsATimeoutUpForOneBlock(t *testing.T) {
	t.Parallel()
	eachCloser(t, func(w *town, closer *rig.End) {
		r := w.beforeExpiry(w.payer, closer)
		w.hub.NoMempool = true
		w.Mine(2)
		require.NotNil(w.t, lastSpend(w.hub, r.output))
	})
}
