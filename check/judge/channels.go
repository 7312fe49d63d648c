package judge

import (
	"cmp"
	"fmt"
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const open = pb.ChannelStatus_CHANNEL_STATUS_OPEN

// newsLag is how many seconds into a calm one group of the hub may still lack another's news.
const newsLag = 10

// Unfinished reports whether a splice has yet to lock, fail or be cancelled.
func Unfinished(s *pb.Splice) bool { return s.Status < pb.SpliceStatus_SPLICE_STATUS_LOCKED }

// Changing reports whether a channel is being opened, spliced or closed.
func Changing(ch *pb.Channel) bool {
	return ch.Status != pb.ChannelStatus_CHANNEL_STATUS_CLOSED && (ch.Status != open || len(ch.Candidates) > 0)
}

// live reports whether a channel's commitments and candidates still count. A close has to wait for
// a splice to lock before it tells the peer (BOLT 2), so until then one end is closing and the other open.
func live(ch *pb.Channel) bool {
	return ch.GetStatus() == open || ch.GetStatus() == pb.ChannelStatus_CHANNEL_STATUS_CLOSING && len(ch.Candidates) > 0
}

func (j *judge) checkChannels() {
	for at, views := range sorted(j.views) {
		// One breach of each kind is enough for an end: the same one would show in every later view.
		for _, check := range []func(end, view) bool{j.addsUp, j.countsOnlyWhatIsFinal, j.trustsOnlyWhatItOrdered, j.closesOnlyIfAsked} {
			for _, v := range views {
				if !check(at, v) {
					break
				}
			}
		}
		j.checkSignedKept(at, views)
		j.checkBothLocked(at, views)
		j.checkPauses(at, views)
	}
	early := map[string]bool{}
	for _, c := range j.Calls {
		for _, s := range splicesIn(c) {
			if s.Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED && j.depth(s.Txid, c) < finalDepth && !early[s.Txid] {
				early[s.Txid] = true
				j.breach(Pending, "%s is locked in %v at depth %d", s.IdempotencyKey, c, j.depth(s.Txid, c))
			}
		}
		for _, s := range settlementsIn(c) {
			if id := s.ConfirmedTxid; s.Status == pb.SettlementStatus_SETTLEMENT_STATUS_LOCKED && j.depth(id, c) < finalDepth && !early[id] {
				early[id] = true
				j.breach(Pending, "settlement %d is locked in %v at depth %d", s.SettlementId, c, j.depth(id, c))
			}
		}
	}
}

func (j *judge) addsUp(at end, v view) bool {
	onChain := j.chain.outputs[v.FundingOutpoint].Sat
	if live(v.Channel) && (v.CapacitySat != onChain || v.LocalMsat+v.RemoteMsat+v.InFlightMsat != onChain*1000) {
		j.breach(Books, "%v does not add up to the %d sat on chain in %v: %v", at, onChain, v.call, v.Channel)
		return false
	}
	return true
}

// replacedWithout reports whether the hub's wallet may count, in a candidate's place, a transaction of its settlement
// that lacks the channel. That is the one in a block, or else the newest. A fault can keep news of the next from the channel until a calm.
func (j *judge) replacedWithout(at end, v view, c *pb.Candidate) bool {
	if at.node != record.Hub || c.Confirmations > 0 {
		return false
	}
	txs := j.settlements[c.SettlementId].GetTransactions()
	released := func(i int) float64 { return txs[i].ReleasedAt.AsTime().Sub(j.Began).Seconds() }
	for i, tx := range txs {
		has := func(v view) bool {
			return slices.ContainsFunc(v.Candidates, func(c *pb.Candidate) bool { return txid(c.FundingOutpoint) == tx.Txid })
		}
		if released(i) > v.call.End || slices.ContainsFunc(j.views[at], has) {
			continue
		}
		outdated := i+1 < len(txs) && slices.ContainsFunc(j.Calms, func(calm float64) bool { return released(i+1) < calm && calm+newsLag < v.call.Start })
		if !outdated || j.depth(tx.Txid, v.call) > 0 {
			return true
		}
	}
	return false
}

func (j *judge) countsOnlyWhatIsFinal(at end, v view) bool {
	if !live(v.Channel) {
		return true
	}
	wrong := ""
	if j.depth(txid(v.FundingOutpoint), v.call) < finalDepth && !v.Unconfirmed {
		wrong = "counts a funding that is not 3 deep, and does not say so"
	}
	shown := v.PendingSat == 0
	for _, c := range v.Candidates {
		depth := j.depth(txid(c.FundingOutpoint), v.call)
		if c.Confirmations > depth || (c.LockSent || c.LockReceived) && depth < finalDepth {
			wrong = fmt.Sprintf("is ahead of the chain, where %s is %d deep", c.FundingOutpoint, depth)
		}
		if c.Signed && !c.Dead {
			shown = shown && j.replacedWithout(at, v, c)
		}
	}
	if !shown && !slices.ContainsFunc(v.Candidates, func(c *pb.Candidate) bool { return c.LocalChangeSat == v.PendingSat }) {
		wrong = "does not show a candidate's change as pending"
	}
	if v.SpendableMsat > max(0, v.LocalMsat-1000*leaving(v.Channel)) {
		wrong = "can spend more than it has, less what a splice takes out"
	}
	if wrong != "" {
		j.breach(Pending, "%v %s in %v: %v", at, wrong, v.call, v.Channel)
	}
	return wrong == ""
}

// leaving returns the most sat that a queued request or a live candidate takes from this end's balance.
func leaving(ch *pb.Channel) int64 {
	most := max(0, -ch.QueuedSat)
	for _, c := range ch.Candidates {
		if !c.Dead {
			most = max(most, -c.LocalChangeSat)
		}
	}
	return most
}

func (j *judge) askedToClose(channel string, by float64) bool { return actedBy(j.closing[channel], by) }

func (j *judge) closesOnlyIfAsked(at end, v view) bool {
	if v.Status == pb.ChannelStatus_CHANNEL_STATUS_FORCE_CLOSING || v.Status > open && !j.askedToClose(at.channel, v.call.End) {
		j.breach(NoClose, "%v is %v in %v: %q", at, v.Status, v.call, v.CloseReason)
		return false
	}
	return true
}

func candidate(ch *pb.Channel, outpoint string) *pb.Candidate {
	if i := slices.IndexFunc(ch.Candidates, func(c *pb.Candidate) bool { return c.FundingOutpoint == outpoint }); i >= 0 {
		return ch.Candidates[i]
	}
	return nil
}

// checkSignedKept follows each signed candidate until a lock or its death removes it.
func (j *judge) checkSignedKept(at end, views []view) {
	followed := map[string]bool{}
	for i, first := range views {
		for _, c := range first.Candidates {
			if !c.Signed || followed[c.FundingOutpoint] {
				continue
			}
			followed[c.FundingOutpoint] = true
			j.Seen["signed candidates"]++
			for _, later := range views[i+1:] {
				if later.call.Start <= first.call.End {
					continue
				}
				if later.Status > pb.ChannelStatus_CHANNEL_STATUS_CLOSING || later.FundingOutpoint != first.FundingOutpoint {
					break
				}
				if !candidate(later.Channel, c.FundingOutpoint).GetSigned() && !j.mayBeDead(c, first.call, later.call) {
					j.breach(SignedKept, "%v had signed %s in %v, and has not in %v", at, c.FundingOutpoint, first.call, later.call)
					break
				}
			}
		}
	}
}

// checkBothLocked checks that once an end counts a splice, the other end has announced its lock.
func (j *judge) checkBothLocked(at end, views []view) {
	other := j.views[end{j.names[views[0].NodeId], at.channel}]
	counted := map[string]bool{views[0].FundingOutpoint: true}
	for _, v := range views {
		if v.Status != open || counted[v.FundingOutpoint] {
			continue
		}
		counted[v.FundingOutpoint] = true
		i, _ := slices.BinarySearchFunc(other, v.call.End, func(o view, t float64) int { return cmp.Compare(o.call.Start, t) })
		if i == len(other) || !live(other[i].Channel) {
			continue
		}
		o := other[i]
		if behind := j.chain.spender[o.FundingOutpoint]; behind != nil && behind.ID == txid(v.FundingOutpoint) &&
			!candidate(o.Channel, v.FundingOutpoint).GetLockSent() {
			j.breach(Pending, "%v counts %s in %v, but the other end has not announced it in %v", at, v.FundingOutpoint, v.call, o.call)
		}
	}
}

// checkPauses finds runs of paused views that are too close together for payments to have had their
// 700 ms in between. A machine that is frozen or down gives no views, and so ends a run.
func (j *judge) checkPauses(at end, views []view) {
	const gap = 0.7
	var first, last *record.Call
	for _, v := range views {
		if !v.Paused {
			first = nil
			continue
		}
		if first == nil || v.call.End-last.Start >= gap {
			first = v.call
		}
		last = v.call
		j.LongestPause = max(j.LongestPause, last.Start-first.End)
		if last.Start-first.End > pauseLimit {
			j.breach(Pause, "%v was paused in every view from %v to %v", at, first, last)
			return
		}
	}
}
