package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/onchain"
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

// noteShortfalls follows the Monitor's Connect.
func (r *resolver) noteShortfalls(b *chain.Block) {
	c := r.c
	monitor := r.monitor
	r.Shortfalls = slices.DeleteFunc(r.Shortfalls, func(s shortfall) bool { return s.Height >= b.Height })
	s := shortfall{Height: b.Height, Amount: monitor.TakenIn(b).Msat()}
	switch tx, kind := b.Tx(monitor.ClosedBy()), monitor.ClosedAs(); {
	case tx == nil:
	case kind == onchain.Mutual:
		r.weighMutual(tx, &s)
	case kind == onchain.Unknown || kind == onchain.Lost:
		s.Unbacked.Surely = c.Doubts.Started
		s.Amount += receiptsOf(c).sumSince(s.Unbacked.Surely)
	}
	if s.Amount > 0 || s.Unrecorded {
		r.Shortfalls = append(r.Shortfalls, s)
	}
	if s.Amount > 0 {
		c.Lately.prolong(&c.env.Node)
	}
}

func (r *resolver) weighMutual(tx *chain.Tx, s *shortfall) {
	c := r.c
	cl := &c.Closing
	if cl.RemoteScript == nil || c.coop.WithheldBy(tx) > 0 {
		s.Unbacked = c.Doubts.UnbackedBy(recovery.UnsignedClose{
			Pays:    func(balance ln.Msat) bool { return c.coop.PaysOut(tx, balance) },
			Balance: c.commits.Paid().Ours, Since: c.Funding.Since, Earlier: receiptsOf(c).forks(c.Funding.Since),
		})
	}
	if s.Unrecorded = cl.RemoteScript == nil || c.Guard.Proved || c.HasHTLCs(); s.Unrecorded {
		s.Amount = receiptsOf(c).sumSince(s.Unbacked.Surely)
	} else {
		s.Amount = c.coop.WithheldBy(tx)
	}
}
