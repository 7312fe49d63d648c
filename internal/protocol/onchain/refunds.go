package onchain

import (
	"bytes"
	"maps"
	"math/bits"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/money/sweep"
)

// An HTLC with a delayed refund has no second stage that we could punish instead. So its penalty has a deadline, and an
// offer of the peer's whose terms we lack can have either of two scripts. See journal/delayed-refunds.md.

// peersKinds returns each form that an offer of the peer's could have in the peer's commitment.
func (c *Monitor) peersKinds(h bolt3.HTLC) []bolt3.HTLC {
	h.Offered = true
	return h.OfferedKinds(c.snap.Them.RefundDelay())
}

// unreadKinds returns the forms that an HTLC of the snapshot could have in a later commitment of the peer's. A retry
// takes the place of the attempt that the snapshot has, and need not have the same refund.
func (c *Monitor) unreadKinds(h *HTLC) []bolt3.HTLC {
	if h.Offered {
		return []bolt3.HTLC{h.terms(false)}
	}
	return c.peersKinds(h.terms(false))
}

// receivedScript returns the witness script of an unread output that is an offer of the peer's with that hash, or else nil.
func (c *Monitor) receivedScript(u *unreadOutput, hash ln.Hash) []byte {
	return offerScript(&c.state.Close.Keys, c.snap.Them.RefundDelay(), hash, u.Script)
}

// offerScript returns the witness script for an output script, if that is of an HTLC which the commitment's owner has offered.
func offerScript(keys *bolt3.Keys, refundDelay uint16, hash ln.Hash, output []byte) []byte {
	for _, terms := range (bolt3.HTLC{Offered: true, Hash: hash}).OfferedKinds(refundDelay) {
		if script := keys.HTLCScript(terms); bytes.Equal(output, bolt3.ScriptOutput(script)) {
			return script
		}
	}
	return nil
}

// cheatRefunds reports whether an output is one that the owner of a revoked commitment keeps, unless we punish it in time.
func (c *Monitor) cheatRefunds(o *output) bool {
	return c.state.Close.Kind == Revoked && o.Role == roleHTLC && o.Terms.Delayed()
}

const (
	// lastResortBlocks is how long before the cheat's refund a penalty may spend all of its output. At half, a cheat
	// would gain by every output that is worth its own refund and not twice our penalty.
	lastResortBlocks = 144
	// allInAhead is how long before its deadline such a penalty has reached all of its outputs, if blocks keep passing it over.
	allInAhead = 12
	// sharedPenalties fit in a transaction that replaces each one's own, since BIP 125 lets it evict 100.
	sharedPenalties = 50
)

// awaitsCalm reports whether such a penalty still keeps to the budget of one with no deadline. The cheat chooses the market.
func (t *pass) awaitsCalm(o *output) bool {
	return t.cheatRefunds(o) && t.Height < o.At+penaltyPatience
}

// atLastResort reports whether such a penalty may spend all of its output, and shares its transaction.
func (t *pass) atLastResort(o *output) bool {
	return t.cheatRefunds(o) && t.Height >= o.At+int32(o.Terms.RefundDelay)-1-lastResortBlocks
}

// amountBand rounds an amount down by at most an eighth. A group pays the feerate of its average input, so with mixed
// amounts a cheat could add tiny HTLCs to hold back the penalty on larger ones.
func amountBand(amount ln.Sat) ln.Sat {
	const significantBits = 4
	shift := max(0, bits.Len64(uint64(amount))-significantBits)
	return amount >> shift << shift
}

// punishTogether offers the penalties of the last resort, which share transactions to save weight. The groups do not go by
// the market, and spent outputs keep their places, since transactions that traded outputs would have to outbid each other.
func (t *pass) punishTogether() {
	bands := map[ln.Sat][]spend{}
	for i := range t.state.Outputs {
		if o := &t.state.Outputs[i]; t.atLastResort(o) {
			band := amountBand(o.Amount)
			bands[band] = append(bands[band], spend{o, t.path(o)})
		}
	}
	for _, band := range slices.Sorted(maps.Keys(bands)) {
		for group := range slices.Chunk(bands[band], sharedPenalties) {
			id := claimID{Output: wire.OutPoint{Hash: t.state.Close.TxID, Index: ^group[0].OutPoint.Index}}
			if group = slices.DeleteFunc(group, func(s spend) bool { return s.SpentAt != 0 }); len(group) > 0 && t.firstOffer(id) {
				t.punishGroup(id, group)
			}
		}
	}
}

func (t *pass) punishGroup(id claimID, group []spend) {
	q := quote{id: id, claims: len(group), weight: bolt3.TxBaseWeight + bolt3.OutputWeight(t.snap.Sweep)}
	var claims []claim.Claim
	var alone feebump.Bid
	for _, s := range group {
		s.Deadline -= allInAhead
		t.addSpend(&q, s)
		t.hasten(&q, s)
		t.watchPenalty(s, id)
		q.weight, claims = q.weight+s.Weight(), append(claims, s.claim())
		alone.Fee += t.state.Bids[claimID{Output: s.OutPoint}].Fee
	}
	// A missed block may mean that the mempool has single penalties of a replica's or a lost state's. Those are heavier,
	// so they pay more than the group at the same rate, up to their budgets.
	unrecorded := min(2*t.marketFee(q, q.weight), feebump.Bid{Fee: q.limit}.Outbid(q.weight))
	q.limit, q.due, q.floor = q.value, max(2*q.due, unrecorded), alone.Outbid(q.weight)
	if t.Height >= q.deadline { // No block can be spared to find that out.
		q.floor = max(q.floor, unrecorded)
	}
	if last := t.state.Bids[id]; last.Claims != q.claims { // The cheat's refund of one has voided our transaction.
		t.state.Bids[id] = bid{Rate: last.Rate, Height: last.Height}
	}
	if next := t.nextBid(q, q.weight, q.value); next.Fee > 0 {
		t.state.Bids[id] = next
		t.broadcast(sweep.Together(t.cfg.Curve, claims, t.snap.Sweep, next.Fee))
	}
}

// unexplainedByHistory adds up the outputs of a revoked commitment that the search has left, and that the cheat has yet to spend.
func (c *Monitor) unexplainedByHistory() (sum ln.Sat) {
	if closed := &c.state.Close; closed.Kind != Revoked || closed.Search != nil {
		return 0
	}
	for i := range c.state.Outputs {
		if o := &c.state.Outputs[i]; o.Role == roleOther && o.SpentAt == 0 {
			sum += o.Amount
		}
	}
	return sum
}
