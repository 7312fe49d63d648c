package channel

import (
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/pacing"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

func (c *Channel) canOffer(add *commitments.Add, r *commitments.Room) *op.Error {
	switch amount := add.Amount; {
	case amount < max(1, c.Remote.MinHTLC):
		return op.Errorf(op.Invalid, "channel %v carries no less than %d msat", c.Alias, max(1, c.Remote.MinHTLC))
	case amount > r.Send && amount <= r.Send+pacing.Lingering(&c.commits):
		return op.Errorf(op.Busy, "channel %v is still settling the payments that it needs for this one", c.Alias)
	case amount > r.Send:
		return op.Errorf(op.InsufficientFunds, "channel %v can send %d msat", c.Alias, max(0, r.Send))
	case uint64(amount) > c.Remote.MaxInFlight:
		return op.Errorf(op.InsufficientFunds, "channel %v carries no more than %d msat", c.Alias, c.Remote.MaxInFlight)
	case r.Offered >= int(c.Remote.MaxHTLCs) || uint64(r.InFlight+amount) > c.Remote.MaxInFlight:
		return op.Errorf(op.Busy, "channel %v has too many payments in flight", c.Alias)
	case !r.PeerCanPay && c.HasOutput(amount):
		return op.Errorf(op.Busy, "the peer of channel %v cannot pay the fee for another payment", c.Alias)
	}
	return c.rates.CheckSignatures(add)
}

// Balance is ours on the current funding, by the updates that are irrevocable.
func (c *Channel) Balance() ln.Msat { return c.commits.Folded().Ours }
