package settlement

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// The hub's own splice-ins, and the capacity that it sells, are paid from the settlement's coins.

// maxCoins is how many coins a settlement may have and still take more. With those it stays within hubRoom.
const maxCoins = 3 * splice.MaxCoins

// draw answers a channel that is about to promise its member some of the hub's money.
func (c *Coordinator) draw(r *letters.Report) {
	grant := letters.Grant{Ticket: r.Ticket, Refusal: "its settlement has gone on", Passing: true}
	for _, s := range c.open {
		m := s.byChannel[r.Channel]
		if s.Roll != r.Roll || m == nil || m.LeftOut != "" || !s.inRound() {
			continue
		}
		grant.Refusal = ""
		most := min(cmp.Or(r.MaxCoins, splice.MaxCoins), splice.MaxCoins)
		err := s.grant(m, r.Draw, most)
		if err != nil {
			m.Draws, grant.Refusal = 0, err.Message
			grant.Passing = c.Wallet.MayPass(c.Owner(r.Channel), wallet.Need{Amount: r.Draw + splice.MinHubChange, FeeRate: s.FeeRate, MaxCoins: most})
		}
		s.saveMember(m)
	}
	c.Tell(c.shardOf(r.Channel), &letters.Granted{Channel: r.Channel, Grant: grant})
}

// grant finds the coins for a draw. The wallet keeps nothing for a queued sale or top-up, so those get only what the
// other splice-ins can spare. The settlement then earmarks their sum, until its coins have left the wallet.
func (s *settlement) grant(m *member, amount ln.Sat, mostCoins int) *op.Error {
	unmarked := func(m *member) bool {
		return m.LeftOut == "" && !m.Released && !s.c.Wallet.Earmarked(s.c.Owner(m.Channel))
	}
	m.Draws = amount
	short := s.drawn() + splice.MinHubChange - wallet.Sum(s.Coins)
	if !unmarked(m) {
		return s.cover(short, mostCoins)
	}
	var sum ln.Sat
	for _, other := range s.where(unmarked) {
		sum += other.Draws
	}
	err := s.c.Wallet.CheckSpare(s.owner(), wallet.Need{Amount: sum, FeeRate: s.FeeRate})
	if err == nil {
		err = s.cover(short, mostCoins)
	}
	if err == nil {
		s.c.Wallet.Earmark(s.owner(), sum)
	}
	return err
}

// drawn is what this round's members have been promised.
func (s *settlement) drawn() (sum ln.Sat) {
	for _, m := range s.members {
		if m.LeftOut == "" {
			sum += m.Draws
		}
	}
	return sum
}

// takePart keeps a member's Part, which has the last word on what it draws.
func (m *member) takePart(p *splice.Part) { m.Part, m.Draws = p, p.Hub.Drawn }

// cover reserves what the settlement is short of. It tries for as much again as has been drawn, so that
// hundreds of draws need few coins.
func (s *settlement) cover(short ln.Sat, mostCoins int) *op.Error {
	switch {
	case short <= 0:
		return nil
	case len(s.Coins) >= maxCoins:
		return op.Errorf(op.InsufficientFunds, "the settlement has as many of the hub's coins as it can take")
	case s.reserve(max(short+short/4, s.drawn()), 1) == nil, s.reserve(short+short/4, mostCoins) == nil:
		return nil
	}
	return s.reserve(short, mostCoins)
}

// dropLargestDraw follows the loss of a coin, or a fee that has grown. It reports whether there was one to drop.
func (s *settlement) dropLargestDraw() bool {
	// For a bump, what has been broadcast stands instead.
	m := slices.MaxFunc(s.present(), func(a, b *member) int { return cmp.Compare(a.Draws, b.Draws) })
	if m.Draws == 0 || len(s.Released) > 0 && !s.Rescuing {
		return false
	}
	s.leaveOut(m, "the hub's wallet cannot fund its part", false)
	return true
}
