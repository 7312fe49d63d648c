package sim

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// A hub guards plain HTLCs in two ways. It admits a stranger's only while its wallet could pay for their closes, and it
// closes early for large ones. These rules follow docs/internals/exposure.md and docs/internals/closing.md, and share no code with the node.

const (
	earlyClaimAhead        = 72
	largeClaims     ln.Sat = 100_000
	// earlyClaimGrace is twice the blocks that the hub gives a payer to sign.
	earlyClaimGrace = 12
	// gapGrace is the most that a gap adds: a quarter of the blocks until the expiry, of which it may see 96.
	gapGrace = earlyClaimAhead / 3
)

// mayCloseEarly reports whether the hub's end may have large plain HTLCs to claim, within those blocks of their expiry.
func (e *end) mayCloseEarly() bool {
	near := func(u update) bool { return u.expiry-e.chain.Tip().Height <= earlyClaimAhead+spliceLead }
	return e.node == e.hub && !e.windowed() && slices.ContainsFunc(e.inFlight()[1-e.side], near) && sumOfSats(e.rise().unsigned) > largeClaims
}

func (e *end) noteFulfilled(hash ln.Hash) {
	if e.fulfilled == nil {
		e.fulfilled = map[ln.Hash]bool{}
	}
	e.fulfilled[hash] = true
}

// checkEarlyClaims follows each block. A fault may have left the hub unsure of its state, so it judges only forwards from after the last.
func (w *world) checkEarlyClaims() {
	if !w.hub.sound() {
		return
	}
	for _, e := range w.endsOf(w.hub) {
		var sum ln.Sat
		if !e.windowed() && e.inUse() && !w.hub.hindered.idle[w.chain.Tip().Height-1] {
			sum = e.paidOutOnly()
		}
		if e.unclaimedFor++; sum <= largeClaims {
			e.unclaimedFor = 0
		} else {
			w.count("blocks with large plain HTLCs to claim early")
		}
		allowed := earlyClaimGrace
		if int(w.chain.Tip().Height-w.reorgedTo) < e.unclaimedFor+gapGrace { // A reorg's blocks come together, as after a gap.
			allowed += gapGrace
		}
		if e.unclaimedFor > allowed {
			e.fail("%v has not closed for %d sat of plain HTLCs that expire within %d blocks", e, sum, earlyClaimAhead)
		}
	}
}

// latestOpen lists the HTLCs of the last commitment that an end has stored, by the side that offered them.
func (e *end) latestOpen() [2][]update { return e.contents[e.latest].sheet(e.first.balances, 0).open }

// paidOutOnly adds up the incoming HTLCs near their expiry that the hub has paid to their payees, and that are worth claiming.
func (e *end) paidOutOnly() (sum ln.Sat) {
	for _, u := range e.latestOpen()[1-e.side] {
		p := e.byHash[u.hash]
		if p == nil || p.from != e.other() || p.to == e || p.launched < e.hub.hindered.stirred || !p.to.inUse() || !p.to.fulfilled[u.hash] {
			continue
		}
		out := p.to.other() // Once it has stored the removal, the hub has the preimage.
		pending := slices.ContainsFunc(out.latestOpen()[out.side], func(k update) bool { return k.hash == u.hash })
		if !pending && u.expiry-e.chain.Tip().Height <= earlyClaimAhead && u.amount.Sat() > 4*e.chain.FeeRate().Fee(claimWeight) {
			sum += u.amount.Sat()
		}
	}
	return sum
}

// cover compares what closes would cost with the hub's wallet, once that has been left with only its reserve.
type cover struct {
	judged bool
	// needed and held are the most that each has been since then.
	needed, held ln.Sat
}

// noteCloseFees runs whenever the hub signs. Its weights are rounded down from BOLT 3's.
func (w *world) noteCloseFees() {
	const plannedRate, closeWeight, weightPerHTLC ln.Weight = 25, 2000, 800 // the rate in sat for each weight unit
	if !w.cover.judged || !w.hub.sound() {
		return
	}
	amounts := map[*channel][]ln.Sat{}
	for _, e := range w.endsOf(w.hub) {
		for _, u := range e.openForwards() {
			for _, leg := range []*end{e, w.byHash[u.hash].from} {
				if !leg.windowed() && leg.inUse() && u.amount.Sat() > uneconomic {
					amounts[leg.channel] = append(amounts[leg.channel], u.amount.Sat())
				}
			}
		}
	}
	var fees ln.Sat
	for _, htlcs := range amounts {
		fees += min(sumOfSats(htlcs), ln.Sat(plannedRate*(closeWeight+weightPerHTLC*ln.Weight(len(htlcs)))))
	}
	w.cover.needed = max(w.cover.needed, fees)
}

// checkCover follows each block.
func (w *world) checkCover() {
	c, needed := &w.cover, w.cover.needed
	if needed <= c.held {
		return
	}
	w.hub.call(group.Control, &op.GetWallet{}, func(answer any) {
		v, ok := answer.(*op.Wallet)
		if !ok || !w.hub.sound() {
			return
		}
		w.count("close fees compared with a scarce wallet")
		c.held = max(c.held, w.hub.anchorReserve, v.Spendable+v.Pending+v.Reserved+v.AnchorReserve)
		if needed > c.held {
			w.fail("the hub has admitted strangers' plain HTLCs whose closes would cost %d sat, with a wallet of %d", needed, c.held)
		}
	})
}
