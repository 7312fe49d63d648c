package lnwire

import (
	"math"

	"harborlane.example/spliced/internal/base/ln"
)

// MaxBaseFee is the most that the 32 bits of a base fee hold.
const MaxBaseFee ln.Msat = math.MaxUint32

// Price codes a policy as BOLT 11's hints and trampoline failures do: base fee, proportional fee and CLTV delta.
func (c *Coder) Price(p *ln.Policy) {
	base := uint32(min(p.BaseFee, MaxBaseFee))
	c.U32(&base)
	if c.Reading() {
		p.BaseFee = ln.Msat(base)
	}
	c.U32(&p.FeePPM)
	c.U16(&p.ExpiryDelta)
}

// TrampolinePrice replaces the price in its sender's Init, for the rest of the connection.
type TrampolinePrice struct {
	Price ln.Policy
	Extension
}

// Type implements Message.
func (*TrampolinePrice) Type() Type { return TypeTrampolinePrice }

func (m *TrampolinePrice) layout(c *Coder) { c.Price(&m.Price) }
