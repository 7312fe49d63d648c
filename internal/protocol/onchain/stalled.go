package onchain

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// A close that is pinned must not keep the wallet's last coins from closes that could be mined. So it reports a CPFP child
// that blocks pass over, returns that child's coins when the wallet recalls them, and leaves enough of them to
// pay for a replacement. See journal/recalling-coins.md.

// reportStall tells the wallet about such a child, after each block and whenever its fee changes.
func (t *pass) reportStall() {
	s := &t.state
	var stall wallet.Stall
	for _, held := range s.Coins {
		if held.Lease.Use == forAnchor && held.SpentAt == 0 {
			stall.Coins = append(stall.Coins, held.Coin)
		}
	}
	if len(stall.Coins) == 0 {
		s.ChildSince = 0
		return
	}
	s.ChildSince = cmp.Or(s.ChildSince, t.Height)
	stall.Fee, stall.PassedOver = t.dearestBid(lease{Use: forAnchor}).Fee, t.blocksPassedOver()
	isNew := stall.Fee != t.reported.Fee || stall.PassedOver != t.reported.PassedOver
	if t.KeepsReserve && t.Height >= s.ChildSince+wallet.StallBlocks && isNew {
		t.reported, t.result.Stall = stall, &stall
	}
}

// blocksPassedOver counts the blocks that have left our commitment out while it had a child. A mined one starts afresh.
func (t *pass) blocksPassedOver() int32 {
	s := &t.state
	if s.Close.Kind != Unspent {
		return 0
	}
	return s.PassedOver + t.Height - cmp.Or(s.ChildSince, t.Height)
}

// notePin must come before the child's next bid.
func (t *pass) notePin(q quote) {
	last := t.state.Bids[q.id]
	paidMarket := last.Fee > 0 && last.Fee >= t.marketFee(q, last.Weight) && t.Height > last.Height
	t.state.Pinned = t.state.Pinned || paidMarket && t.blocksPassedOver() >= wallet.StallBlocks
}

// Recall has the next Act return the coins of the commitment's child, unless the commitment is mined by then.
func (c *Monitor) Recall() { c.recalled = true }

// obeyRecall leaves the child in the mempools, where it can still be mined until it is replaced.
func (t *pass) obeyRecall() {
	s, recalled := &t.state, t.recalled
	t.recalled = false
	if !recalled || s.Close.Kind != Unspent {
		return
	}
	s.PassedOver, s.ChildSince = t.blocksPassedOver(), 0
	s.Coins = slices.DeleteFunc(s.Coins, func(held heldCoin) bool {
		if held.Lease.Use != forAnchor || held.SpentAt != 0 {
			return false
		}
		t.free(&held)
		rival := t.rival(held)
		if rival != nil {
			rival.Recalled = true
		}
		t.result.Returned = append(t.result.Returned, wallet.Returned{Coin: held.Coin, Rival: rival})
		return true
	})
	t.forgetBids(func(p lease) bool { return p.Use == forAnchor })
}

// essentialFee is the most for which a transaction may use all of its coins. A higher bid takes at most half of them, since
// no other transaction could outbid a child that has burned them whole. A wallet with no reserve recalls none.
func (t *pass) essentialFee(q quote, coins int) ln.Sat {
	if q.id.Lease.Use != forAnchor || !t.KeepsReserve {
		return ln.MaxMoney
	}
	return q.tx(q.weightWith(max(1, coins))).Fee(3 * t.FeeRate / 2)
}
