package mesh

import "time"

// A link that only trickles stays up, while its messages wait for minutes. So each echo counts the alive frames
// that have come, and a link that is late with one is avoided. It is not closed, since there may be no better way.

// avoidFor keeps a link from being tried again as soon as it has caught up, which it does for want of traffic.
const avoidFor = 30 * time.Second

// lag follows one alive frame at a time through a connection.
type lag struct {
	sent, awaited uint64
	// since is when the awaited one was queued, and zero if none is.
	since, avoidUntil time.Time
}

func (g *lag) acknowledge(frames uint64) {
	if frames >= g.awaited {
		g.since = time.Time{}
	}
}

func (g *lag) avoided() bool { return !g.avoidUntil.IsZero() && time.Now().Before(g.avoidUntil) }

// failures keeps a link from being trusted just because it connects: one that drops large packets always does.
type failures struct {
	last time.Time
	// shun is how long after the last the link is avoided. One failure alone is likely the far machine's.
	shun time.Duration
}

const longestShun = 16 * avoidFor

func (f *failures) note(now time.Time) {
	if now.Sub(f.last) < f.shun+avoidFor {
		f.shun = min(max(2*f.shun, avoidFor), longestShun)
	} else {
		f.shun = 0
	}
	f.last = now
}

// forgive follows a refused dial, which shows that the far process was gone, and the link not at fault.
func (l *link) forgive() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.failures = failures{}
}

// probe queues an alive frame, however full the queue is. It reports whether the link has just begun to be avoided.
func (l *link) probe() (late bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	g, now := &l.lag, time.Now()
	l.queued = route{kind: alive}.appendFrame(l.queued, nil)
	l.ready.Ring()
	if g.sent++; g.since.IsZero() {
		g.awaited, g.since = g.sent, now
	} else if now.Sub(g.since) > patience {
		late = !g.avoided()
		if until := now.Add(avoidFor); until.After(g.avoidUntil) {
			g.avoidUntil = until
		}
	}
	return late
}

// prompt reports whether the link is up, and has not lately been late.
func (l *link) prompt() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.up && !l.lag.avoided()
}
