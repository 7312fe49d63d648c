package channel

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

// clearWithdrawn replaces a withdrawn candidate that the peer has signed after all, since nothing else ends it in BOLT 2.
// It pays the market's rate, or as near to that as the fee limit of the withdrawn request allows.
func (s *standardSplice) clearWithdrawn() {
	c, k := s.c, s.last()
	if k == nil || !k.Withdrawn || s.unfinished() != nil || k.Phase != inputsUnsigned && !c.env.conflicted(&k.candidate) ||
		s.bumping() || k.clearedAt == c.env.Height || !c.Online() {
		return
	}
	k.clearedAt = c.env.Height
	// It has none of our coins or outputs, and must still pay as much in all.
	owed := k.Tx.Fee
	if len(k.Coins) == 0 && k.Phase == inputsUnsigned && k.Stake.RemoteDelta != 0 && !c.env.conflicted(&k.candidate) {
		owed = k.Fee // the peer has signed for its own request, and carries that over
	}
	// No mempool holds the withdrawn one, so only BOLT 2's step applies.
	next := splice.NextFeeRate(k.Tx.FeeRate)
	least, most := max(next, rateThatPays(owed, initiatorWeight)), rateThatPays(k.FeeLimit, initiatorWeight)
	rate, weight := min(max(c.env.FeeRate, least), most), initiatorWeight
	var payer *request
	if c.lacksFeeAt(rate) {
		payer = c.coinBringer(fmt.Sprintf("replace %v", k.OutPoint.Hash), k.FeeLimit)
	}
	if payer != nil {
		weight += bolt3.KeyInputWeight
		least = max(next, rateThatPays(owed, weight)+1)
		most = rateThatPays(payer.FeeLimit, weight+bolt3.OutputWeight(bolt3.KeyOutput(curve.Point{})))
	}
	if least > most { // the peer may have chosen that fee, and never pays it
		s.notCleared(fmt.Sprintf("a replacement would pay %d sat, which is over the fee limit", least.Fee(weight)))
		return
	}
	payer.bringCoin()
	s.bump = &bump{rate: min(max(c.env.FeeRate, least), most), limit: k.FeeLimit, clears: true}
}

// rateThatPays is the highest at which that weight pays no more than the fee.
func rateThatPays(fee ln.Sat, weight ln.Weight) ln.FeeRate {
	return ln.FeeRate(fee * 1000 / ln.Sat(weight))
}

// lacksFeeAt reports whether our balance cannot pay for an empty replacement.
func (c *Channel) lacksFeeAt(rate ln.FeeRate) bool {
	return c.checkOwnDelta(-rate.Fee(initiatorWeight), c.commits.Newest(), false) != nil
}

// coinBringer returns the splice-in by which the wallet could pay for a replacement, or nil. That is the user's if one is
// waiting, or else, once for a key, the least that there can be. It changes nothing.
func (c *Channel) coinBringer(key string, limit ln.Sat) *request {
	r := c.Request
	if r == nil && FinishedSplice(c.env.Store, c.Alias, key) == nil {
		return &request{
			Splice: op.Splice{Key: key, Channel: c.Alias, Amount: splice.MinOutput, FeeLimit: limit, Created: c.env.Now},
			Mode:   op.SpliceJoin, Clears: true, c: c,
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
	case r.c.Request == nil:
		r.c.returnCoins()
		r.ID, r.c.Request = r.c.serial(), r
	case r.settling() != nil: // no settlement can take the channel before this is over
		r.Mode = op.SpliceNow
	}
}

func (s *standardSplice) notCleared(why string) {
	s.last().uncleared, s.c.unsaved.view = why, true
}

// clearingAlarm says why a withdrawn candidate, which bounds the balance and blocks a close, is not ending. It takes a nil splice.
func (s *standardSplice) clearingAlarm() string {
	const advice = "a withdrawn splice holds the channel until it is replaced; have it bumped, or force-close: "
	switch k := s.last(); {
	case k == nil:
	case k.uncleared != "":
		return advice + k.uncleared
	case !k.Withdrawn && k.Tx.FeeRate < s.c.env.FeeRate && s.c.env.Height > k.Height &&
		slices.ContainsFunc(s.Candidates, func(old *standardCandidate) bool { return old.Withdrawn }):
		return advice + "its replacement pays under the market"
	}
	return ""
}
