package splicing

import (
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/letters"
)

// A hub that has collected a payment which its peer had no room for delivers it as a push: a part of its own
// splice-in that goes to the peer's balance. The hub's request is the only record of that debt. A request locks at most
// once, and if it ends in any other way, the same record passes the debt to the shard. See journal/resize-on-arrival.md.

// pushRests has the wait after each settlement that has called the member for a push, in case the member is only a block behind.
// The one after those is the last, since each that fails can cost the hub a transaction.
var pushRests = [...]time.Duration{5 * time.Second, time.Minute, 10 * time.Minute}

// maxQueuedPushes bounds those that wait behind a channel's request. It also bounds the riders of one.
const maxQueuedPushes = 16

// TakesPushes reports whether the channel could be given a push, now or once it has fewer.
func (sp *Splicer) TakesPushes() bool {
	is := sp.host.Condition()
	return sp.isHub() && is.Status == op.ChannelOpen && !is.Closing && !is.Unpaid && is.Freshness != recovery.Stale &&
		sp.unminedFor() < overdueBlocks+pushPatience
}

// CanPush reports whether Push may be called. If the push may not queue, it must be able to begin at once.
// A treasury rule's queued request gives way, since the rule will ask again.
func (sp *Splicer) CanPush(mayQueue bool) bool {
	if mayQueue {
		return sp.TakesPushes() && len(sp.Pushes) < maxQueuedPushes
	}
	free := sp.Request == nil || sp.Request.ByTreasury() && len(sp.Pushes) == 0
	return sp.TakesPushes() && free && sp.Kind() == None && sp.cannotJoin() == ""
}

// AwaitsLock reports whether the open splice needs only the peer's splice_locked.
func (sp *Splicer) AwaitsLock() bool {
	return sp.host.Condition().Active && sp.splice.locks().Sent != (chainhash.Hash{})
}

// Push splices an amount in as soon as the channel is free, of which the push goes to the peer.
func (sp *Splicer) Push(push lnwire.Push, amount, feeLimit ln.Sat) {
	id := sp.host.Serial()
	r := &request{
		Splice: op.Splice{Key: pushKey(push.Hash, id), Channel: sp.host.Alias(), Amount: amount, FeeLimit: feeLimit, Created: sp.node.Date()},
		ID:     id, Push: push, FirstFee: lsps.Arrival.Cost(sp.node.Market()), sp: sp,
	}
	sp.LastPush, sp.Pushes = id, append(sp.Pushes, r)
	sp.advancePushes(nil)
	sp.yieldToPushes()
}

func pushKey(hash ln.Hash, id uint64) string { return fmt.Sprintf("arrival %v-%d", hash, id) }

// yieldToPushes keeps a push from waiting behind a request that is itself waiting for a settlement or the peer's splice, which may be hours away.
// That request goes to the back of the queue. A sale or a treasury rule's is cancelled instead, since it will be made again.
func (sp *Splicer) yieldToPushes() {
	r := sp.Request
	switch {
	case len(sp.Pushes) == 0 || r.Push.Amount > 0 || r.Mode == op.SpliceNow || !r.queued():
		return
	case !r.ByTreasury() && (sp.Kind() != None || sp.pause.Paused()): // It may be about to take part.
		return
	case !slices.ContainsFunc(sp.Pushes, func(p *request) bool { return p.Push.Amount > 0 }):
		return
	}
	if r.ByRule || r.Sale != nil {
		r.finish(op.SpliceCancelled, "a payment is being spliced in instead")
		return
	}
	sp.Request, sp.Pushes = nil, append(sp.Pushes, r)
	sp.advancePushes(nil)
}

// advancePushes takes a request that has ended, or nil. It gives the oldest push the channel if that is free, and has the wallet keep the money of all.
func (sp *Splicer) advancePushes(ended *request) {
	sp.Pushes = slices.DeleteFunc(sp.Pushes, func(r *request) bool { return r == ended })
	if sp.Request == nil && len(sp.Pushes) > 0 {
		sp.returnCoins()
		sp.Request, sp.Pushes = sp.Pushes[0], sp.Pushes[1:]
	}
	if len(sp.Pushes) == 0 {
		sp.Pushes = nil
	}
	if r := sp.Request; r != nil {
		r.drawn = nil // followDraw then lifts its part again, if a transaction has that.
		r.earmark()
	}
}

// keptForQueue is what the wallet keeps for the requests that wait.
func (sp *Splicer) keptForQueue() (sum ln.Sat) {
	for _, r := range sp.Pushes {
		if r.Amount > 0 {
			sum += r.kept()
		}
	}
	return sum
}

// Undrawn is what the wallet keeps for pushes that no transaction has yet.
func (sp *Splicer) Undrawn() ln.Sat {
	if r := sp.Request; r.push().Amount > 0 && (r.drawn == nil || !*r.drawn) {
		return r.kept() + sp.keptForQueue()
	}
	return sp.keptForQueue()
}

// Pushing is what the splices of the pushes that we owe will add to the channel.
func (sp *Splicer) Pushing() (sum ln.Sat) {
	for r := range sp.unfinished {
		if r.Push.Amount > 0 {
			sum += r.Amount
		}
	}
	return sum
}

// UnsignedPushes adds up those that a close would leave for new channels to pay.
func (sp *Splicer) UnsignedPushes() (sum ln.Sat) {
	for r := range sp.unfinished {
		if !r.bound() {
			sum += r.push().Amount
		}
	}
	return sum
}

// Owes reports whether we have yet to deliver the push of a payment.
func (sp *Splicer) Owes(hash ln.Hash) bool { return sp.pushOf(hash) != nil }

func (sp *Splicer) pushOf(hash ln.Hash) *request {
	for r := range sp.unfinished {
		if r.Push.Amount > 0 && r.Push.Hash == hash {
			return r
		}
		if i := slices.IndexFunc(r.Riders, func(other rider) bool { return other.Push.Hash == hash }); i >= 0 {
			return r.asRequest(r.Riders[i])
		}
	}
	return nil
}

// push includes those of the riders. It takes a nil request.
func (r *request) push() lnwire.Push {
	if r == nil {
		return lnwire.Push{}
	}
	whole := r.Push
	for _, other := range r.Riders {
		whole.Amount += other.Push.Amount
	}
	return whole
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
	sp.yieldToPushes()
	r := sp.Request
	switch {
	case r.push().Amount == 0 || !sp.host.Online() || !sp.Waiting():
		return wake
	case r.Tries > len(pushRests):
		r.finish(op.SpliceFailed, fmt.Sprintf("%d settlements came to nothing: %s", r.Tries, r.Reason))
		return wake
	case len(r.Riders) > 0 && !sp.peerJoinsPushes():
		r.finish(op.SpliceFailed, "the peer no longer takes several payments in one splice")
		return wake
	case r.rest.pending(sp.node):
		return r.rest.at
	}
	r.joinPushes()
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
		if format.Has(format.DebtNotesByFunding) {
			r.sp.Undecided = append(r.sp.Undecided, r.ID)
			v.Reason += ", which a new channel brings if its note proves that"
		}
	default:
		r.sp.host.Raise(&events.Unpushed{Push: r.Push})
	}
}

// DecidePush ends the doubt about a push whose note has proved that no splice delivered it. Its row must no longer say that
// the peer is owed, or the operator would pay too. It returns that row, or nil if the backup never had the push.
func DecidePush(store group.Store, alias ln.ShortID, debt *events.Unpushed) *op.Splice {
	v := FinishedSplice(store, alias, pushKey(debt.Hash, debt.Request))
	if v == nil || v.Status != op.SpliceUnknown {
		return nil
	}
	v.Status, v.Reason = op.SpliceFailed, "the channel closed without it, so the hub pays the peer by a new channel; pay nothing by hand unless the log asks for that"
	store.Put(requestKey(alias, v.Key), codec.Marshal(v))
	return v
}

// ShowsPush reports whether the channel's view has a payment's push as pending.
func (sp *Splicer) ShowsPush(hash ln.Hash) bool {
	k, _ := sp.likeliest()
	return k != nil && k.delivers(hash)
}

// notePushLocked pays the invoices whose money a candidate has brought us.
func (sp *Splicer) notePushLocked(k *Candidate) {
	for _, push := range k.Push.Parts(k.Joined) {
		if gained := sp.pushedToUs(push); gained > 0 {
			sp.host.Raise(&events.Reversed{Hash: push.Hash, Amount: -gained.Msat()})
		}
	}
}
