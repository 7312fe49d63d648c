package judge

import (
	"cmp"
	"fmt"
	"slices"

	"harborlane.example/spliced/check/record"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const open = pb.ChannelStatus_CHANNEL_STATUS_OPEN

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
		for _, check := range []func(end, view) bool{j.addsUp, j.countsOnlyWhatIsFinal, j.closesOnlyIfAsked} {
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

func (j *judge) countsOnlyWhatIsFinal(at end, v view) bool {
	if !live(v.Channel) {
		return true
	}
	wrong := ""
	if j.depth(txid(v.FundingOutpoint), v.call) < finalDepth {
		wrong = "counts a funding that is not 3 deep"
	}
	shown := v.PendingSat == 0
	for _, c := range v.Candidates {
		depth := j.depth(txid(c.FundingOutpoint), v.call)
		if c.Confirmations > depth || (c.LockSent || c.LockReceived) && depth < finalDepth {
			wrong = fmt.Sprintf("is ahead of the chain, where %s is %d deep", c.FundingOutpoint, depth)
		}
		if c.Signed && !c.Dead {
			shown = false
		}
	}
	if !shown && !slices.ContainsFunc(v.Candidates, func(c *pb.Candidate) bool { return c.LocalChangeSat == v.PendingSat }) {
		wrong = "does not show a candidate's change as pending"
	}
	if v.SpendableMsat > v.LocalMsat {
		wrong = "can spend more than it has"
	}
	if wrong != "" {
		j.breach(Pending, "%v %s in %v: %v", at, wrong, v.call, v.Channel)
	}
	return wrong == ""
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

// mayBeDead reports whether a conflict with a candidate can have been final by the end of a call.
// That takes the end of its settlement, or another spend of the funding or the coins of one of its members.
func (j *judge) mayBeDead(c *pb.Candidate, signed, by *record.Call) bool {
	s := j.settlements[c.SettlementId]
	if c.SettlementId == 0 || j.chain.txs[txid(c.FundingOutpoint)] != nil {
		return false
	}
	for funding := range j.replaces[txid(c.FundingOutpoint)] {
		if rival := j.chain.spender[funding]; rival != nil && j.depth(rival.ID, by) >= finalDepth {
			return true
		}
	}
	if j.coinsRespent(txid(c.FundingOutpoint), signed, by) {
		return true
	}
	return s.GetConfirmedTxid() == "" && (s.GetStatus() == pb.SettlementStatus_SETTLEMENT_STATUS_ABANDONED || j.Recovery == 0) ||
		j.depth(s.GetConfirmedTxid(), by) >= finalDepth
}

// coinsRespent reports whether a phone showed a splice-in in a candidate, cancelled it, and then spent,
// in a transaction that is now final, a coin that can have paid for it: one that was large enough, and
// spendable when the candidate was seen signed. Wallets are not read under load, so the coin itself is not known.
func (j *judge) coinsRespent(id string, signed, by *record.Call) bool {
	in, freed := map[string]*pb.Splice{}, map[string]bool{} // by phone
	earlier := map[string]bool{}                            // spends from before the cancel, whose answers may be repeated
	for _, c := range j.Calls {
		if c.Start > by.End {
			break
		}
		for _, s := range splicesIn(c) {
			if c.Node != record.Hub && s.Txid == id && s.AmountSat > 0 {
				in[c.Node] = s
			}
			if was := in[c.Node]; was != nil && s.IdempotencyKey == was.IdempotencyKey && s.Status == pb.SpliceStatus_SPLICE_STATUS_CANCELLED {
				freed[c.Node] = true
			}
		}
		spend, ok := c.Response.(interface{ GetTxid() string }) // a withdrawal or an open
		if !ok {
			continue
		}
		s, tx := in[c.Node], spend.GetTxid()
		if !freed[c.Node] {
			earlier[tx] = true
		}
		if freed[c.Node] && !earlier[tx] && j.depth(tx, by) >= finalDepth && slices.ContainsFunc(j.chain.txs[tx].Inputs, func(coin string) bool {
			return j.depth(txid(coin), signed) >= finalDepth && j.chain.outputs[coin].Sat >= s.AmountSat+s.FeeSat
		}) {
			return true
		}
	}
	return false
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
