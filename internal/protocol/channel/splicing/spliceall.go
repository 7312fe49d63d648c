package splicing

import (
	"cmp"
	"sort"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/splice"
)

// Sized gives a request for everything its amount: the most that we could splice out at the present fee, if
// every payment of ours in flight succeeds. With too little it asks for the least, which admission refuses.
// So it does one that is left unsized, since the fee is unknown.
func (sp *Splicer) Sized(request *op.RequestSplice) *op.RequestSplice {
	if !request.All || sp.checkPriced(request) != nil {
		return request
	}
	r := *request
	r.All, r.Amount = false, -splice.MinOutput
	if sp.host.Condition().Status != op.ChannelOpen {
		return &r
	}
	p := sp.price(&r)
	fee := leastFee(*p)
	fee = min(fee, cmp.Or(r.FeeLimit, fee))
	promised := sp.promised()
	most := sort.Search(int(sp.host.Funding().Capacity), func(amount int) bool {
		delta := -ln.Sat(amount+1) - fee - promised
		return cmp.Or(sp.checkOwnDelta(delta, sp.commits.Newest(), p.Quote.InSettlement), sp.couldAfford(delta+fee, fee, p.Quote.InSettlement)) != nil
	})
	if ln.Sat(most) < splice.MinOutput {
		r.FeeLimit = cmp.Or(r.FeeLimit, fee) // so that the refusal blames the balance
	} else {
		r.Amount = -ln.Sat(most)
	}
	return &r
}
