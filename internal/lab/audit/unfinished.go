package audit

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
)

// A run that did not drain has failed, but the ends of its channels were read while money was moving, and
// at different moments. These checks tell money that is still on its way from money that is wrong.

// Balances is the verdict on the balances alone.
type Balances string

// The verdicts.
const (
	// Exact says that every balance is right to the millisatoshi.
	Exact Balances = "exact"
	// Unfinished says that those at rest are, and that the others are off by no more than was under way.
	Unfinished Balances = "unfinished"
	Wrong      Balances = "wrong"
)

// leeway is how far a balance may be under or over what the finished payments and splices make it.
type leeway struct{ under, over ln.Msat }

func (l *leeway) allow(change ln.Msat) {
	l.under, l.over = l.under+max(0, -change), l.over+max(0, change)
}

// holds also allows for what the end has in flight, which is in neither balance.
func (l leeway) holds(got, want, inFlight ln.Msat) bool {
	return want-l.under-inFlight <= got && got <= want+l.over+inFlight
}

// doubt notes a payment that had no outcome, and may have gone either way since.
func (a *auditor) doubt(from, to *channel, amount, fee ln.Msat) {
	from.peerLeeway.allow(-amount - fee)
	from.hubLeeway.allow(amount + fee)
	to.peerLeeway.allow(amount)
	to.hubLeeway.allow(-amount)
}

// wasOpen reports whether a splice had not ended when the drain did.
func (a *auditor) wasOpen(s *record.Splice) bool {
	return s.Asked != (record.Call{}) && finishedAt(s) > a.run.Drained
}

// isSplicing reports whether the channel's funding, and so its peer's wallet, may have been changing.
func (a *auditor) isSplicing(c *channel) bool {
	return a.run.Unfinished != "" && (len(c.peer.Candidates)+len(c.hub.Candidates) > 0 || c.peer.Funding != c.hub.Funding ||
		slices.ContainsFunc(c.splices, a.wasOpen))
}

// isMoving reports whether a run that did not drain left anything under way on the channel.
func (a *auditor) isMoving(c *channel) bool {
	busy := func(end *op.Channel) bool { return end.HTLCs > 0 || !end.Settled }
	return a.run.Unfinished != "" && (busy(c.peer) || busy(c.hub) || c.peerLeeway != leeway{}) || a.isSplicing(c)
}

// numbersAgree lets the end that was read later be ahead, in a run that did not drain. A fee update or a payment
// that fails may come between the readings, and leave both at rest with the same balances.
func (a *auditor) numbersAgree(c *channel) bool {
	hasAll := func(end, other *op.Channel) bool {
		return end.LocalNumber >= other.RemoteNumber && end.RemoteNumber >= other.LocalNumber
	}
	peerHasAll, hubHasAll := hasAll(c.peer, c.hub), hasAll(c.hub, c.peer)
	return peerHasAll && hubHasAll ||
		a.run.Unfinished != "" && (peerHasAll && c.peerRead.End >= c.hubRead.Start || hubHasAll && c.hubRead.End >= c.peerRead.Start)
}

// checkMoving holds each end of a channel to the balances, give or take what was under way.
func (a *auditor) checkMoving(c *channel, atPeer, atHub ln.Msat) {
	a.result.UnfinishedChannels++
	for _, end := range []*op.Channel{c.peer, c.hub} {
		isHub, room := end == c.hub, c.peerLeeway
		for _, s := range c.splices {
			// An end that is behind lacks a splice that the peer has locked, and one that is ahead has one more.
			if locked := s.Stored.Status == op.SpliceLocked; locked && s.Stored.TxID != end.Funding.Hash && a.isSplicing(c) {
				room.allow(-channelDelta(a.scheduled(s), s.Stored.Fee).Msat())
			} else if !locked && a.wasOpen(s) {
				room.allow(channelDelta(a.scheduled(s), s.Stored.FeeLimit).Msat())
			}
		}
		peers, hubs := end.Local, end.Remote
		if isHub {
			peers, hubs = hubs, peers
		}
		switch {
		case end.Status != op.ChannelOpen:
			a.fail("Channel %d is %s at the %s: %q", c.number, end.Status, endName(isHub), end.CloseReason)
		case !room.holds(peers, atPeer, end.InFlight) || !c.hubLeeway.holds(hubs, atHub, end.InFlight):
			a.fail("Channel %d gives the peer %d and the hub %d msat at the %s, further from %d and %d than all that was unfinished explains",
				c.number, peers, hubs, endName(isHub), atPeer, atHub)
		}
	}
}

// isSettling reports whether a run that did not drain left a settlement open, and the hub's wallet with it.
func (a *auditor) isSettling() bool {
	return a.run.Unfinished != "" && slices.ContainsFunc(a.run.Settlements, func(s record.Settlement) bool {
		return s.Status != op.SettlementLocked && s.Status != op.SettlementAbandoned
	})
}
