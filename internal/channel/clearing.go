package channel

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/ln"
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
	if len(k.Coins) == 0 && k.Phase == inputsUnsigned && k.Stake.RemoteDelta != 0 {
		owed = k.Fee // the peer has signed for its own request, and carries that over
	}
	// No mempool holds the withdrawn one, so only BOLT 2's step applies.
	least, most := max(splice.NextFeeRate(k.Tx.FeeRate), rateThatPays(owed)), rateThatPays(k.FeeLimit)
	if least > most { // the peer may have chosen that fee, and never pays it
		s.notCleared(fmt.Sprintf("a replacement would pay %d sat, over its fee limit of %d", least.Fee(initiatorWeight), k.FeeLimit))
		return
	}
	s.bump = &bump{rate: min(max(c.env.FeeRate, least), most), limit: k.FeeLimit, clears: true}
}

// rateThatPays is the highest at which a splice with nothing in it pays that fee.
func rateThatPays(fee ln.Sat) ln.FeeRate { return ln.FeeRate(fee * 1000 / ln.Sat(initiatorWeight)) }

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
