package sim

import (
	"slices"
	"strings"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/treasury"
)

// promisedBlocks is how long the manual promises a buyer its capacity.
const promisedBlocks = 1008

var (
	topUpRule   = treasury.TopUp{Below: 600_000, To: 1_500_000, MaxCapacity: 1_600_000}
	reclaimRule = treasury.Reclaim{IdleFor: 4 * time.Second, Keep: 40_000, Min: 20_000}
)

func (w *world) merchant() *node { return w.nodes[1] }

func (n *node) treasuryRules() treasury.Rules {
	if n != n.hub || !n.corner.treasury {
		return treasury.Rules{}
	}
	topUp := topUpRule
	topUp.Peer = n.merchant().ring.NodeID()
	return treasury.Rules{TopUps: []treasury.TopUp{topUp}, Reclaim: reclaimRule, FeeLimit: feeLimit}
}

// checkTreasury holds a request that the hub has just made by a rule against the channels as they are stored.
func (l *life) checkTreasury(r *op.Rebalance) {
	if !l.corner.treasury || r.Refusal != "" || l.anyUnsound() {
		return
	}
	ends := where(l.openEnds(), func(e *end) bool { return e.node == l.hub && e.other().node == l.nodeByID(r.Peer) })
	if isMerchant := l.nodeByID(r.Peer) == l.merchant(); isMerchant != (r.Amount > 0) {
		l.fail("the treasury moves %d sat for %v, whose rules do not allow that", r.Amount, l.nodeByID(r.Peer))
	}
	var local, capacity ln.Sat
	for _, e := range ends {
		v := &e.stored.Channel
		local, capacity = local+v.Capacity-v.Remote.Sat(), capacity+v.Capacity
		// The hub may have failed any of the merchant's own HTLCs, which is not stored until it is signed.
		open := e.contents[v.LocalNumber].sheet([2]ln.Msat{}, 0).open
		for _, u := range open[1-e.side] {
			local -= u.amount.Sat() + 1
		}
		// Nor is the balance that the merchant has gained by a fulfilment.
		for _, u := range open[e.side] {
			if slices.Contains(e.paidOffers, u.id) {
				local -= u.amount.Sat() + 1
			}
		}
		if r.Amount < 0 && e.alias == r.Channel {
			l.checkReclaim(e, -r.Amount)
		}
	}
	if rule := topUpRule; r.Amount > 0 && (local >= rule.Below || local+r.Amount > rule.To || capacity+r.Amount > rule.MaxCapacity) {
		l.fail("the treasury tops up %d sat, where the hub has %d of a capacity of %d", r.Amount, local, capacity)
	}
}

func (l *life) checkReclaim(e *end, amount ln.Sat) {
	v := &e.stored.Channel
	if left := v.Capacity - v.Remote.Sat() - amount - feeLimit - e.reserves[e.side]; left < reclaimRule.Keep {
		l.fail("the treasury reclaims %d sat from %v, which leaves room to receive %d", amount, e, left)
	}
	if idle := epoch.Add(l.now + l.skew).Sub(v.Activity.LastUsed.Time()); idle < reclaimRule.IdleFor && l.upset < l.now-time.Second {
		l.fail("the treasury reclaims from %v, which is in use", e)
	}
	for f := e.fundings[v.Funding.Hash]; f.parent != nil; f = f.parent {
		if sold := e.priceIn(f) > 0 || e.pushes[f.at.Hash].Amount > 0; sold && e.depth(f.at.Hash) < promisedBlocks {
			l.fail("the treasury reclaims from %v, whose capacity was bought %d blocks ago", e, e.depth(f.at.Hash))
		}
	}
}

func (l *life) countTreasury(s *op.Splice) {
	if words := strings.Fields(s.Key); s.Status == op.SpliceLocked && len(words) > 1 && words[0] == "treasury" {
		l.count(words[1] + "s locked")
	}
}
