package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// The claim window does not protect a forward from its payee, which can take it by keeping our close out of blocks for the
// whole expiry delta. This file counts such forwards toward the limit of the class risk.Windowed.

// leastQuota is what a peer can cost us in CPFP fees on any channel anyway.
const leastQuota ln.Sat = 200_000

var errPayeesFull = op.Errorf(op.Busy, "the large forwards in flight to strangers are at risk.payee_limit_sat")

// payeeStake is what a channel's windowed forwards come to beyond its quota. It is not stored.
type payeeStake struct{ sharedStake }

// forwardQuota is what a channel may be forwarded whatever other peers do, so that nobody can jam a customer. It is
// the money that we have put into the channel, which a thief cannot raise by bringing its own. A closed channel has no
// customer left to protect, so all that it may lose counts.
func forwardQuota(c *Channel) ln.Msat {
	if c.resolver() != nil {
		return 0
	}
	funded := max(0, c.SplicedIn)
	if c.Opener {
		funded += c.Opening.Start.Capacity
	}
	return max(leastQuota, funded).Msat()
}

// pastQuota is negative while some of the quota is left.
func pastQuota(c *Channel) ln.Msat {
	sum := -forwardQuota(c)
	for _, h := range c.commits.HTLCs() {
		if h.Windowed && !h.Incoming && !c.Gone() && mayBeLost(c, h, nil) {
			sum += h.Amount
		}
	}
	return sum
}

func (s *payeeStake) recount(c *Channel) {
	stake := max(0, pastQuota(c))
	if stake+s.counted > 0 && s.join(c, risk.Windowed) {
		s.set(stake)
	}
}

// admit judges a windowed forward. inFlight is the sum of all the HTLCs that we have offered.
func (s *payeeStake) admit(c *Channel, add *commitments.Add, inFlight ln.Msat) *op.Error {
	if c.env.WalletEmpty && risk.WorthClaiming(add.Amount, c.env.Market()) { // Its payee could wait until the payer had been refunded.
		return errWalletTooSmall
	}
	if inFlight+add.Amount <= forwardQuota(c) || !s.join(c, risk.Windowed) {
		return nil
	}
	if most := forwardQuota(c) + s.account.Cap(); add.Amount > most {
		return op.Errorf(op.InsufficientFunds, "channel %v is forwarded at most %d msat, by risk.payee_limit_sat", c.Alias, most)
	}
	past := pastQuota(c)
	s.set(max(0, past))
	if past+add.Amount <= 0 {
		return nil
	}
	return refusalFor(c, s.add(past+add.Amount-s.counted), errPayeesFull)
}
