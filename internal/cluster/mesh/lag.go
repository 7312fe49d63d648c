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

// probe queues an alive frame, however full the queue is. It reports whether the link has just begun to be avoided.
func (l *link) probe() (late bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	g, now := &l.lag, time.Now()
	l.queued.add(Ordinary, route{kind: alive}, nil)
	l.ready.Ring()
	if g.sent++; g.since.IsZero() {
		g.awaited, g.since = g.sent, now
	} else if now.Sub(g.since) > patience {
		late, g.avoidUntil = !g.avoided(), now.Add(avoidFor)
	}
	return late
}

// prompt reports whether the link is up, and has not lately been late.
func (l *link) prompt() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.up && !l.lag.avoided()
}
