package channel

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// A forward that its hub has collected and then taken back is paid back as the push of a new channel, which names it.
// The peer's word counts only for as much as it pushes, and only once that money is ours.

// maxRepays is the most HTLCs that one commitment can hold in one direction. It bounds what a stranger's proposal can have us store.
const maxRepays = 483

func (r *resolver) owe(ids []uint64) {
	if len(ids) == 0 {
		return
	}
	owes := new(events.Owes)
	for _, id := range ids {
		h := r.offer(id)
		owes.Parts = append(owes.Parts, lnwire.Repayment{Hash: h.Hash, Amount: h.Amount})
	}
	r.c.raise(owes)
}

// reportCollected takes an HTLC that has left the commitments.
func (c *Channel) reportCollected(h *commitments.HTLC) {
	if all := c.env.Collections; all != nil && h.Incoming && all.Awaits(c.Alias, h.ID, h.Hash) && h.Outcome().Preimage != nil {
		c.raise(&events.Collected{ID: h.ID, Amount: h.Amount.Sat()})
	}
}

// covered returns the first of the parts that a push pays for.
func covered(parts []lnwire.Repayment, push ln.Msat) (list []lnwire.Repayment) {
	for _, part := range parts {
		if push -= part.Amount; push < 0 || part.Amount == 0 || len(list) == maxRepays {
			break
		}
		list = append(list, part)
	}
	return list
}

// repaidReceipts is the part of the push that our invoices account for. A restore may have lost the others.
func (o *opening) repaidReceipts() (sum ln.Msat) {
	for _, part := range o.Repays {
		if o.c.env.MayHaveReceipt(part.Hash) {
			sum += part.Amount
		}
	}
	return sum
}

// ShowsRepayment reports whether the channel's balance counts a payment that its invoice still lacks.
func (o *opening) ShowsRepayment(hash ln.Hash) bool {
	return !o.Unproven() && !o.c.Gone() && slices.ContainsFunc(o.Repays, func(part lnwire.Repayment) bool { return part.Hash == hash })
}

// noteRepaid follows findFunding.
func (o *opening) noteRepaid(b *chain.Block) {
	if chain.Depth(o.Height, b.Height) < chain.FinalDepth {
		return
	}
	for _, part := range o.Repays {
		o.c.raise(&events.Reversed{Hash: part.Hash, Amount: -part.Amount})
	}
	o.Repays = nil
}
