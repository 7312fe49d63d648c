package sim

import (
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// From BOLT 2, in blocks before an HTLC expires: whoever has its preimage goes on chain at claimAhead,
// and a little earlier if a splice is open.
const (
	claimAhead = 18
	spliceLead = 3
)

// checkNeed judges a force-close that nobody asked for. An HTLC must be at its deadline, and the peer
// must have been out of reach. The closer's own absence is no cause, unless waiting would lose the HTLC.
func (e *end) checkNeed() {
	n, tip := e.node, e.chain.Tip().Height
	recent := func(at time.Duration) bool { return at > 0 && e.now-at < reconnectWithin }
	phone := e.endOf(e.hub).other().node
	due, pressing, late := false, false, false
	for _, u := range append(e.inFlight()[e.side], e.unsent()...) {
		due = due || u.expiry <= tip
		pressing = pressing || n == e.hub && u.expiry+int32(e.policy.ExpiryDelta)-2*claimAhead <= tip
		// The hub rests on the window of a forward that the chain has yet to decide, and lets its payer close.
		if p := e.byHash[u.hash]; p != nil && p.from == e && p.forwarded() && u.expiry <= tip {
			late = late || e.windowed() && (p.to.forcing || !p.to.sound())
		}
	}
	for _, u := range e.inFlight()[1-e.side] {
		if u.expiry-tip > claimAhead+spliceLead {
			continue
		}
		due, pressing = true, true
		// A preimage can come at the last moment, from a payee that has held it back or been held up.
		if p := e.byHash[u.hash]; p != nil {
			heldUp := p.to.forcing || !p.to.sound() || recent(max(p.to.node.hindered.own, p.to.node.hindered.link))
			late = late || recent(p.released) || p.to.node != n && heldUp
		}
	}
	switch {
	case !due && e.rise().unsignedCannotWait() && recent(max(e.other().node.hindered.own, phone.hindered.link)), !due && e.rise().waitedEnough(e.expensiveFor):
		e.count("closes ahead of a rise")
	case !due && e.mayCloseEarly() && recent(max(e.other().node.hindered.own, phone.hindered.link)):
		e.count("early closes for large plain HTLCs")
	case !due:
		e.fail("%v is force-closing, and nobody asked for that: %s", e, e.stored.Channel.CloseReason)
	case late || recent(max(e.other().node.hindered.own, phone.hindered.link)) || pressing && (recent(n.hindered.own) || n.missed(tip-2, tip) > 0):
		e.count("closes for a deadline")
	default:
		e.fail("%v is force-closing, and had only to wake its peer or wait for it: %s", e, e.stored.Channel.CloseReason)
	}
	e.closing, e.forcing = true, true
}

// inFlight lists the HTLCs in the commitments that can still be published, by the side that offered them.
func (c *channel) inFlight() (open [2][]update) {
	for _, e := range c.ends {
		for number := e.revoked - min(e.revoked, 1); number < uint64(len(e.contents)); number++ {
			for side, offered := range e.contents[number].sheet(c.first.balances, 0).open {
				open[side] = append(open[side], offered...)
			}
		}
	}
	return open
}

// unsent guesses at the HTLCs of a commitment that this end has signed and stored, and never got to send.
func (e *end) unsent() (offers []update) {
	if e.stored == nil || e.stored.Channel.RemoteNumber < uint64(len(e.other().contents)) {
		return nil
	}
	for _, p := range e.payments {
		expiry := p.height + int32(p.order.FinalDelta)
		if p.from == e {
			expiry += p.expiryDelta()
		}
		if p.tries > 0 && p.answer == nil && (p.from == e || p.to.other() == e) {
			offers = append(offers, update{hash: p.order.Hash, expiry: expiry})
		}
		// A payer that has lost its disk, or has closed over dust, may have answered its client, though the hub still holds its HTLC.
		if (p.from.node.amnesiac || p.from.forcing) && p.to.other() == e && p.from.channel != e.channel {
			for _, u := range where(p.from.inFlight()[p.from.side], func(u update) bool { return u.hash == p.order.Hash }) {
				offers = append(offers, update{hash: u.hash, expiry: u.expiry - p.expiryDelta()})
			}
		}
	}
	return offers
}

// quietFor is the longest that a hub may take a silent peer for awake.
const quietFor = 3 * time.Second

// checkOffer judges an HTLC as it leaves. One that was ordered before its connection began may be a
// repeat, which has to be sent whatever has happened since.
func (k *link) checkOffer(e *end, m *lnwire.UpdateAddHTLC) {
	p := k.byHash[m.Hash]
	if p == nil {
		return
	}
	// A leader that has been replaced may still send what it had for an earlier try.
	ordered := p.launched
	if k.replaced(e.shard()) {
		ordered = p.orderedFor(e, int32(m.Expiry))
	}
	if ordered < k.conn.since {
		return
	}
	if k.knownBlind(ordered) {
		k.fail("%v offers an HTLC for %v, and its chain server has been %s since %.3f s", k, p, k.server.ailment, k.server.since.Seconds())
	}
	if peer := k.other.node; peer.asleep() && max(peer.pocket.since, k.other.busy, k.upset)+quietFor < ordered {
		k.fail("%v offers an HTLC for %v, who has been suspended since %.3f s", k, p, peer.pocket.since.Seconds())
	}
}

// checkClaim judges a preimage as it leaves. A payee that is blind cannot know that the HTLC has time left.
func (k *link) checkClaim(m *lnwire.UpdateFulfillHTLC) {
	p := k.byHash[m.Preimage.Hash()]
	if p != nil && p.to.node == k.node && p.tries == 1 && p.ordered >= k.conn.since && k.knownBlind(p.ordered) {
		k.fail("%v takes %v, and its chain server has been %s since %.3f s", k, p, k.server.ailment, k.server.since.Seconds())
	}
}
