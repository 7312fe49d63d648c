package splicing

import (
	"cmp"
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/splice"
)

// clearWithdrawn replaces a withdrawn candidate that the peer has signed after all, since nothing else ends it in BOLT 2.
// It pays the market's rate, or as near to that as the fee limit of the withdrawn request allows.
func (s *standardSplice) clearWithdrawn() {
	sp, k := s.sp, s.last()
	if k == nil || !k.Withdrawn || s.unfinished() != nil || k.Phase != inputsUnsigned && !k.conflicted(sp.node) ||
		s.bumping() || k.clearedAt == sp.node.Height || !sp.host.Online() {
		return
	}
	k.clearedAt = sp.node.Height
	// It has none of our coins or outputs, and must still pay as much in all.
	owed := k.Tx.Fee
	if len(k.Coins) == 0 && k.Phase == inputsUnsigned && k.Stake.RemoteDelta != 0 && !k.conflicted(sp.node) {
		owed = k.Fee // the peer has signed for its own request, and carries that over
	}
	// No mempool holds the withdrawn one, so only BOLT 2's step applies.
	next := splice.NextFeeRate(k.Tx.FeeRate)
	least, most := max(next, rateThatPays(owed, sp.initiatorWeight())), rateThatPays(k.FeeLimit, sp.initiatorWeight())
	rate, weight := min(max(sp.node.FeeRate, least), most), sp.initiatorWeight()
	var payer *request
	if sp.lacksFeeAt(rate) {
		payer = sp.coinBringer(fmt.Sprintf("replace %v", k.OutPoint.Hash), k.FeeLimit)
	}
	if payer != nil {
		least = max(next, rateThatPays(owed, weight+bolt3.KeyInputWeight)+1) // which is enough with no change
		weight += bolt3.KeyInputWeight + bolt3.OutputWeight(bolt3.KeyOutput(curve.Point{}))
		most = rateThatPays(payer.FeeLimit, weight)
		if least > most {
			least = max(s.leastRate(), rateThatPays(owed, weight))
		}
	}
	if least > most { // the peer may have chosen that fee, and never pays it
		s.notCleared(fmt.Sprintf("a replacement would pay %d sat, which is over the fee limit", least.Fee(weight)))
		return
	}
	payer.bringCoin()
	s.bump = &bump{rate: min(max(sp.node.FeeRate, least), most), limit: k.FeeLimit, clears: true}
}

// leastRate is the lowest for a replacement. Between spliced ends, that of an aborted candidate needs no step up.
func (s *standardSplice) leastRate() ln.FeeRate {
	k := s.last()
	if k.Aborted && s.sp.Withdraws {
		return k.Tx.FeeRate
	}
	return splice.NextFeeRate(k.Tx.FeeRate)
}

// rateThatPays is the highest at which that weight pays no more than the fee.
func rateThatPays(fee ln.Sat, weight ln.Weight) ln.FeeRate {
	return ln.FeeRate(fee * 1000 / ln.Sat(weight))
}

// lacksFeeAt reports whether our balance cannot pay for an empty replacement.
func (sp *Splicer) lacksFeeAt(rate ln.FeeRate) bool {
	return sp.checkOwnDelta(-rate.Fee(sp.initiatorWeight()), sp.commits.Newest(), false) != nil
}

// coinBringer returns the splice-in by which the wallet could pay for a replacement, or nil. That is the user's if one is
// waiting, or else, once for a key, the least that there can be. It changes nothing.
func (sp *Splicer) coinBringer(key string, limit ln.Sat) *request {
	r := sp.Request
	if r == nil && FinishedSplice(sp.node.Store, sp.host.Alias(), key) == nil {
		return &request{
			Splice: op.Splice{Key: key, Channel: sp.host.Alias(), Amount: splice.MinOutput, FeeLimit: limit, Created: sp.node.Date()},
			Mode:   op.SpliceJoin, Clears: true, sp: sp,
		}
	}
	if r == nil || r.Amount <= 0 || r.Inbound != 0 || r.Sale != nil {
		return nil
	}
	return r
}

// bringCoin puts a coinBringer, which may be nil, into the next replacement.
func (r *request) bringCoin() {
	switch {
	case r == nil:
	case r.sp.Request == nil:
		r.sp.returnCoins()
		r.ID, r.sp.Request = r.sp.host.Serial(), r
	case r.settling() != nil: // no settlement can take the channel before this is over
		r.Mode = op.SpliceNow
	}
}

const clearedWithout = "the withdrawn splice has ended without it"

// mayDisplace reports whether a new splice-in can take the place of a signed request that only brings a coin. Either may then
// lock. They share the purse, so one whose amount depends on its coins cannot.
func (sp *Splicer) mayDisplace(r *op.RequestSplice) bool {
	return sp.Request.Clears && sp.Request.carriedBy(func(is Standing) bool { return is.signed }) && !sp.Signing() && !sp.splice.holds(sp.Request.ID) &&
		r.Amount > 0 && r.Inbound == 0 && r.Total == 0 && !r.AllIn
}

func (s *standardSplice) notCleared(why string) {
	s.last().uncleared = why
	// 0.4.0 insists on the step, and the request for a coin must not then stay in the user's way.
	if r := s.sp.Request; r != nil && r.Clears && s.bumping() && s.bump.rate < splice.NextFeeRate(s.last().Tx.FeeRate) {
		r.finish(op.SpliceFailed, why)
	}
	s.sp.host.ViewChanged()
}

// clearingAlarm says why a withdrawn candidate, which bounds the balance and blocks a close, is not ending. It takes a nil splice.
func (s *standardSplice) clearingAlarm() string {
	const advice = "a withdrawn splice holds the channel until it is replaced; have it bumped, or force-close: "
	switch k := s.last(); {
	case k == nil:
	case k.uncleared != "":
		return advice + k.uncleared
	case s.clearingLags():
		return advice + "its replacement pays under the market"
	}
	return ""
}

// clearingLags reports whether the replacement of a withdrawn candidate has missed a block, and pays under the market.
func (s *standardSplice) clearingLags() bool {
	k := s.last()
	return k != nil && !k.Withdrawn && k.Tx.FeeRate < s.sp.node.FeeRate && s.sp.node.Height > k.Height &&
		slices.ContainsFunc(s.Candidates, func(old *standardCandidate) bool { return old.Withdrawn })
}

// overtakeClearing has the next request take the place of such a replacement. It pays no more than a splice of its own would.
func (s *standardSplice) overtakeClearing() {
	sp, k, r := s.sp, s.last(), s.sp.Request
	if !s.clearingLags() || !r.queued() || r.Mode != op.SpliceNow || r.awaitsPrice() || k.clearedAt == sp.node.Height ||
		s.bumping() || !sp.host.Online() || sp.session.negotiator.obstacle(true) != nil {
		return
	}
	k.clearedAt = sp.node.Height
	if rate := cmp.Or(r.FeeRate, sp.node.FeeRate); rate >= splice.ReplacingFeeRate(k.Tx.FeeRate) {
		s.bump = &bump{rate: rate, limit: 1} // so that none is made without the request
	}
}
