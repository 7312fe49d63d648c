package channel

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/recovery"
)

// shortfall is what a block of a close gave the peer of our money, which is no fee.
type shortfall struct {
	Height int32   `cbor:"1,keyasint"`
	Amount ln.Msat `cbor:"2,keyasint"`
	// Unrecorded marks a cooperative close from a state that this disk has lost. What it should have paid is unknown.
	Unrecorded bool `cbor:"3,keyasint,omitzero"`
	// Unbacked is kept until the invoices have been told.
	Unbacked recovery.Unbacked `cbor:"4,keyasint,omitzero"`
}

// noteShortfalls follows the Closer's Connect.
func (c *Channel) noteShortfalls(b *chain.Block) {
	cl, closer := &c.Closing, c.resolver.closer
	cl.Shortfalls = slices.DeleteFunc(cl.Shortfalls, func(s shortfall) bool { return s.Height >= b.Height })
	s := shortfall{Height: b.Height, Amount: closer.TakenIn(b).Msat()}
	switch tx, kind := b.Tx(closer.ClosedBy()), closer.ClosedAs(); {
	case tx == nil:
	case kind == onchain.Mutual:
		c.weighMutual(tx, &s)
	case kind == onchain.Unknown || kind == onchain.Lost:
		s.Unbacked.Surely = c.Doubts.Started
		s.Amount += receiptsOf(c).sumSince(s.Unbacked.Surely)
	}
	if s.Amount > 0 || s.Unrecorded {
		cl.Shortfalls = append(cl.Shortfalls, s)
	}
	if s.Amount > 0 {
		c.prolongAlarm()
	}
}

func (c *Channel) weighMutual(tx *chain.Tx, s *shortfall) {
	cl := &c.Closing
	if cl.RemoteScript == nil || c.withheldBy(tx) > 0 {
		s.Unbacked = c.Doubts.UnbackedBy(recovery.UnsignedClose{
			Pays:    func(balance ln.Msat) bool { return c.paysOut(tx, balance) },
			Balance: c.commits.Paid().Ours, Since: c.Funding.Since, Earlier: receiptsOf(c).forks(c.Funding.Since),
		})
	}
	if s.Unrecorded = cl.RemoteScript == nil || c.Guard.Proved || c.HasHTLCs(); s.Unrecorded {
		s.Amount = receiptsOf(c).sumSince(s.Unbacked.Surely)
	} else {
		s.Amount = c.withheldBy(tx)
	}
}

// closingFee counts what was too small for an output.
func (c *Channel) closingFee(tx *chain.Tx) ln.Sat {
	fee := c.Funding.Capacity
	for _, out := range tx.TxOut {
		fee -= ln.Sat(out.Value)
	}
	return fee
}

// withheldBy returns how much less than our balance a cooperative close pays us, apart from its fee.
func (c *Channel) withheldBy(tx *chain.Tx) ln.Msat {
	short, fee := c.commits.Paid().Ours, c.closingFee(tx)
	for _, out := range tx.TxOut {
		if bytes.Equal(out.PkScript, c.Closing.LocalScript) {
			short -= ln.Sat(out.Value).Msat()
		}
	}
	switch {
	case short <= (fee + 1).Msat():
		return 0
	case c.Opener:
		return short - fee.Msat()
	}
	return short
}

// taken adds up the shortfalls.
func (cl *closing) taken() (sum ln.Msat) {
	for _, s := range cl.Shortfalls {
		sum += s.Amount
	}
	return sum
}

// unrecorded reports whether the channel closed in a state that this disk has lost.
func (cl *closing) unrecorded() bool {
	return cl.Progress.Kind == onchain.Unknown || cl.Progress.Kind == onchain.Lost ||
		slices.ContainsFunc(cl.Shortfalls, func(s shortfall) bool { return s.Unrecorded })
}
