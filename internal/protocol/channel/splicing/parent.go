package splicing

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/splice"
)

// While a standard splice is in the mempool, a close must pay what that lacks of the market's rate. The peer has three
// ways to make that expensive: outputs, padded witnesses, and coins whose parents are unconfirmed. This file finds out
// which it could use. For a settlement, see slowsettlement.go.

var errHoldsUpClose = fmt.Errorf("%w for fewer payments in flight, since the splice could hold up a close", errPassing)

// unmined visits the candidates that a close may have to pay for.
func (s *standardSplice) unmined(yield func(*standardCandidate) bool) {
	if s == nil || slices.ContainsFunc(s.Candidates, func(k *standardCandidate) bool { return k.fate(s.sp.node).ConfirmedAt != 0 }) {
		return
	}
	for _, k := range s.Candidates {
		if !k.conflicted(s.sp.node) && !yield(k) {
			return
		}
	}
}

// spliceWeight is about what a splice weighs once it is signed.
func spliceWeight(tx *wire.MsgTx) ln.Weight {
	return ln.Weight(4*tx.SerializeSizeStripped()) + ln.Weight(len(tx.TxIn))*(bolt3.FundingInputWeight-bolt3.InputWeight)
}

func (k *standardCandidate) asParent(node *base.Node) risk.Parent {
	p := risk.Parent{Rate: k.Tx.FeeRate, Fee: k.Tx.Fee, Weight: spliceWeight(node.Txs.Tx(k.OutPoint.Hash)), Unvouched: k.unvouched()}
	paddable := func(in splice.Input) bool {
		return isPeerCoin(in) && !txscript.IsPayToWitnessPubKeyHash(in.Spends.PkScript)
	}
	if slices.ContainsFunc(k.Tx.Inputs, paddable) { // until it only just relays
		p.Padded = min(splice.MaxWeight, 4*ln.Weight(k.Tx.Fee))
	}
	return p
}

func isPeerCoin(in splice.Input) bool { return !in.Ours && !in.Shared }

// unvouched reports whether the peer has coins in it that we have not seen in the chain.
func (k *standardCandidate) unvouched() bool {
	return !k.Vouched && slices.ContainsFunc(k.Tx.Inputs, isPeerCoin)
}

// needsConfirmedCoins reports whether so much is in flight that no splice may hold up a close. The peer is told by require_confirmed_inputs.
func (sp *Splicer) needsConfirmedCoins() bool {
	p := sp.host.Position()
	return p.Pending().Total > limits.MaxAtRisk.Msat()
}

// checkAsParent is asked before we sign anything for k. It returns errWaiting until the chain has answered.
func (s *standardSplice) checkAsParent(k *standardCandidate) error {
	switch p := s.sp.host.Position(); {
	case !s.sp.needsConfirmedCoins():
	case k.asParent(s.sp.node).MayLack(p.Market) > limits.MaxArrears(p) || k.unvouched() && k.looked:
		return errHoldsUpClose
	case k.unvouched():
		return errWaiting
	}
	return nil
}

// lookUpCoins asks the chain about the peer's coins, once in a block until they are there.
func (s *standardSplice) lookUpCoins() {
	sp := s.sp
	for k := range s.unmined {
		if !k.unvouched() || k.askedAt == sp.node.Height || sp.checking {
			continue
		}
		var coins []wire.OutPoint
		for _, in := range k.Tx.Inputs {
			if isPeerCoin(in) {
				coins = append(coins, in.OutPoint)
			}
		}
		k.askedAt = sp.node.Height
		sp.lookUp(k.OutPoint.Hash, coins)
	}
}

// awaitsLookUp reports whether we have signed nothing for the unfinished candidate, so that both ends may still drop it.
func (s *standardSplice) awaitsLookUp() bool {
	k := s.unfinished()
	return k != nil && k.Phase == inputsUnsigned && !k.Sent
}

var errSlowLookUp = fmt.Errorf("%w for the chain server to show the splice's coins", errPassing)

// abortLead lets our tx_abort reach the peer before its pause runs out, so that it learns why.
const abortLead = 500 * time.Millisecond

func (s *standardSplice) expireLookUp() (wake time.Time) {
	if !s.awaitsLookUp() {
		return wake
	}
	if at := s.sp.pause.Deadline().Add(-abortLead); s.sp.node.Now.Before(at) {
		return at
	}
	s.giveUpLookUp()
	return wake
}

// giveUpLookUp keeps a slow chain server from holding the channel paused. Its client remembers the answer for the next try.
func (s *standardSplice) giveUpLookUp() {
	s.abortUnsigned(s.unfinished(), errSlowLookUp)
	s.sp.session.negotiator.refused(errSlowLookUp.Error())
}

func (k *standardCandidate) coinsChecked(outputs []chain.Output) {
	k.looked, k.Vouched = true, !slices.ContainsFunc(outputs, missing)
}

func missing(o chain.Output) bool { return !o.Unspent }
