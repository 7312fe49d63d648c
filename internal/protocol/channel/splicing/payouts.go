package splicing

import (
	"errors"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/splice"
)

// This file lets a member put several splice-outs into one settlement. The hub knows of one request, and the other
// payouts wait behind it. When the roll is called, those that fit add their outputs to its share and take its ID.
// So every candidate that carries out the request carries them out too. See journal/payouts.md.

// MaxPayouts bounds the splice-outs that wait behind a channel's request.
const MaxPayouts = 63

// isPayout reports whether it is a splice-out for a settlement. It takes a nil request.
func (r *request) isPayout() bool { return r.settling() != nil && r.Amount < 0 && r.Inbound == 0 }

// mayQueue reports whether a new request can wait behind an unfinished one.
func (sp *Splicer) mayQueue(r *op.RequestSplice) bool {
	return sp.isMember() && r.Mode == op.SpliceAuto && r.Amount <= 0 && r.Inbound == 0
}

// unfinished yields every request, and the channel's own last. The loop may finish each.
func (sp *Splicer) unfinished(yield func(*request) bool) {
	if sp.Displaced != nil && !yield(sp.Displaced) {
		return
	}
	for _, r := range slices.Concat(sp.Payouts, sp.Pushes) {
		if !yield(r) {
			return
		}
	}
	if sp.Request != nil {
		yield(sp.Request)
	}
}

func (sp *Splicer) byKey(key string) *request {
	for r := range sp.unfinished {
		if r.Key == key {
			return r
		}
	}
	return nil
}

// Has reports whether an unfinished request has that key.
func (sp *Splicer) Has(key string) bool { return sp.byKey(key) != nil }

// Splices describes the unfinished requests, oldest first.
func (sp *Splicer) Splices() []op.Splice {
	if sp.Request == nil {
		return nil
	}
	list := []op.Splice{sp.Request.describe()}
	list = append(list, sp.Request.ridersAs(list[0])...)
	for _, r := range slices.Concat(sp.Payouts, sp.Pushes) {
		list = append(list, r.describe())
	}
	if sp.Displaced != nil {
		list = slices.Insert(list, 0, sp.Displaced.describe())
	}
	slices.SortStableFunc(list, func(a, b op.Splice) int { return a.Created.Compare(b.Created) })
	return list
}

// remove takes a request out of the queue. The one that it had displaced takes its place, or else the first payout.
func (sp *Splicer) remove(r *request) {
	switch r {
	case sp.Displaced:
		sp.Displaced = nil
		sp.emptyPurse()
	case sp.Request:
		sp.unbatch()
		sp.Request, sp.Displaced = sp.Displaced, nil
		if sp.Request == nil && len(sp.Payouts) > 0 {
			sp.Request = sp.Payouts[0]
		}
	}
	sp.Payouts = slices.DeleteFunc(sp.Payouts, func(p *request) bool { return p == r || p == sp.Request })
	if len(sp.Payouts) == 0 {
		sp.Payouts = nil
	}
	if len(sp.Pushes) > 0 {
		sp.advancePushes(r)
	}
}

// batched reports whether it is a payout that was last planned together with the request.
func (r *request) batched() bool { return r != r.sp.Request && r.ID == r.sp.Request.ID }

func (sp *Splicer) unbatch() {
	for _, r := range sp.Payouts {
		if r.batched() {
			r.ID, r.OutputFee = sp.host.Serial(), 0
		}
	}
}

// feeIn is the part of a candidate's fee that falls to a request which it carries out.
func (r *request) feeIn(k *Candidate) ln.Sat {
	if r.batched() {
		return r.OutputFee
	}
	fee := k.Fee
	for _, p := range r.sp.Payouts {
		fee -= p.OutputFee
	}
	return fee
}

// promised is what the unfinished requests may take from our balance. Neither a payment nor a later request gets any of it.
func (sp *Splicer) promised() (sum ln.Sat) {
	for r := range sp.unfinished {
		if r.Amount <= 0 {
			sum += max(r.kept(), r.describe().Fee-r.Amount)
		}
	}
	return sum
}

// chooseFirst comes before a share is planned. The request pays for moving the channel, so if its limit does not allow
// that at this feerate, the oldest payout whose limit does takes its place. One tight limit then holds up no other.
func (sp *Splicer) chooseFirst(rate ln.FeeRate) {
	sp.unbatch()
	affords := func(r *request) bool {
		p := op.PriceSplice{Quote: op.SpliceQuote{FeeRate: rate}, Amount: r.Amount, Script: r.Script, Common: splice.ChannelWeight}
		return leastFee(p) <= r.FeeLimit
	}
	old := sp.Request
	if i := slices.IndexFunc(sp.Payouts, affords); i >= 0 && !affords(old) {
		first := sp.Payouts[i]
		first.ID, old.ID = old.ID, first.ID
		sp.Request, sp.Payouts = first, slices.Insert(slices.Delete(sp.Payouts, i, i+1), 0, old)
	}
}

// maxOutputs is how many the hub is expected to take from us.
func (r *request) maxOutputs() int {
	most := splice.BasicOutputs
	if r.sp.host.Conn().Init.Has(lnwire.BatchedPayouts) {
		most = splice.MaxOutputs
	}
	if r.RefusedOutputs > 0 {
		most = min(most, r.RefusedOutputs-1)
	}
	return most
}

// addPayouts adds to the request's share each payout that its own fee limit, our balance and the hub allow.
func (r *request) addPayouts(s splice.Share, rate ln.FeeRate) (splice.Share, error) {
	sp := r.sp
	for _, p := range slices.Clone(sp.Payouts) {
		if len(s.Outputs) >= r.maxOutputs() {
			p.requeue("the settlement had no room for another output")
			continue
		}
		own, err := p.share(rate, 0)
		if errors.Is(err, errWaiting) {
			return s, err
		}
		if err == nil {
			err = sp.checkStake(sp.ownStake(s.Delta+own.Delta, true))
		}
		if err != nil {
			p.hinder(err.Error())
			continue
		}
		p.ID, p.OutputFee, p.Reason = r.ID, own.Fee, ""
		s.Delta, s.Fee, s.Outputs = s.Delta+own.Delta, s.Fee+own.Fee, append(s.Outputs, own.Outputs...)
	}
	return s, nil
}

// payoutsIn lists the payouts that a candidate carries out besides the request.
func (sp *Splicer) payoutsIn(k *Candidate) (list []op.Payout) {
	for _, r := range sp.Payouts {
		if r.ID == k.Request {
			list = append(list, op.Payout{Key: r.Key, Script: r.Script, Amount: -r.Amount, Fee: r.OutputFee})
		}
	}
	return list
}
