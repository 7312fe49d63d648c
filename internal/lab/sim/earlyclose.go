package sim

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// rise is what decides whether a rise in fees may close a channel before any deadline. Its rules follow "After a rise in fees"
// in docs/internals/exposure.md, and share no code with the node. They leave out the peer's revoked commitments and padded witnesses.
type rise struct {
	market, commitmentRate ln.FeeRate
	// unreserved is for a phone that keeps no reserve. It counts on its prepaid fees even if it has a UTXO, since that cannot save small payments.
	unreserved bool
	// inFlight has the HTLCs of both sides, and unsigned those to us that have been settled, and on their way for 6 blocks.
	inFlight, unsigned []ln.Sat
	// uncounted is the sum of those in flight that a close would not save: a phone's own payments.
	uncounted ln.Sat
	// spliceLacks is the most that an unconfirmed standard splice is short of the market.
	spliceLacks ln.Sat
}

// These weights are rounded up from BOLT 3's.
const (
	batchedClaimWeight ln.Weight = 750
	bumpedCloseWeight  ln.Weight = 1900
	htlcOutputWeight   ln.Weight = 172
)

// unsignedCannotWait has the grounds that need a payer which has not signed.
func (r rise) unsignedCannotWait() bool {
	slipping := where(r.unsigned, func(amount ln.Sat) bool { return 2*r.market.Fee(batchedClaimWeight) > amount })
	nearlyOutrun := r.unreserved && r.market <= r.commitmentRate && 4*r.market >= 3*r.commitmentRate
	return sumOfSats(slipping) > 100_000 || sumOfSats(r.unsigned) > 100_000 && (nearlyOutrun || r.closeTooExpensive())
}

// closeTooExpensive has the grounds that hold for any payments.
func (r rise) closeTooExpensive() bool {
	return r.atStake() > 200_000 && r.commitmentCost() > 200_000 || r.atStake() > 100_000 && r.spliceLacks > 50_000
}

// waitedEnough reports whether those grounds call for a close, once they have held at so many blocks.
func (r rise) waitedEnough(blocks int) bool {
	urgent := 3*(r.commitmentCost()+r.spliceLacks) >= 2*r.atStake()
	return r.closeTooExpensive() && (blocks >= 6 || blocks >= 1 && urgent)
}

func (r rise) atStake() ln.Sat { return sumOfSats(r.inFlight) - r.uncounted }

func (r rise) commitmentCost() ln.Sat {
	return max(0, r.market-r.commitmentRate).Fee(ln.Weight(len(r.inFlight))*htlcOutputWeight) + r.market.Fee(bumpedCloseWeight)
}

// noteRises follows each block.
func (w *world) noteRises() {
	for _, c := range w.channels {
		for _, e := range c.ends {
			if e.stored != nil && !e.forcing && e.stored.Channel.HTLCs > 0 && e.rise().closeTooExpensive() {
				e.expensiveFor++
			} else {
				e.expensiveFor = 0
			}
		}
	}
}

func sumOfSats(amounts []ln.Sat) (sum ln.Sat) {
	for _, amount := range amounts {
		sum += amount
	}
	return sum
}

func (e *end) rise() rise { return e.riseWith(e.inFlight()) }

// countsOnPrepaid needs two spliced ends, since only those prepay.
func (e *end) countsOnPrepaid() bool {
	return e.node.coinless || e.node != e.hub && e.node.anchorReserve == 0 && !e.node.standard && !e.other().node.standard
}

// riseWith takes the HTLCs by the side that offered them.
func (e *end) riseWith(open [2][]update) rise {
	const grace = 6
	r := rise{market: e.chain.FeeRate(), commitmentRate: e.stored.Channel.CommitFeeRate, unreserved: e.countsOnPrepaid()}
	for side, offered := range open {
		var counted []uint64 // several commitments can have one HTLC
		for _, u := range offered {
			if slices.Contains(counted, u.id) {
				continue
			}
			counted, r.inFlight = append(counted, u.id), append(r.inFlight, u.amount.Sat())
			if side == e.side && e.node != e.hub {
				r.uncounted += u.amount.Sat()
			}
			p := e.byHash[u.hash]
			if side == e.side || p == nil || len(p.orders) == 0 || p.orders[0].height+grace > e.chain.Tip().Height {
				continue
			}
			if p.intent == accept || p.intent == keysend || p.released > 0 {
				r.unsigned = append(r.unsigned, u.amount.Sat())
			}
		}
	}
	for _, k := range e.stored.Channel.Candidates {
		if splice, known := e.chain.Lookup(k.Funding.Hash); known && splice.Height == 0 && k.Settlement == 0 && !k.Dead {
			weight := ln.Weight(3*splice.Tx.SerializeSizeStripped() + splice.Tx.SerializeSize())
			r.spliceLacks = max(r.spliceLacks, r.market.Fee(weight)-splice.Fee)
		}
	}
	return r
}

// riseIsWorthTheRisk reports whether a rise lets a node publish a commitment that its peer has not confirmed since a restart.
func (e *end) riseIsWorthTheRisk(open [2][]update) bool {
	r := e.riseWith(open)
	return r.unsignedCannotWait() && (e.node.anchorReserve > 0 || !e.windowed() && 8*sumOfSats(r.unsigned) >= e.stored.Channel.Local.Sat())
}
