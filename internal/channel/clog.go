package channel

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/splice"
)

// While a splice is in the mempool, a close must pay what that lacks of the market's rate, or lose its HTLCs. The
// peer has three ways to make that dear: outputs, padded witnesses, and coins whose parents are unconfirmed. So either
// the HTLCs together stay within cloggedStake, or a standard splice can lack only what any larger sum could pay. Neither
// follows the capacity, since the peer chooses that and gains the HTLCs. For a settlement, see lagging.go.
const cloggedStake = leastFeeLimit

// maxLack is that sum. With no coin, only what our commitment pays over the market can lift the splice.
func (c *Channel) maxLack() ln.Sat {
	if c.needsPrepaid() {
		return min(cloggedStake/2, max(0, c.commits.LowestRate()-c.env.market()).Fee(bolt3.CommitmentWeight))
	}
	return cloggedStake / 2
}

var errClogs = fmt.Errorf("%w for fewer payments in flight, since the splice could hold up a close", errPassing)

// unmined visits the candidates that a close may have to pay for.
func (s *standardSplice) unmined(yield func(*standardCandidate) bool) {
	if s == nil || slices.ContainsFunc(s.Candidates, func(k *standardCandidate) bool { return s.c.env.fate(&k.candidate).ConfirmedAt != 0 }) {
		return
	}
	for _, k := range s.Candidates {
		if !s.c.env.conflicted(&k.candidate) && !yield(k) {
			return
		}
	}
}

// arrears is the most that a close would have to pay for an open standard splice that is what it seems.
func (c *Channel) arrears() (most ln.Sat) {
	market := c.env.market()
	for k := range as[*standardSplice](c).unmined {
		if k.Tx.FeeRate < market {
			most = max(most, market.Fee(c.spliceWeight(k.OutPoint.Hash))-k.Tx.Fee)
		}
	}
	return most
}

// spliceWeight is about what a splice weighs once it is signed.
func (c *Channel) spliceWeight(id chainhash.Hash) ln.Weight {
	tx := c.env.Txs.Tx(id)
	return ln.Weight(4*tx.SerializeSizeStripped()) + ln.Weight(len(tx.TxIn))*(bolt3.FundingInputWeight-bolt3.InputWeight)
}

func (c *Channel) hasDeadline(incoming bool) bool { return incoming || !c.env.unreserved() }

// clogged reports whether the newest HTLC is too much beside the open splice. One with no deadline of ours is judged as a hub would.
func (e *exposure) clogged(incoming bool) bool {
	c := e.c
	if !c.hasDeadline(incoming) {
		return e.staked > cloggedStake.Msat() && c.mayBeClogged(cloggedStake/2)
	}
	return e.urgent > cloggedStake.Msat() && (c.mayBeClogged(c.maxLack()) || as[*memberSplice](c).lags())
}

// mayBeClogged reports whether the open splice could lack more than a sum, whatever the peer has done.
func (c *Channel) mayBeClogged(most ln.Sat) bool {
	for k := range as[*standardSplice](c).unmined {
		if k.unvouched() || c.mayLack(k) > most {
			return true
		}
	}
	return false
}

// mayLack allows for the peer's publishing the splice with other witnesses, as large as its fee lets it relay.
func (c *Channel) mayLack(k *standardCandidate) ln.Sat {
	weight := c.spliceWeight(k.OutPoint.Hash)
	if slices.ContainsFunc(k.Tx.Inputs, func(in splice.Input) bool {
		return isPeerCoin(in) && !txscript.IsPayToWitnessPubKeyHash(in.Spends.PkScript)
	}) {
		weight = max(weight, min(splice.MaxWeight, 4*ln.Weight(k.Tx.Fee)))
	} else if k.Tx.FeeRate >= c.env.market() {
		return 0
	}
	return c.env.market().Fee(weight) - k.Tx.Fee
}

func isPeerCoin(in splice.Input) bool { return !in.Ours && !in.Shared }

// unvouched reports whether the peer has coins in it that we have not seen in the chain.
func (k *standardCandidate) unvouched() bool {
	return !k.Vouched && slices.ContainsFunc(k.Tx.Inputs, isPeerCoin)
}

// checkClog is asked before we sign anything for k. It returns errWaiting until the chain has answered.
func (s *standardSplice) checkClog(k *standardCandidate) error {
	c := s.c
	switch {
	case c.exposure(atStake).staked <= cloggedStake.Msat():
	case c.mayLack(k) > c.maxLack() || k.unvouched() && k.looked:
		return errClogs
	case k.unvouched():
		return errWaiting
	}
	return nil
}

// lookUpCoins asks the chain about the peer's coins, once in a block until they are there.
func (s *standardSplice) lookUpCoins() {
	c := s.c
	for k := range s.unmined {
		if !k.unvouched() || k.askedAt == c.env.Height || c.checking {
			continue
		}
		var coins []wire.OutPoint
		for _, in := range k.Tx.Inputs {
			if isPeerCoin(in) {
				coins = append(coins, in.OutPoint)
			}
		}
		k.askedAt = c.env.Height
		c.lookUp(k.OutPoint.Hash, coins)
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
	if at := s.c.pause.Deadline().Add(-abortLead); s.c.env.Now.Before(at) {
		return at
	}
	s.giveUpLookUp()
	return wake
}

// giveUpLookUp keeps a slow chain server from holding the channel paused. Its client remembers the answer for the next try.
func (s *standardSplice) giveUpLookUp() {
	s.abortUnsigned(s.unfinished(), errSlowLookUp)
	s.c.session.negotiator.refused(errSlowLookUp.Error())
}

func (k *standardCandidate) coinsChecked(outputs []chain.Output) {
	k.looked, k.Vouched = true, !slices.ContainsFunc(outputs, missing)
}

func missing(o chain.Output) bool { return !o.Unspent }
