package onchain

import (
	"cmp"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
)

// claimID names a series of transactions, each replacing the last.
type claimID struct {
	_      struct{} `cbor:",toarray"`
	Output wire.OutPoint
	Lease  lease
}

// bid is the last offer made for a claim.
type bid struct {
	// Rate is what we aimed for, parent included, and Height is when it last rose.
	Rate   ln.FeeRate `cbor:"1,keyasint"`
	Height int32      `cbor:"2,keyasint"`
	// These describe the transaction. Fee is 0 if there was none.
	Fee    ln.Sat    `cbor:"3,keyasint"`
	Weight ln.Weight `cbor:"4,keyasint"`
	Claims int       `cbor:"5,keyasint"`

	// doubtedAt is the View's at that rise. It is not stored.
	doubtedAt time.Time
}

func (b bid) paid() feebump.Bid { return feebump.Bid{Fee: b.Fee, Weight: b.Weight} }

func (t *pass) worth(amount ln.Sat, weight ln.Weight) bool {
	return t.FeeRate.Fee(weight) <= feebump.ClaimBudget(amount)
}

// quote describes a transaction whose fee is to be chosen.
type quote struct {
	id     claimID
	weight ln.Weight // without wallet coins
	claims int
	// value is all that it recovers, and floor the least fee that replaces the rivals of its coins.
	value, floor ln.Sat
	// limit is the budget of all that it recovers. due is how much of that the deadlines call for.
	limit, due ln.Sat
	// wanted is what would be due besides, for HTLCs that a delay cannot lose.
	wanted ln.Sat
	// pressing says that one of the deadlines is near, on either side.
	pressing bool
	// racing says that a rising market may soon outrun it, however far the deadline.
	racing bool
	// deadline is the earliest.
	deadline int32
	// prepaid is what the same claims would pay with no coin.
	prepaid ln.Sat
	// fallback is their prepaid transactions together, as signed.
	fallback feebump.Bid
	// least, if set, is the weight to which a batch may shrink for lack of coins.
	least ln.Weight
	// change is what a CPFP child should leave of its coins, for a claim.
	change ln.Sat
	// cushion is the most that it pays to start at twice the market's rate.
	cushion ln.Sat
	// credit is the most that it pays on one server's word.
	credit ln.Sat
	// follows is the weight of the claims that will need what a CPFP child leaves of its coins.
	follows ln.Weight
	// followsPrepaid is the lowest rate that they pay with no coin.
	followsPrepaid ln.FeeRate
	// ceiling, if set, is the highest rate that it bids. lastRun says that the next run may be too late for it.
	ceiling ln.FeeRate
	lastRun bool

	// An anchor's transaction also pays for the commitment, and for what an unconfirmed funding lacks.
	parentWeight       ln.Weight
	parentFee, arrears ln.Sat
}

// add counts an amount at stake.
func (q *quote) add(amount ln.Sat, deadline, height int32) {
	q.deadline = min(cmp.Or(q.deadline, claim.NoDeadline), deadline)
	q.value += amount
	q.limit += feebump.ClaimBudget(amount)
	q.due += feebump.Due(amount, deadline, height)
	q.pressing = q.pressing || deadline <= height+pressingAhead && deadline >= height-pressingAfter
}

// A claim is pressing from pressingAhead blocks before its deadline. Until pressingAfter blocks past it, the
// incoming HTLC of a forward may still be saved.
const (
	pressingAhead = 36
	pressingAfter = 144
)

// cushionShare is the part of an output that a phone spends to get ahead of the market: a twentieth.
const cushionShare = 20

// cushion is for a spend that the peer can take from us at its deadline. A bid in the last blocks may be the last, and a phone's
// first bid may be its only one. Those must outlast a low estimate or a small rise.
func (t *pass) cushion(s spend) ln.Sat {
	switch {
	case t.lastChance(s):
		return feebump.ClaimBudget(s.Amount)
	case !t.MaySleep || s.Deadline == claim.NoDeadline || t.timesOut(s.output):
		return 0
	case s.Presigned: // its coin must cover the prepaid fee anyway, and a larger need could be refused
		return min(s.Amount/cushionShare, s.Terms.Fee)
	}
	return s.Amount / cushionShare
}

// hasten brings forward what is due for a spend that the peer can take at its deadline, unless the node is sure to be running then.
func (t *pass) hasten(q *quote, s spend) {
	if (t.MaySleep || !t.Stays) && s.Deadline != claim.NoDeadline && !t.timesOut(s.output) {
		q.due += feebump.SleepersDue(s.Amount, s.At, s.Deadline, t.Height) - feebump.Due(s.Amount, s.Deadline, t.Height)
	}
}

// lastChance reports whether a spend has too few blocks left to raise its bid step by step.
func (t *pass) lastChance(s spend) bool {
	if !t.timesOut(s.output) {
		return t.lostAfter(s)-t.Height <= lastBlocks
	}
	if s.HTLC == noHTLC {
		return false
	}
	h := &t.snap.HTLCs[s.HTLC]
	left := h.upstreamExpiry() - t.Height
	return h.lostByDelay() && left > 0 && left <= lastBlocks+chain.FinalDepth
}

// marketFee is what a transaction of that weight must pay to be mined, with its ancestors.
func (t *pass) marketFee(q quote, weight ln.Weight) ln.Sat {
	return q.tx(weight).Needs(t.FeeRate)
}

// affordable reports whether a transaction's limit pays the market, once it has a coin.
func (t *pass) affordable(q quote) bool { return t.marketFee(q, q.weightWith(1)) <= q.limit }

// patientFee is the limit for spending an output when there is no deadline. It notes whether the market is over that.
func (t *pass) patientFee(at wire.OutPoint, amount ln.Sat, weight ln.Weight, market ln.FeeRate) ln.Sat {
	first := feebump.PatientFee(amount, weight, 0)
	if market.Fee(weight) > first {
		return feebump.PatientFee(amount, weight, t.seeDear(at))
	}
	if !t.Caveats.Unquoted && !t.Caveats.OldTip {
		delete(t.state.Waiting, at)
		delete(t.state.DearSince, at)
		delete(t.state.DearAt, at)
	}
	return first
}

// seeDear returns for how long the node has watched a dear market.
func (t *pass) seeDear(at wire.OutPoint) (blocks int32) {
	t.wait(at)
	if t.state.DearSince == nil {
		t.state.DearSince = map[wire.OutPoint]int32{}
	}
	if t.state.DearAt == nil {
		t.state.DearAt = map[wire.OutPoint]int32{}
	}
	dear := feebump.Dear{Since: cmp.Or(t.state.DearSince[at], t.waitingSince(at)), Seen: t.state.DearAt[at]}.See(t.Height)
	t.state.DearSince[at], t.state.DearAt[at] = dear.Since, dear.Seen
	return t.Height - dear.Since
}

func (t *pass) wait(at wire.OutPoint) {
	if t.state.Waiting == nil {
		t.state.Waiting = map[wire.OutPoint]int32{}
	}
	t.state.Waiting[at] = t.waitingSince(at)
}

// waitingSince counts from our own first sight of a dear market: what that did while we were away is unknown.
func (t *pass) waitingSince(at wire.OutPoint) int32 { return cmp.Or(t.state.Waiting[at], t.Height) }

// doubtEstimateAfter is how many blocks may pass over a bid that has a deadline, however far, before it rises by a quarter.
// Our estimate may be low. It stops at twice that, or at the greater of a twentieth of what it recovers and its prepaid fee.
const doubtEstimateAfter = 2

// raise returns the last bid with its rate brought up to date. A claim starts at the market's rate, or
// with its cushion. After each block that passes it over, the rate may double toward what is due.
func (t *pass) raise(q quote, weight ln.Weight) bid {
	b := t.state.Bids[q.id]
	tx := q.tx(weight)
	rate := max(b.Rate, t.FeeRate, tx.Parent.Rate(), min(2*t.FeeRate, tx.Reaches(q.cushion)))
	due := tx.Reaches(q.due)
	// A block that has voided a timeout says nothing about its fee, so the payee cannot raise it that way, until the last blocks.
	voided := q.id.Lease.whole().Use == forTimeouts && b.Fee == 0 && q.cushion == 0
	if voided {
		due = 0
	}
	if t.missed(b, 1) {
		rate = max(rate, feebump.ClaimRate(b.Rate, t.FeeRate, due, q.racing))
	}
	if t.missed(b, doubtEstimateAfter) && q.hasDeadline() {
		rate = max(rate, min(5*b.Rate/4, 2*t.FeeRate, tx.Reaches(max(2*q.limit/cushionShare, q.prepaid))))
	}
	if rate = max(rate, t.onCredit(q, tx, t.missed(b, 1))); q.ceiling > 0 {
		rate = max(min(rate, q.ceiling), b.Rate, tx.Parent.Rate())
	}
	if rate > b.Rate || voided {
		b.Rate, b.Height, b.doubtedAt = rate, max(t.Height, t.Announced), t.doubtedAt()
	}
	return b
}

// missed reports whether that many blocks have passed over a bid.
func (t *pass) missed(b bid, blocks int32) bool {
	stood := b.doubtedAt.IsZero() || t.Now.Sub(b.doubtedAt).Abs() >= blockGap
	return b.Rate > 0 && stood && t.Height >= b.Height+blocks
}

func (q *quote) hasDeadline() bool { return cmp.Or(q.deadline, claim.NoDeadline) != claim.NoDeadline }

func (q *quote) parent() feebump.Bid { return feebump.Bid{Fee: q.parentFee, Weight: q.parentWeight} }

func (q *quote) tx(weight ln.Weight) feebump.Tx {
	return feebump.Tx{Weight: weight, Parent: q.parent(), Arrears: q.arrears}
}

// replaced is what a transaction must outbid. Of the prepaid claims of a lease, a batch conflicts only with those of its own HTLCs.
func (t *pass) replaced(q quote) feebump.Bid {
	last := t.state.Bids[q.id]
	if last.Claims == 0 && q.fallback.Fee > 0 && q.fallback.Fee < last.Fee {
		return q.fallback
	}
	return last.paid()
}

// nextBid prices the transaction at the given weight, paying at most available. Its Fee is 0 if
// that is too little to relay.
func (t *pass) nextBid(q quote, weight ln.Weight, available ln.Sat) bid {
	b, tx, most := t.raise(q, weight), q.tx(weight), min(q.limit, available)
	tx.Replaces = t.replaced(q)
	fee, raised := tx.Next(max(tx.Needs(b.Rate), q.floor), most)
	if !raised && b.Fee > 0 && weight == b.Weight {
		fee, _ = q.tx(weight).Next(b.Fee, most) // the same transaction again
	}
	if t.doubted() > 0 && q.claims > 0 { // A batch may be short of its rate, and what blocks show depends on when its fee changed.
		if fee == b.Fee && weight == b.Weight {
			return t.state.Bids[q.id]
		}
		b.Height, b.doubtedAt = t.Height, t.doubtedAt()
	}
	b.Fee, b.Weight, b.Claims = fee, weight, q.claims
	return b
}
