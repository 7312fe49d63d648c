package splicing

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// request is our unfinished wish to resize the channel. Every candidate that carries it out spends
// the same funding, so it happens at most once. The methods that only ask, or give a reason, take a nil one.
type request struct {
	op.Splice `cbor:"1,keyasint"`
	ID        uint64     `cbor:"2,keyasint"`
	Script    []byte     `cbor:"3,keyasint"`
	FeeRate   ln.FeeRate `cbor:"4,keyasint"`
	// Mode is SpliceAuto only if it waits for a settlement.
	Mode op.SpliceMode `cbor:"5,keyasint"`
	// Tries counts the pauses that it has begun for a standard splice.
	Tries int `cbor:"6,keyasint"`
	// FirstFee is what it would have paid when it was made.
	FirstFee ln.Sat `cbor:"7,keyasint,omitzero"`
	// Hindered is the height since which it could not be carried out.
	Hindered int32 `cbor:"8,keyasint,omitzero"`
	// Sale is set on a hub's request that adds what the member has bought.
	Sale *sale `cbor:"9,keyasint,omitzero"`
	// Clears is set on one that is made only to pay for replacing a withdrawn splice.
	Clears  bool        `cbor:"10,keyasint,omitzero"`
	Returns coinReturns `cbor:"11,keyasint,omitzero"`
	// Total, SwapIn and ByRule are as in op.RequestSplice.
	Total  ln.Sat `cbor:"14,keyasint,omitzero"`
	SwapIn bool   `cbor:"15,keyasint,omitzero"`
	ByRule bool   `cbor:"18,keyasint,omitzero"`
	// OutputFee is what a payout pays while it is batched with the channel's request.
	OutputFee ln.Sat `cbor:"16,keyasint,omitzero"`
	// RefusedOutputs counts the outputs of the last answer that the hub refused. Together they may have left the channel too small.
	RefusedOutputs int `cbor:"17,keyasint,omitzero"`
	// Cancelling says that a cancel waits for the return of its coins. No further transaction carries it out, unless it is bumped.
	Cancelling bool `cbor:"21,keyasint,omitzero"`
	// Push is the part of a hub's splice-in that it owes the member. Tries then counts its settlements, of which calledIn is the last.
	Push     lnwire.Push `cbor:"20,keyasint,omitzero"`
	calledIn uint64
	// Riders are the further pushes that it delivers. Amount and FeeLimit include theirs.
	Riders []rider `cbor:"22,keyasint,omitzero"`

	sp    *Splicer
	retry retry
	// drawn is what followDraw has last told the wallet, or nil.
	drawn *bool
	held  hold
	// refusals counts the peer's aborts, after the last of which it rests.
	refusals int
	rest     retry
}

// Forgetful reports whether a lost state may have carried out a request of which there is no record.
func (sp *Splicer) Forgetful() bool { return sp.host.Condition().Freshness == recovery.Stale }

// RequestSplice queues a request. Repeating a key returns that request as it is now.
func (sp *Splicer) RequestSplice(r *op.RequestSplice) (*op.Splice, *op.Error) {
	if made := sp.byKey(r.Key); made != nil {
		return new(made.describe()), nil
	}
	if done := FinishedSplice(sp.node.Store, sp.host.Alias(), r.Key); done != nil {
		return done, nil
	}
	if sp.Forgetful() {
		return nil, errSpliceForgotten
	}
	_, fee, err := sp.admitWithDefault(r)
	if err != nil {
		return nil, err
	}
	sp.returnCoins() // those of a request that ended in this Step were chosen for that one
	made := &request{
		Splice: op.Splice{
			Key: r.Key, Channel: sp.host.Alias(), Amount: r.Amount, FeeLimit: cmp.Or(r.FeeLimit, op.DefaultChainFeeLimit(cmp.Or(r.Inbound, r.Amount))), Created: sp.node.Date(),
			Inbound: r.Inbound, Description: r.Description,
		},
		ID: sp.host.Serial(), Script: r.Script, FeeRate: r.FeeRate, Mode: r.Mode, FirstFee: fee, Total: r.Total, SwapIn: r.SwapIn, ByRule: r.ByRule, sp: sp,
	}
	made.To = r.Script
	if r.Mode == op.SpliceAuto && !sp.Settles {
		made.Mode = op.SpliceNow
	}
	switch {
	case sp.Request == nil:
		sp.Request = made
	case sp.mayDisplace(r):
		sp.Request, sp.Displaced = made, sp.Request
	default:
		sp.Payouts = append(sp.Payouts, made)
	}
	made.earmark()
	return new(made.describe()), nil
}

// settling returns the request if it is one for a settlement, and direct if it is one for a standard splice.
func (r *request) settling() *request {
	if r == nil || r.Mode != op.SpliceAuto {
		return nil
	}
	return r
}

func (r *request) direct() *request {
	if r.settling() != nil {
		return nil
	}
	return r
}

// ByTreasury reports whether a rule has queued it for a settlement.
func (r *request) ByTreasury() bool { return r.settling() != nil && r.ByRule }

// carried reports whether a candidate carries it out, and bound whether one does that we may not drop.
func (r *request) carried() bool { return r.carriedBy(func(Standing) bool { return true }) }
func (r *request) bound() bool   { return r.carriedBy(func(is Standing) bool { return is.binding }) }

func (r *request) carriedBy(match func(Standing) bool) bool {
	if r == nil {
		return false
	}
	for k, is := range r.sp.Candidates {
		if k.Request == r.ID && match(is) {
			return true
		}
	}
	return false
}

func (r *request) describe() op.Splice {
	v := r.Splice
	v.Status = op.SpliceQueued
	if r.batched() {
		v.Reason = cmp.Or(r.sp.Request.Reason, r.sp.Request.waitsFor())
	} else if r.isPayout() && !r.sp.Request.isPayout() || slices.Contains(r.sp.Pushes, r) {
		v.Reason = behindEarlier
	}
	v.Reason = cmp.Or(v.Reason, r.waitsFor())
	if r.sp.splice.holds(r.ID) {
		v.Status = op.SpliceNegotiating
	}
	for k, is := range r.sp.Candidates {
		if k.Request == r.ID {
			r.showIn(k, &v)
			if is.signed {
				v.Status = op.SplicePending
			} else if v.Status == op.SpliceQueued {
				v.Status = op.SpliceNegotiating
			}
		}
	}
	if r.sp.host.Condition().Freshness == recovery.Stale {
		v.Status = op.SpliceUnknown
	}
	return v
}

// showIn sets what a candidate that carries out the request makes of it.
func (r *request) showIn(k *Candidate, v *op.Splice) {
	v.Fee, v.TxID = r.feeIn(k), k.OutPoint.Hash
	if r.Total != 0 {
		v.Amount = k.Stake.LocalDelta - r.sp.pushedToUs(k.Push)
	}
}

// noteStatus tells observers when that has changed.
func (r *request) noteStatus() {
	if r.bound() {
		r.Hindered = 0
	}
	r.followDraw()
	r.holdOutput()
	if v := r.describe(); v.Status != r.Status {
		if r.Status = v.Status; r.Status == op.SplicePending {
			r.Reason, v.Reason = "", ""
		}
		r.sp.host.Raise(new(events.SpliceChanged(v)))
		for _, row := range r.ridersAs(v) {
			r.sp.host.Raise(new(events.SpliceChanged(row)))
		}
	}
}

// CancelSplice withdraws the request, unless a transaction that carries it out could still confirm.
// With a key it touches no other request.
func (sp *Splicer) CancelSplice(key string) (*op.Splice, *op.Error) {
	r := sp.Request
	if key != "" {
		r = sp.byKey(key)
	}
	if r == nil && sp.Request.riderWith(key) >= 0 {
		return sp.Request.cancelRider(key)
	}
	if r == nil {
		return nil, op.Errorf(op.NotFound, "channel %v has no unfinished splice to cancel", sp.host.Alias())
	}
	if sp.host.Condition().Freshness == recovery.Stale {
		return nil, errSpliceForgotten
	}
	if r == sp.Request || r.batched() {
		r.release()
	}
	if r.bound() && r.Cancelling {
		return nil, op.Errorf(op.NoAnswer, "the splice's coins are being spent back to the wallet; it is cancelled when that has 3 confirmations, unless the peer gets the splice mined first")
	}
	if r.bound() {
		return nil, op.Errorf(op.Conflict, "the splice of channel %v is signed, and may still confirm", sp.host.Alias())
	}
	return r.drop(op.SpliceCancelled, ""), nil
}

// drop ends a request that is not bound, and takes our part out of a settlement that was to carry it out.
func (r *request) drop(status op.SpliceStatus, reason string) *op.Splice {
	if p := r.sp.part(); p != nil && p.holds(r.ID) {
		p.leave(errRequestCancelled)
	}
	return r.finish(status, reason)
}

// detach aborts whatever could still sign for the request. A part that has not fixed our share goes on without it.
func (r *request) detach() {
	switch sp := r.sp; {
	case !sp.splice.fixes(r.ID):
	case sp.part() != nil:
		sp.part().leave(errRequestCancelled)
	default:
		as[*standardSplice](sp).abortNegotiation(errRequestCancelled)
	}
}

// finish is the only way in which a request ends. One that has ended is never carried out afterwards, so one that a
// signed candidate may still carry out does not end.
func (r *request) finish(status op.SpliceStatus, reason string) *op.Splice {
	if r.bound() {
		return new(r.describe())
	}
	r.detach()
	if r.Cancelling && status == op.SpliceFailed {
		status, reason = op.SpliceCancelled, ""
	}
	sp, v := r.sp, r.Splice
	v.Status, v.Reason = status, reason
	r.finishRiders(v)
	r.handOverPush(&v)
	sp.node.Store.Put(requestKey(sp.host.Alias(), v.Key), codec.Marshal(&v))
	if v.Amount > 0 && r != sp.Displaced {
		sp.host.Raise(&events.Earmark{Declined: r.SwapIn && status == op.SpliceCancelled})
	}
	r.releaseOutput()
	sp.remove(r)
	if status == op.SpliceLocked {
		sp.purse.Script = nil
	}
	sp.host.Raise((*events.SpliceChanged)(&v))
	return &v
}

// requeue records why the request is waiting again.
func (r *request) requeue(reason string) {
	if r != nil && !r.carried() {
		r.Reason = reason
	}
}

// explain says why the request, though it has a candidate, is not in the hub's newest transaction.
func (r *request) explain(reason string) {
	if r.carried() {
		r.Reason = reason
	}
}

var errSpliceForgotten = op.Errorf(op.OutcomeUnknown, "the channel's state was lost, and this request may have been carried out in that state")
