package risk

import (
	"math/rand/v2"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// GrantWait is how long payments wait for a Grant before they are refused.
const GrantWait = 2 * time.Second

// Verdict is a Lease's answer to a payment.
type Verdict uint8

// The verdicts. Of two for one payment, the greater decides.
const (
	// Fits says that the lease has room.
	Fits Verdict = iota
	// Wait says that the Pool will be asked for more. The payment should be judged again at Retry.
	Wait
	// Full says that the limit is reached, or that the Pool does not answer.
	Full
)

// Lease is one shard's part of the limit on strangers. None of it is stored: a new leader holds just what its
// channels have at stake, which is no more than the last leader held.
type Lease struct {
	limit ln.Msat
	// used is what is at stake, and held what may be.
	used, held ln.Msat
	// quota is the last Grant's.
	quota ln.Msat
	// roomy says that what is not used may be kept.
	roomy bool
	// owed says that the Pool waits for a Report, and recount that this must say so.
	owed, recount bool

	// wanted is the sum of the payments that have not fitted since the last request or Grant.
	wanted ln.Msat
	// request is the Report that awaits its Grant, since asked. Its Wants is zero if there is none.
	request Report
	asked   time.Time
	// stalled says that it has waited GrantWait. granted says that this Step has had one, and short that it was of too little.
	stalled, granted, short bool
	// news says that the waiting payments have yet to hear of either, or of a Grant.
	news bool
}

// NewLease returns the empty Lease of a new leader. borrowed says that an earlier leader has sent a Report, so that the
// Pool may count more than this one finds at stake. lostMail says that the shard may have lost a Recall.
func NewLease(limit ln.Sat, borrowed, lostMail bool) *Lease {
	return &Lease{limit: limit.Msat(), owed: borrowed || lostMail, recount: lostMail}
}

// Used is what the shard has at stake.
func (l *Lease) Used() ln.Msat { return l.used }

func (l *Lease) room() ln.Msat { return max(0, l.held-l.used) }

// roomFor is what a peer with a stake can add.
func (l *Lease) roomFor(stake ln.Msat) ln.Msat {
	if l.quota == 0 {
		return l.room()
	}
	return min(l.room(), max(0, l.quota-stake))
}

// judge asks the Pool again before it holds a peer to the quota, which may be out of date.
func (l *Lease) judge(stake, amount ln.Msat) Verdict {
	switch {
	case amount <= l.roomFor(stake):
		return Fits
	case l.short || l.granted && amount <= l.room():
		return Full
	}
	l.wanted = min(l.wanted+amount, l.limit)
	if l.stalled {
		return Full
	}
	return Wait
}

func (l *Lease) asking() bool { return l.request.Wants > 0 }

// Granted takes a Grant. One for an earlier Report is void, since the Pool goes by the latest.
func (l *Lease) Granted(g Grant) {
	if l.asking() && g.Ticket == l.request.Ticket {
		l.held, l.roomy, l.short = g.Lease, true, g.Lease < l.request.Wants
		l.quota, l.granted = g.Quota, true
		l.request, l.wanted, l.stalled, l.news = Report{}, 0, false, true
	}
}

// Recalled takes a Recall. A request that has crossed it serves as its answer.
func (l *Lease) Recalled(r Recall) {
	l.roomy, l.recount = false, l.recount || r.Recount
	l.owed = l.owed || r.Recount || !l.asking()
}

// Retry reports whether the payments that wait must be judged again in this Step.
func (l *Lease) Retry(now time.Time) bool {
	if l.asking() && !l.stalled && now.Sub(l.asked).Abs() >= GrantWait {
		l.stalled, l.news = true, true
	}
	news := l.news
	l.news = false
	return news
}

// Due is when Retry must be asked even if nothing happens, or the zero time.
func (l *Lease) Due() (at time.Time) {
	if l.asking() && !l.stalled {
		return l.asked.Add(GrantWait)
	}
	return at
}

// EndStep returns the Report to send, if one is due. heard says that the control group has acknowledged all earlier
// mail. Only then is a stalled request made again, so that no letters pile up during an outage.
func (l *Lease) EndStep(now time.Time, heard bool, tickets rand.Source) (r Report, due bool) {
	l.granted, l.short = false, false
	askAgain := l.stalled && heard && l.wanted > 0
	if l.asking() && !l.owed && !askAgain {
		return r, false
	}
	// HTLCs that were never judged, such as those from before the limit, can take used past held.
	r = Report{Holds: max(l.held, l.used), Recounted: l.recount}
	switch {
	case l.wanted > 0:
		r.Wants = max(l.used+l.wanted, r.Holds)
	case !l.roomy && !l.asking():
		r.Holds = l.used
	}
	if !l.stalled {
		r.Wants = max(r.Wants, l.request.Wants)
	}
	if r.Wants == 0 && r.Holds == l.held && !l.owed {
		return r, false
	}
	if r.Wants > 0 {
		r.Ticket, r.Wants = tickets.Uint64(), max(r.Wants, r.Holds)
	}
	if !l.asking() {
		l.asked = now
	}
	l.held, l.request, l.wanted = r.Holds, r, 0
	l.roomy, l.owed, l.recount, l.stalled = false, false, false, l.stalled && l.asking()
	return r, true
}
