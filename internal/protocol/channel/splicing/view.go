package splicing

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// likeliest returns the candidate that is in a block, or else the newest one that is expected to be, or nil.
func (sp *Splicer) likeliest() (best *Candidate, stands Standing) {
	for k, is := range sp.Candidates {
		if k.fate(sp.node).ConfirmedAt != 0 {
			return k, is
		}
		if !is.dead && !is.forsaken && !sp.recalled(k) && !as[*hubSplice](sp).superseded() && !k.conflicted(sp.node) {
			best, stands = k, is
		}
	}
	return best, stands
}

// ToppingUp is what the splices of the pushes that we owe will add to our own side.
func (sp *Splicer) ToppingUp() (sum ln.Sat) {
	for r := range sp.unfinished {
		if r.Push.Amount > 0 {
			sum += r.Amount - r.push().Amount
		}
	}
	return sum
}

// Unlocked is what a candidate that is deep enough to lock will add to our balance.
func (sp *Splicer) Unlocked() ln.Sat {
	if k, _ := sp.likeliest(); k != nil && k.confirmed(sp.node) {
		return max(0, k.Stake.LocalDelta)
	}
	return 0
}

// recalled reports whether a member is spending back the coins that a candidate needs. The wallet then counts the return.
func (sp *Splicer) recalled(k *Candidate) bool {
	r := sp.Request
	return as[*memberSplice](sp) != nil && r != nil && k.Request == r.ID && len(r.Returns) > 0 && len(sp.purse.Coins) == 0
}

// Resized says what a candidate does when it locks.
func (sp *Splicer) Resized(k *Candidate) *op.Resized {
	change := &op.Resized{
		Channel: sp.host.Alias(), Peer: sp.host.Peer(), TxID: k.OutPoint.Hash, Capacity: k.Capacity,
		LocalDelta: k.Stake.LocalDelta, RemoteDelta: k.Stake.RemoteDelta, Fee: k.Fee, At: sp.node.Date(), BookedAtLock: true,
		Payouts: sp.payoutsIn(k),
		Pushed:  sp.pushedToUs(k.Push),
	}
	if r := sp.Displaced; r != nil && r.ID == k.Request {
		change.Key = r.Key
	}
	if r := sp.Request; r != nil && r.ID == k.Request {
		change.Sent, change.Key, change.Script = -r.Sale.price(), r.Key, r.Script
		if len(r.Script) > 0 || r.Inbound != 0 {
			change.Sent = -r.Amount
		}
	}
	return change
}

// walletShows reports whether the wallet counts what a signed candidate takes and pays. Until it has the whole
// transaction, which a settlement's member never does, it counts the coins as its own.
func (sp *Splicer) walletShows(k *Candidate) bool {
	if k.fate(sp.node).ConfirmedAt != 0 {
		return true
	}
	if s := as[*standardSplice](sp); s != nil {
		return s.find(k.OutPoint.Hash).Phase == inputsComplete
	}
	return sp.isHub()
}

// unshown returns what a candidate takes from the wallet and pays it, if the wallet does not count that yet.
func (sp *Splicer) unshown(k *Candidate) *op.Unshown {
	if sp.Request == nil || k.Request != sp.Request.ID || sp.walletShows(k) {
		return nil
	}
	u := &op.Unshown{TxID: k.OutPoint.Hash}
	for r := range sp.unfinished {
		if r.ID == k.Request && r.Amount < 0 && len(r.Script) == 0 && r.Inbound == 0 {
			u.Change -= r.Amount
		}
	}
	if len(sp.purse.Coins) > 0 {
		u.Change = wallet.Sum(sp.purse.Coins) - k.Fee - k.Stake.LocalDelta + sp.pushedToUs(k.Push)
	} else if u.Change == 0 {
		return nil
	}
	for _, c := range sp.purse.Coins {
		u.Coins = append(u.Coins, c.OutPoint)
	}
	return u
}

// nextSettlement is zero if the channel has none, or the hub settles only on command.
func (sp *Splicer) nextSettlement() time.Time {
	switch {
	case sp.isHub():
		return sp.node.Schedule.Next(sp.node.Now)
	case sp.isMember():
		return sp.Schedule.Next(sp.node.Now)
	}
	return time.Time{}
}

// settlement is the number of the one that the channel is in, or zero. A member knows only the one that called it.
func (sp *Splicer) settlement() uint64 {
	if h := as[*hubSplice](sp); h != nil && h.Half != 0 {
		return h.Half
	}
	if p := sp.part(); p != nil {
		return p.Roll
	}
	return 0
}

// peerSplice describes the member's request, or returns nil.
func (sp *Splicer) peerSplice() *op.PeerSplice {
	r, p := sp.PeerRequest, as[*hubSplice](sp)
	if r == nil || !sp.host.Condition().Active {
		return nil
	}
	v := &op.PeerSplice{Amount: r.Amount, FeeLimit: r.FeeLimit, Inbound: r.Inbound, Received: r.Received, Status: op.SpliceQueued, LeftOut: r.LeftOut, Missed: sp.Missed.Count}
	if sp.purchaseIsBehind() {
		v.LeftOut = behindHub
	}
	if p != nil && p.PeerRequest == r.ID {
		v.Status, v.Settlement = op.SpliceNegotiating, sp.settlement()
		if slices.ContainsFunc(p.Candidates, func(k *settlementCandidate) bool { return k.Phase == memberSigned }) {
			v.Status = op.SplicePending
		}
	}
	return v
}

// Needed reports whether a splice would wait for us if we stopped running now.
func (sp *Splicer) Needed() bool {
	if e := roleAs[*memberSession](sp); e != nil && e.awaitsNotice || sp.pause.Paused() || sp.splice.locks() != (lock{}) {
		return true
	}
	// The hub knows nothing of a standard splice until it begins, so it wakes nobody for one.
	if r := sp.Request.direct(); r != nil && r.Mode == op.SpliceNow && sp.splice.candidateCount() == 0 {
		return true
	}
	if s := as[*memberSplice](sp); s != nil {
		return s.inRound || s.announced(base.ByUs) || s.announced(base.ByPeer)
	}
	next := sp.Schedule.Next(sp.node.Now.Add(-callDelay))
	return sp.Request.settling() != nil && !next.IsZero() && next.Sub(sp.node.Now) <= splice.MaxWait
}

// Describe adds to a channel's view, whose Status must be set.
func (sp *Splicer) Describe(v *op.Channel) {
	v.PeerSplice = sp.peerSplice()
	if v.Status == op.ChannelOpen {
		for r := range sp.unfinished {
			if !r.carried() {
				v.Queued += r.Amount
				v.QueuedIn += max(r.Amount, 0)
			}
		}
		v.NextSettlement = sp.nextSettlement()
	}
	locks, roll := sp.splice.locks(), sp.settlement()
	likeliest, _ := sp.likeliest()
	if likeliest != nil {
		v.Pending = likeliest.Stake.LocalDelta
		v.PendingPush, v.Unshown = max(0, sp.pushedToUs(likeliest.Push)), sp.unshown(likeliest)
	}
	locking := likeliest != nil && likeliest.confirmed(sp.node)
	for k, is := range sp.Candidates {
		// A death shows from the block that takes it out of Pending, though its announcement may have to wait.
		id, dead := k.OutPoint.Hash, is.dead || !locking && k.conflicted(sp.node)
		v.Candidates = append(v.Candidates, op.Candidate{
			Funding: k.OutPoint, Capacity: k.Capacity, LocalDelta: k.Stake.LocalDelta, RemoteDelta: k.Stake.RemoteDelta,
			Settlement: roll, Signed: is.signed, Dead: dead, LockSent: locks.Sent == id, LockReceived: locks.Got == id,
			Abandoned:     (is.forsaken || sp.recalled(k)) && k.fate(sp.node).ConfirmedAt == 0 && format.Has(format.AbandonedCandidates),
			Confirmations: chain.Depth(sp.node.Txs.Fate(id).ConfirmedAt, sp.node.Height),
		})
	}
}

// PendingDelta is what the likeliest candidate adds to our balance, if the wallet already counts its other side.
func (sp *Splicer) PendingDelta() ln.Sat {
	switch k, is := sp.likeliest(); {
	case !is.signed:
		return 0
	case sp.walletShows(k):
		return k.Stake.LocalDelta
	default: // A push has no other side there.
		return sp.pushedToUs(k.Push)
	}
}
