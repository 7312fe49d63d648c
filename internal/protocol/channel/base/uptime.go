package base

import (
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// A node may be stopped or suspended at any time, and a phone runs for only seconds at once. After such a gap the
// peer may have an answer ready, so it gets a grace period before a channel goes on chain.
// journal/deadlines-after-a-gap.md has the reasons.
const (
	// GraceTime is what both ends have to converge after a gap.
	GraceTime = 60 * time.Second
	// GraceShare is the part of the blocks before a deadline that a grace period may use: a quarter.
	GraceShare = 4
	// lateGrace is the blocks that it may take when the deadline has passed during the gap.
	lateGrace = 6
	// BriefAsk is long enough for a peer that can be reached to answer.
	BriefAsk = 3 * time.Second
	// BlindRecheck is the time between looks while a run cannot count, for want of the chain.
	BlindRecheck = 250 * time.Millisecond
)

// GracePeriod is the time that peers have to speak after a gap in our running.
type GracePeriod struct {
	// height is where the chain was when the gap ended.
	height int32
	until  time.Time
	// awaited says that a channel has put something off for it.
	awaited bool
	// run counts our starts and wakes, and recheck is when a claim next needs a look in this one.
	run     int
	recheck time.Time
}

// Wake returns when the channels must Reconsider, or the zero time.
func (g *GracePeriod) Wake() (wake time.Time) {
	if g.awaited {
		wake = g.until
	}
	return group.Sooner(wake, g.recheck)
}

// Began is when the gap ended.
func (g *GracePeriod) Began() time.Time { return g.until.Add(-GraceTime) }

// RecheckBy has the channels Reconsider by that time, unless it has passed.
func (n *Node) RecheckBy(t time.Time) {
	if !t.Before(n.Now) {
		n.Grace.recheck = group.Sooner(n.Grace.recheck, t)
	}
}

// BeginRun says that the node has started or woken.
func (n *Node) BeginRun() {
	n.resume()
	n.Began = n.Now
	n.Grace.run++
	if !n.Coordinator {
		n.RecheckBy(n.Now)
	}
}

// resume begins a grace period: the node has started, woken, or found that it is behind the chain.
func (n *Node) resume() {
	n.Grace.height, n.Grace.until = n.Tip, n.Now.Add(GraceTime)
}

// SetDetached takes the time without a vault for a gap, since no peer can speak in it.
func (n *Node) SetDetached(detached bool) {
	if n.Detached && !detached {
		n.resume()
		n.RecheckBy(n.Now)
	}
	n.Detached = detached
}

// GraceEnds reports whether the channels must Reconsider now.
func (n *Node) GraceEnds() bool {
	g := &n.Grace
	ends := g.awaited && !n.Now.Before(g.until)
	if ends {
		g.awaited = false
	}
	if !g.recheck.IsZero() && !n.Now.Before(g.recheck) {
		g.recheck, ends = time.Time{}, true
	}
	return ends
}

// Pass moves on to a block. news says that it was found while the node was running.
func (n *Node) Pass(height int32, news bool) {
	n.Missed = 0
	if news && !n.Detached {
		n.Watched++
	} else {
		n.Missed = max(0, height-n.Height)
	}
	// Blocks that keep coming in bunches must not put off for ever what is waiting already.
	if n.Missed > 0 || n.Tip > height && !n.Grace.awaited {
		n.resume()
	}
	n.Height = height
}

// AwaitsGrace reports whether going on chain must wait for the grace period, given the leeway that there was
// when it began. The blocks that we have not read yet may have settled the matter too.
func (n *Node) AwaitsGrace(leeway int64) bool {
	g := &n.Grace
	blocks := leeway / GraceShare
	if leeway <= 0 {
		blocks = lateGrace
	}
	if n.Height < n.Tip && !n.Now.Before(g.until) {
		n.resume()
	}
	waits := n.Height < n.Tip || n.Now.Before(g.until) && int64(n.Height-g.height) < blocks
	g.awaited = g.awaited || waits
	return waits
}

// AwaitsResumption reports whether something that is due must wait, because the peers have had no block and little time
// since a gap. The channels then Reconsider, or blocks that keep coming in bunches would put it off for ever.
func (n *Node) AwaitsResumption() bool {
	g := &n.Grace
	waits := n.Height < n.Tip || n.Height <= g.height && n.Now.Before(g.until)
	g.awaited = g.awaited || waits
	return waits
}

// Seeing reports whether the channels have been given the chain's present.
func (n *Node) Seeing() bool { return n.Height >= n.Tip && !n.ChainUnsynced }

// TriedPeers reports whether this run has lasted long enough for a peer to answer. If not, it asks for another look.
func (n *Node) TriedPeers() bool {
	due := n.Grace.Began().Add(BriefAsk)
	switch {
	case !n.Seeing():
		n.RecheckBy(n.Now.Add(BlindRecheck))
	case n.Now.Before(due):
		n.RecheckBy(due)
	default:
		return true
	}
	return false
}

// Runs counts the node's starts and wakes.
func (n *Node) Runs() int { return n.Grace.run }

// Height is where the chain was when the gap ended.
func (g *GracePeriod) Height() int32 { return g.height }
