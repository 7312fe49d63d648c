package splicing

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/events"
)

// All the pushes that wait go in one splice. They join the oldest before any settlement has been told of it, and from then on
// share its fate: it still locks at most once, and if it ends otherwise each debt is handed over by itself.

// rider is a push that has joined another's request. It keeps its id, which its debt notes name, and its row.
type rider struct {
	Splice op.Splice   `cbor:"1,keyasint"`
	ID     uint64      `cbor:"2,keyasint"`
	Push   lnwire.Push `cbor:"3,keyasint"`
}

func (sp *Splicer) peerJoinsPushes() bool { return sp.host.Conn().Init.Has(lnwire.JoinedPushes) }

// joinPushes is for a push's request that is in no settlement, while the peer is online.
func (r *request) joinPushes() {
	sp := r.sp
	if r.Tries > 0 || !r.queued() || len(sp.purse.Coins) > 0 || !sp.peerJoinsPushes() || !format.Has(format.JoinedPushes) {
		return
	}
	for _, other := range slices.Clone(sp.Pushes) {
		if other.Push.Amount == 0 || len(r.Riders) == maxQueuedPushes {
			continue
		}
		r.Amount, r.FeeLimit = r.Amount+other.Amount, r.FeeLimit+other.FeeLimit
		other.Amount, other.Reason = 0, fmt.Sprintf("it is part of the splice %q", r.Key)
		r.Riders = append(r.Riders, rider{Splice: other.Splice, ID: other.ID, Push: other.Push})
		sp.advancePushes(other)
	}
}

// joined takes a nil request.
func (r *request) joined() (pushes []lnwire.Push) {
	if r == nil {
		return nil
	}
	for _, other := range r.Riders {
		pushes = append(pushes, other.Push)
	}
	return pushes
}

// asRequest lets a rider's debt be treated as any other's.
func (r *request) asRequest(other rider) *request {
	return &request{Splice: other.Splice, ID: other.ID, Push: other.Push, sp: r.sp}
}

// ridersAs describes the riders, given their request's description.
func (r *request) ridersAs(v op.Splice) (rows []op.Splice) {
	for _, other := range r.Riders {
		row := other.Splice
		row.Status, row.TxID = v.Status, v.TxID
		rows = append(rows, row)
	}
	return rows
}

// finishRiders ends them as their request is ending.
func (r *request) finishRiders(v op.Splice) {
	for i, row := range r.ridersAs(v) {
		r.finishRider(r.Riders[i], &row)
	}
}

func (r *request) finishRider(other rider, row *op.Splice) {
	r.asRequest(other).handOverPush(row)
	r.sp.node.Store.Put(requestKey(row.Channel, row.Key), codec.Marshal(row))
	r.sp.host.Raise(new(events.SpliceChanged(*row)))
}

// riderWith returns the index of the rider that has a key, or -1. It takes a nil request.
func (r *request) riderWith(key string) int {
	if r == nil {
		return -1
	}
	return slices.IndexFunc(r.Riders, func(other rider) bool { return other.Splice.Key == key })
}

// cancelRider takes one out of a request that is in no settlement. Otherwise it can end only with the request.
func (r *request) cancelRider(key string) (*op.Splice, *op.Error) {
	sp, i := r.sp, r.riderWith(key)
	if sp.Forgetful() || !r.queued() || sp.splice.holds(r.ID) {
		if _, err := sp.CancelSplice(r.Key); err != nil {
			return nil, err
		}
		return FinishedSplice(sp.node.Store, sp.host.Alias(), key), nil
	}
	other := r.Riders[i]
	r.Riders, r.Amount = slices.Delete(r.Riders, i, i+1), r.Amount-other.Push.Amount
	row := other.Splice
	row.Status, row.Reason = op.SpliceCancelled, ""
	r.finishRider(other, &row)
	sp.advancePushes(nil)
	return &row, nil
}

// delivers reports whether a candidate's push has a payment in it.
func (k *Candidate) delivers(hash ln.Hash) bool {
	return slices.ContainsFunc(k.Push.Parts(k.Joined), func(p lnwire.Push) bool { return p.Hash == hash })
}
