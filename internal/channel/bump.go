package channel

import (
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/splice"
)

// bump is an order to replace the open standard splice.
type bump struct {
	rate  ln.FeeRate
	tries int
}

// lastStandard returns the newest candidate if the open splice is a standard one.
func (c *Channel) lastStandard() *candidate {
	if n := len(c.Candidates); n > 0 && c.Candidates[n-1].Standard != nil {
		return c.Candidates[n-1]
	}
	return nil
}

// Bump orders a replacement, and Bumped follows. It returns done if one at that rate is signed already.
func (c *Channel) Bump(rate ln.FeeRate, feeLimit ln.Sat) (done bool, err *op.Error) {
	last := c.lastStandard()
	switch {
	case last == nil || c.Stage != active:
		return false, op.Errorf(op.Conflict, "channel %v has no standard splice open", c.Alias)
	case last.Standard.FeeRate == rate && last.Standard.Complete:
		return true, nil
	case c.bump != nil && c.bump.rate == rate:
		return false, nil
	case c.bump != nil || !last.Standard.Complete:
		return false, op.Errorf(op.Busy, "the splice of channel %v is being signed", c.Alias)
	case !c.Online():
		return false, op.Errorf(op.PeerOffline, "channel %v is not online", c.Alias)
	}
	if least := splice.ReplacingFeeRate(last.Standard.FeeRate); rate < least {
		return false, op.BadField("fee_rate_sat_per_vbyte", "a replacement must pay at least %.2f sat/vB", least.SatPerVByte()+0.005)
	}
	if r := c.direct(); r != nil && feeLimit != 0 {
		r.FeeLimit = feeLimit
		c.changed()
	}
	c.bump = &bump{rate: rate}
	return false, nil
}

func (c *Channel) endBump(err *op.Error) {
	if c.bump != nil {
		c.bump = nil
		c.raise(&Bumped{Err: err})
	}
}
