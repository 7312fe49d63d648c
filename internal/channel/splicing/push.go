package splicing

import (
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/letters"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/lsps"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/recovery"
)

// A hub that has collected a payment which its peer had no room for delivers it as a push: a part of its own
// splice-in that goes to the peer's balance. The hub's request is the only record of that debt. A request locks at most
// once, and if it ends in any other way, the same record passes the debt to the shard. See journal/resize-on-arrival.md.

// pushRests has the wait after each settlement that has called the member for a push, in case the member is only a block behind.
// The one after those is the last, since each that fails can cost the hub a transaction.
var pushRests = [...]time.Duration{5 * time.Second, time.Minute, 10 * time.Minute}

// CanPush reports whether Push may be called. A treasury rule's queued request gives way, since the rule will ask again.
func (sp *Splicer) CanPush() bool {
	is := sp.host.Condition()
	free := sp.Request == nil || sp.Request.ByTreasury()
	return sp.isHub() && free && sp.Kind() == None && sp.cannotJoin() == "" && !is.Closing && !is.Unpaid && is.Freshness != recovery.Stale
}

// AwaitsLock reports whether the open splice needs only the peer's splice_locked.
func (sp *Splicer) AwaitsLock() bool {
	return sp.host.Condition().Active && sp.splice.locks().Sent != (chainhash.Hash{})
}

// Push splices an amount in at once, of which the push goes to the peer.
func (sp *Splicer) Push(push lnwire.Push, amount, feeLimit ln.Sat) {
	if sp.Request != nil {
		sp.Request.finish(op.SpliceCancelled, "a payment is being spliced in instead")
	}
	sp.returnCoins()
	id := sp.host.Serial()
	sp.Request = &request{
		Splice: op.Splice{Key: fmt.Sprintf("arrival %v-%d", push.Hash, id), Channel: sp.host.Alias(), Amount: amount, FeeLimit: feeLimit, Created: sp.node.Now},
		ID:     id, Push: push, FirstFee: lsps.Arrival.Cost(sp.node.Market()), sp: sp,
	}
	if format.Active() >= 8 {
		sp.LastPush = id
	}
	sp.Request.earmark()
}

// Owed is the push that we have yet to deliver, or zero.
func (sp *Splicer) Owed() lnwire.Push { return sp.Request.push() }

func (r *request) push() lnwire.Push {
	if r == nil {
		return lnwire.Push{}
	}
	return r.Push
}

// pushedToUs is what a push adds to our balance. Only a hub pushes.
func (sp *Splicer) pushedToUs(push lnwire.Push) ln.Sat {
	if sp.node.Coordinator {
		return -push.Amount
	}
	return push.Amount
}

// countCall notes that a settlement has sent a roll call with the request's push.
func (r *request) countCall(roll uint64) {
	if r.push().Amount == 0 || r.calledIn == roll {
		return
	}
	node := r.sp.node
	if r.Tries < len(pushRests) {
		r.rest = retry{height: node.Height, at: node.Now.Add(pushRests[r.Tries])}
	}
	r.Tries, r.calledIn = r.Tries+1, roll
}

// pursuePush asks for a settlement while a push is in none, and returns when it will ask again.
func (sp *Splicer) pursuePush() (wake time.Time) {
	r := sp.Request
	switch {
	case r.push().Amount == 0 || !sp.host.Online() || !sp.Waiting():
		return wake
	case r.Tries > len(pushRests):
		r.finish(op.SpliceFailed, fmt.Sprintf("%d settlements came to nothing: %s", r.Tries, r.Reason))
		return wake
	case r.rest.pending(sp.node):
		return r.rest.at
	}
	if err := CheckFee(lsps.Arrival.Cost(sp.node.Market()), r.FeeLimit); err != nil {
		r.hinder(err.Message)
	} else {
		sp.host.Raise(&events.SettleNow{Waiter: letters.Waiter{Channel: sp.host.Alias(), Peer: sp.host.Peer()}, Draw: r.Amount})
	}
	r.rest.later(sp.node)
	return r.rest.at
}

// handOverPush follows the end of a request. A stale channel hands it over only if its close has shown that no lost splice paid it.
func (r *request) handOverPush(v *op.Splice) {
	switch is := r.sp.host.Condition(); {
	case r.Push.Amount == 0 || v.Status == op.SpliceLocked:
	case v.Status == op.SpliceUnknown || is.Active && is.Freshness == recovery.Stale:
		v.Status = op.SpliceUnknown
		v.Reason = fmt.Sprintf("%s; if it was not, the peer is owed %d sat", errSpliceForgotten.Message, r.Push.Amount)
	default:
		r.sp.host.Raise(&events.Unpushed{Push: r.Push})
	}
}

// notePushLocked pays the invoice whose money a candidate has brought us.
func (sp *Splicer) notePushLocked(k *Candidate) {
	if gained := sp.pushedToUs(k.Push); gained > 0 {
		sp.host.Raise(&events.Reversed{Hash: k.Push.Hash, Amount: -gained.Msat()})
	}
}
