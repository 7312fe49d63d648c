package mesh

import (
	"net"
	"time"

	"harborlane.example/spliced/internal/sys/socket"
)

// The links between machines lose next to nothing while the network has room, so their loss shows that it is full.

const (
	// A link is lossy if it has lately lost over lossyShare of its packets, and at least leastLost. A full network loses over
	// congestedShare, which a network that only has a fault seldom does.
	lossyShare, congestedShare, leastLost = 0.02, 0.06, 1.5
	// There is one reading in each gaugeEvery at most, and it counts fading times as much as the next.
	gaugeEvery, fading = 100 * time.Millisecond, 0.9
	// A reading counts mostLost at most. On a busy link, all that follows one lost packet comes out of order, and all that is in
	// flight is sent again if the far host stalls. Such a link is not starved, and one that is soon carries little.
	mostLost = 3
	// A network that is full stays so for seconds, while a link that it has stalled shows nothing.
	lossyFor = 10 * time.Second
	// A loss explains no silence once the link has delivered for healedAfter without another.
	healedAfter = time.Second
	// congestedFor is a few of a quiet link's packets.
	congestedFor = 600 * time.Millisecond
	// stalledAfter is longer than TCP takes to repeat one packet.
	stalledAfter = 400 * time.Millisecond
)

// gauge follows the loss of packets between this machine and another. The link's mu guards it.
type gauge struct {
	// The connections are judged apart, since the one that loses most carries least.
	out, in             counter
	outLosses, inLosses losses
	read                time.Time
}

type losses struct {
	carried, lost float64
	// These are the times of the last readings in which anything came, and that passed each share.
	moved, lossy, congested time.Time
}

type counter struct {
	conn net.Conn
	seen socket.Segments
}

// take returns what is new.
func (c *counter) take() socket.Segments {
	now, err := socket.Count(c.conn)
	if err != nil {
		return socket.Segments{}
	}
	return c.advance(now)
}

// advance keeps the news back while nothing arrives, since a machine that has died loses every packet too.
func (c *counter) advance(now socket.Segments) (news socket.Segments) {
	if now.Carried == c.seen.Carried {
		return news
	}
	news = socket.Segments{Carried: now.Carried - c.seen.Carried, Lost: uint32(max(int32(now.Lost-c.seen.Lost), 0))}
	c.seen = socket.Segments{Carried: now.Carried, Lost: c.seen.Lost + news.Lost}
	return news
}

func (l *losses) note(now time.Time, news socket.Segments) {
	l.carried, l.lost = l.carried*fading+float64(news.Carried), l.lost*fading+float64(min(news.Lost, mostLost))
	if news.Carried > 0 {
		l.moved = now
	}
	if news.Lost == 0 || l.lost < leastLost {
		return
	}
	if l.lost > lossyShare*l.carried {
		l.lossy = now
	}
	if l.lost > congestedShare*l.carried {
		l.congested = now
	}
}

// lossiness is what a link has lately shown. Losing says that it has not healed since.
type lossiness struct{ lossy, losing, congested bool }

// judge takes a stall that follows a loss for more of it. The fuller a network is, the less gets through to be counted.
func (l *losses) judge(now time.Time) lossiness {
	lossy := now.Sub(l.lossy) < lossyFor
	return lossiness{
		lossy: lossy, losing: lossy && l.moved.Sub(l.lossy) < healedAfter,
		congested: now.Sub(l.congested) < congestedFor || lossy && now.Sub(l.moved) >= stalledAfter,
	}
}

// loss takes a reading if one is due.
func (l *link) loss() lossiness {
	l.mu.Lock()
	defer l.mu.Unlock()
	g, now := &l.gauge, time.Now()
	if now.Sub(g.read) >= gaugeEvery {
		g.read = now
		g.outLosses.note(now, g.out.take())
		g.inLosses.note(now, g.in.take())
	}
	out, in := g.outLosses.judge(now), g.inLosses.judge(now)
	return lossiness{out.lossy || in.lossy, out.losing || in.losing, out.congested || in.congested}
}

// Lossy reports whether a machine's silence is more likely TCP's than its own, since packets to or from it are being lost. While a
// crowd is let in, loss comes and goes, and any of the last seconds counts.
func (m *Mesh) Lossy(machine int, crowd bool) bool {
	l := m.link(machine).loss()
	return l.losing || crowd && l.lossy
}

// patience is how long a connection may be silent before it is given up. Under loss, a new one is harder to make than this is to keep.
func (l *link) patience() time.Duration {
	if l.loss().lossy {
		return lossyFor
	}
	return patience
}

// Congested reports whether this machine's own network is full. It then shows on every link that is up, and another machine's only on one.
func (m *Mesh) Congested() (all bool) {
	for l := range m.allLinks {
		congested := l.loss().congested
		if !congested && l.isUp() {
			return false
		}
		all = all || congested
	}
	return all
}
