package chain

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// journal/seeing-the-chain.md has the reasons for these.
const (
	// A server is silent once its calls have failed for failingFor, or one has gone unanswered for hangingFor.
	failingFor = 4 * time.Second
	hangingFor = 10 * time.Second
	// maxLag blocks may be missing, since servers never hear of one at the same moment.
	maxLag = FinalDepth - 1
	// catchUpTime is what our server has to fetch the blocks that others have.
	catchUpTime = 4 * time.Second
	// warning is how long before those are up that a doubt is told: time for a machine's leads to leave it.
	warning = 3500 * time.Millisecond
	// syncStall without a block means that a syncing server is not on its way to its headers.
	syncStall = 30 * time.Second
	// suspendedAfter is how late a Beat must be to show that the process was not running.
	suspendedAfter = time.Second
)

// Lookout weighs all that is known about how current a Source's tip is. It has no clock of its own,
// and is safe for concurrent use. A nil Lookout always sees.
type Lookout struct {
	// MaxTipAge, if set, is how old the newest block may be.
	MaxTipAge time.Duration
	// Period is the time between calls of Beat. If it is zero, only Woke tells of a suspension.
	Period time.Duration
	// Quorum is the fewest peers whose word counts. If it is several, no word counts where blocks can be proved.
	Quorum int
	// Floating says that the Source's fee rate comes from its server.
	Floating bool
	// ByArrival has a tip that was seen to arrive count as new for MaxTipAge. It is for a Source that has no clock but ours, which may be fast.
	ByArrival bool
	// Unheard, if set, is the Source's own part of Duty.
	Unheard func(now time.Time) string

	market market

	mu     sync.Mutex
	report Report
	// open is when the oldest question without an answer was asked, and failure what has come of it.
	open    time.Time
	failure error
	// moved is when the tip last rose.
	moved, beat, awake time.Time
	// watched is the last such moment at which we were looking. The tip is no older, whatever our clock makes of its date.
	watched time.Time
	waking  bool
	// priced is when the server last answered with what can be taken for the present market.
	priced time.Time
	// pricedAt is its height then.
	pricedAt int32

	awaited blockWaits
	missed  int32
	caveats Caveats
	// unsearched counts the transactions of the mempool that are being downloaded for a first look.
	unsearched int

	witnesses map[string]int32
	hearsay   map[ln.NodeID]claim
	// rumour is the height that most peers have, and doubt the oldest claim that our tip is short of.
	rumour, doubt claim
	// evidence is a peer's proof of blocks that we lack, and evidenceAt the height that it gave.
	evidence   []byte
	evidenceAt int32
	// sealed is the best height that a peer has lately proved on a signet.
	sealed claim
}

// claim is somebody's word that a height has been reached.
type claim struct {
	who    string
	height int32
	at     time.Time
}

// Beat says that the process is running.
func (l *Lookout) Beat(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkBeat(now)
	l.beat = now
}

func (l *Lookout) checkBeat(now time.Time) {
	// A device that sleeps stops its monotonic clock, so the wall clock is asked too.
	if l.Period > 0 && !l.beat.IsZero() && max(now.Sub(l.beat), now.Round(0).Sub(l.beat)) > l.Period+suspendedAfter {
		l.wake(now)
	}
}

// Woke says that the process has been suspended until now.
func (l *Lookout) Woke(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wake(now)
}

func (l *Lookout) wake(now time.Time) {
	l.beat, l.awake, l.waking = now, now, true
	l.open, l.failure, l.priced = now, nil, time.Time{}
}

// Asked says that the server is being asked for a Report. Answered or Failed follows, unless it hangs.
func (l *Lookout) Asked(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkBeat(now)
	if l.open.IsZero() {
		l.open = now
	}
}

// Heard says that the answer to the open question is arriving.
func (l *Lookout) Heard(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.open.IsZero() && l.failure == nil && !l.waking {
		l.open = now
	}
}

// Withdrawn says that no question is open after all.
func (l *Lookout) Withdrawn() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.waking {
		l.open = time.Time{}
	}
}

// Failed says that the question got no Report.
func (l *Lookout) Failed(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failure = err
}

// Absent says that no server has ever answered, so that there is nothing to go on with meanwhile.
func (l *Lookout) Absent(now time.Time, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, l.failure = now.Add(-failingFor), err
}

// Expected says that no server has answered yet, nor failed, since the given time. That is treated as the wait after a suspension is.
func (l *Lookout) Expected(since time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, l.waking = since, true
}

// Answered takes the Report that was asked for at the given time. The Source's Tip must be r's by now.
func (l *Lookout) Answered(asked time.Time, r Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// A server that only trails is counted, or a wait might never end.
	was, _ := l.judge(asked)
	leaps := was != "" && r.Height-maxLag > l.report.Height
	if leaps || l.waking || was == Silent || was == Syncing || r.Headers-maxLag > r.Height {
		l.missed = max(l.missed, r.Height, r.Headers)
	}
	if r.Height > l.report.Height {
		l.moved = asked
		if l.report.Height > 0 && !l.waking && (was == "" || was == Stale) && !leaps {
			l.watched = asked.Round(0)
		}
	}
	l.report = r
	l.weigh(asked)
	if !asked.Before(l.awake) {
		l.open, l.failure, l.waking = time.Time{}, nil, false
		// A server's estimate is no newer than its blocks.
		if lags, _ := l.judge(asked); lags != "" && lags != Starved && lags != Unsearched {
			l.priced = time.Time{}
		} else if !r.Unpriced {
			l.priced, l.pricedAt = asked, r.Height
		}
	}
	l.awaited.check(asked, l.awake, r.Height)
}

// Qualify takes the Caveats of a Source that has several servers.
func (l *Lookout) Qualify(c Caveats) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.caveats = c
}

func (l *Lookout) downloading(unsearched int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsearched = unsearched
}

// Witness takes the height of another chain server or machine of ours, which is believed until it changes.
func (l *Lookout) Witness(now time.Time, who string, height int32) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.witnesses == nil {
		l.witnesses = map[string]int32{}
	}
	l.witnesses[who] = height
	l.weigh(now)
}

// weigh keeps doubt current. It holds on to its first claim, so that a server which keeps up with a
// fast chain a moment late is not taken for one that has stopped.
func (l *Lookout) weigh(now time.Time) {
	best := l.peersClaim(now)
	for who, height := range l.witnesses {
		if height > best.height || height == best.height && who < best.who {
			best = claim{who: who, height: height}
		}
	}
	best.at = now
	switch lacks := func(c claim) bool { return c.height-maxLag > l.report.Height }; {
	case !lacks(best):
		l.doubt = claim{}
	case l.doubt.who != "" && now.Sub(l.doubt.at) >= catchUpTime && lacks(l.doubt):
		l.doubt.who, l.doubt.height = best.who, best.height
	case l.doubt.who == "" || !lacks(l.doubt):
		l.doubt = best
	}
}

// Sight returns the judgement at the given time.
func (l *Lookout) Sight(now time.Time) Sight {
	if l == nil {
		return Sight{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkBeat(now)
	s := Sight{Awake: l.awake, Missed: l.missed, Guessing: l.Guessing(), Dearest: ln.FeeRate(l.market.dearest.Load())}
	s.ChainUnsynced, s.Reason = l.judge(now)
	s.Omission, s.Caveats = l.report.Omission, l.caveats
	s.Unpriced = l.Floating && (l.priced.IsZero() || now.Sub(l.priced) >= rateLife || l.report.Height-maxLag > l.pricedAt)
	s.Waking = l.waking && s.ChainUnsynced != Silent
	if l.report.Headers-maxLag > l.report.Height && now.Sub(l.moved) < syncStall {
		s.Coming = l.report.Headers
	}
	if l.report.Headers > l.report.Height {
		s.Announced = min(l.report.Headers, l.report.Height+maxLag)
	}
	return s
}

// Doubt says why the Source is blind, or will be in a few seconds unless its server recovers. It is
// empty if neither.
func (l *Lookout) Doubt(now time.Time) string {
	if l == nil {
		return ""
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkBeat(now)
	_, reason := l.judge(now)
	_, soon := l.judge(now.Add(warning))
	return cmp.Or(reason, soon)
}

func (l *Lookout) judge(now time.Time) (UnsyncedCause, string) {
	r, waited := l.report, now.Sub(l.open)
	switch age := now.Sub(r.Stamp) - r.ClockAhead; {
	case l.failure != nil && waited >= failingFor:
		return Silent, fmt.Sprintf("the chain server fails: %v", l.failure)
	case !l.open.IsZero() && waited >= hangingFor:
		return Silent, "the chain server is not answering"
	case r.Headers-maxLag > r.Height:
		return Syncing, fmt.Sprintf("the chain server is syncing: it has block %d of %d", r.Height, r.Headers)
	case r.Claimed-maxLag > r.Height && l.overdue(now):
		return Syncing, fmt.Sprintf("the chain server is syncing: it has block %d, and its peers %d", r.Height, r.Claimed)
	case r.Initial:
		return Syncing, fmt.Sprintf("the chain server is in its initial download, at block %d; an idle test chain needs a new block", r.Height)
	case l.awaited.starving(now):
		return Starved, l.awaited.reason
	case l.doubt.who != "" && now.Sub(l.doubt.at) >= catchUpTime:
		return Behind, l.behind()
	case r.Checked != nil && r.Checked.Ahead(now.Add(SlowClock)):
		return Stale, fmt.Sprintf("the chain server's newest block, %d, is dated %s, so this device's clock is slow", r.Height, r.Stamp.UTC().Format(time.RFC3339))
	case l.MaxTipAge > 0 && age > l.MaxTipAge && !l.ByArrival:
		return Stale, fmt.Sprintf("the chain server's newest block, %d, is dated %s", r.Height, r.Stamp.UTC().Format(time.RFC3339))
	case l.MaxTipAge > 0 && min(age, now.Sub(l.watched)) > l.MaxTipAge:
		return Stale, fmt.Sprintf("the chain server's newest block, %d, is dated %s; either it has stalled, or this device's clock is fast",
			r.Height, r.Stamp.UTC().Format(time.RFC3339))
	case r.stalled(min(age, now.Sub(l.watched))):
		return Stale, fmt.Sprintf("the chain server had a block every %v, but its newest, %d, is dated %s",
			r.Pace.Round(time.Second), r.Height, r.Stamp.UTC().Format(time.RFC3339))
	case l.unsearched > 0:
		return Unsearched, fmt.Sprintf("the chain server refuses gettxspendingprevout, so the node is downloading %d transactions of its mempool", l.unsearched)
	}
	return "", ""
}

// TipDate is the time in the server's newest block, or zero before its first Report.
func (l *Lookout) TipDate() time.Time {
	if l == nil {
		return time.Time{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.report.Stamp
}
