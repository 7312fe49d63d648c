package settlement

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// CanDraw reports whether a settlement could splice an amount into a channel, now or once the wallet's coins have confirmed.
func (c *Coordinator) CanDraw(channel ln.ShortID, amount ln.Sat) bool {
	rate := c.rateFor(0)
	_, err := c.Wallet.Foresee(c.Owner(channel), wallet.Need{Amount: amount + splice.MinHubChange, FeeRate: rate, MaxCoins: splice.MaxCoins})
	return rate != 0 && err == nil
}

// SettleNow begins a settlement for a channel that owes its peer a payment. It has no other member that could delay
// it, unless the wallet is short of free coins. Then the channels that wait share the next one.
func (c *Coordinator) SettleNow(r *letters.SettleNow) {
	rate := c.rateFor(0)
	if rate == 0 || c.taken(r.Channel) {
		return
	}
	m := &member{Waiter: r.Waiter, Draws: r.Draw}
	for _, s := range c.open {
		if s.gathersArrivals() && c.CanDraw(r.Channel, s.drawn()+r.Draw) {
			s.members, s.byChannel[m.Channel], s.dirty = append(s.members, m), m, true
			s.saveMember(m)
			return
		}
	}
	c.begin([]*member{m}, rate, c.Fees.Budget).advance()
}

// gathersArrivals reports whether SettleNow began the settlement, and it still waits for a coin. No other member draws before it is called.
func (s *settlement) gathersArrivals() bool {
	return s.Phase == funding && !s.called() && s.members[0].Draws > 0 && len(s.members) < s.c.MaxMembers
}

// taken reports whether a channel is in a settlement that may not have told it so, because that is still looking for its coin.
func (c *Coordinator) taken(channel ln.ShortID) bool {
	return slices.ContainsFunc(c.open, func(s *settlement) bool {
		m := s.byChannel[channel]
		return s.Phase <= calling && m != nil && m.LeftOut == ""
	})
}
