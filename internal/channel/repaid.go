package channel

import (
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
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
