package sim

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
)

// Once blocks pass by the hundred, a fault can rightly cost a channel or a payment. This file notes
// when each node was hindered, so that the checks can tell such a cost from one that had no cause.

// hindrances is what has kept a node from doing its part.
type hindrances struct {
	// own is when it was last held up by anything, and link when its way to the hub last was.
	own, link time.Duration
	// stirred is when any fault last touched any of its machines, or one of them started, and led when all
	// its groups last had leaders.
	stirred, led time.Duration
	// idle holds the heights at which it could not have acted on the chain.
	idle map[int32]bool
	// ranBefore holds those of them just before which it ran undisturbed for some seconds.
	ranBefore map[int32]bool
	// apart holds the heights at which a fault may have kept it from talking to its peers.
	apart map[int32]bool
}

const (
	surveyEvery = 250 * ms
	// reconnectWithin is enough, after a fault has ended, to be woken, connect again and sign. A new leader
	// gives phones 10 s to come by themselves before it wakes them.
	reconnectWithin = 15 * time.Second
)

func (w *world) survey() {
	for _, n := range w.nodes {
		if n.disturbed() {
			n.hindered.own = w.now
		}
		if n != w.hub && n.cutFromHub() {
			n.hindered.link = w.now
		}
	}
	for _, m := range w.hub.machines {
		if (m.copied || m.replaced) && m.whole() {
			m.copied, m.stale, m.replaced = false, false, false
		}
	}
	w.hub.checkLeaders()
	w.recoverProved()
	w.after(surveyEvery, w.survey)
}

// checkLeaders holds the hub to going on by itself. Once it has been left in peace for a while, each group
// has a leader that sees the chain, if any machine does. One machine may be down, if it had been for a
// while before the others were struck.
func (n *node) checkLeaders() {
	const peace, handOver = 15 * time.Second, time.Second
	if n.shaken() || slices.ContainsFunc(n.machines, func(m *machine) bool { return m.server.ailment != well && !m.surelyBlind() }) {
		n.hindered.stirred = n.now
	}
	down := where(n.machines, func(m *machine) bool { return m.life == nil })
	if n.led(func(*machine) bool { return true }) {
		n.hindered.led = n.now
	}
	switch {
	case n.now-n.hindered.stirred < peace || len(down) > 1:
	case len(down) > 0 && slices.ContainsFunc(n.machines, func(m *machine) bool { return m.stale }): // the operator waits for it
	case n.hindered.led == n.now:
		for _, m := range down {
			m.sidelined = true
		}
		sighted := func(m *machine) bool { return m.life != nil && m.server.ailment == well }
		for index := range n.groups() {
			// A group with no slots asks for no block, so a server that gives none hides nothing from it.
			// Once it has some, its leader gets as long to find that out as a new leader does.
			filledAt, filled := n.splits.filledAt[index]
			idle := index != group.Control && len(n.slots.Slots(index)) == 0 || filled && !n.starved(filledAt, n.now)
			served := func(m *machine) bool { return sighted(m) || idle && m.server.ailment == pruned }
			if slices.ContainsFunc(n.machines, sighted) && !n.groupLed(index, served) {
				n.fail("a blind machine still leads one of the hub's groups")
			}
		}
	case n.now-n.hindered.led < handOver:
	case len(down) == 0 || down[0].sidelined && !n.lacksVoucher():
		n.fail("one of the hub's groups has no leader after %v of peace, with %d machines down", peace, len(down))
	}
}

// lacksVoucher reports whether a replaced disk must wait for the sidelined machine. That is so if the third has restarted since
// the hub last had its leaders, or may have been alone for 8 s, of which the first passed before they stepped down.
func (n *node) lacksVoucher() bool {
	h := &n.hindered
	sound := where(n.machines, func(m *machine) bool { return m.life != nil && !m.replaced })
	return len(sound) == 1 && (sound[0].started >= h.led || h.stirred-h.led >= 7*time.Second)
}

func (m *machine) surelyBlind() bool { return m.life == nil || m.life.knownBlind(m.now) }

// led reports whether each of the node's groups has a leader that is fit.
func (n *node) led(fit func(*machine) bool) bool {
	for index := range n.groups() {
		if !n.groupLed(index, fit) {
			return false
		}
	}
	return true
}

func (n *node) groupLed(index group.Index, fit func(*machine) bool) bool {
	return slices.ContainsFunc(n.machines, func(m *machine) bool { return m.life != nil && m.life.leads(index) && fit(m) })
}

// surveyBlock notes who misses the block that has just come.
func (w *world) surveyBlock(height int32) {
	for _, n := range w.nodes {
		if n.asleep() || n.disabled() {
			n.hindered.idle[height] = true
		}
		n.hindered.apart[height] = n.hindered.idle[height] || n.shaken() || n != w.hub && n.cutFromHub()
		if l := n.machines[0].life; l != nil && n.asleep() {
			l.slept++
		}
	}
}

// disturbed does not count sleep from which the hub can wake a phone.
func (n *node) disturbed() bool { return n.disabled() || n.shaken() || n.asleep() && n.pocket.deaf }

// shaken reports whether a short fault is at work on a machine that is up.
func (n *node) shaken() bool {
	return n == n.hub && n.now < n.mesh.lossy || slices.ContainsFunc(n.machines, func(m *machine) bool {
		cut := n == n.hub && n.now < slices.Max(n.mesh.cut[m.number][:])
		return m.life != nil && (cut || n.now < max(m.frozen, m.cutOff) || m.flush > usualFlush)
	})
}

// disabled reports whether one of the node's groups has no leader that runs and sees the chain.
func (n *node) disabled() bool {
	return n.lacksVault() || !n.led(func(m *machine) bool { return n.now >= m.frozen && m.server.ailment == well })
}

func (n *node) cutFromHub() bool {
	return n.now < n.offline || n.lacksVault() || slices.ContainsFunc(n.conns, func(c *conn) bool {
		return c.joins(n) && (c.severed && !c.abandoned || max(c.ends[0].busy, c.ends[1].busy) > n.now+time.Second/2)
	})
}

// missed counts the blocks from one height to another in which the node could not have acted.
func (n *node) missed(from, to int32) int {
	return countBlocks(from, to, func(height int32) bool { return n.hindered.idle[height] })
}

// knownBlind reports whether the process, by its own means, had to know from some time on that it does
// not see the chain's tip. The allowances are generous ones for what chain.Lookout promises.
func (l *life) knownBlind(from time.Duration) bool {
	s := &l.server
	known := max(s.since, l.watch.resumed, l.frozen)
	switch s.ailment {
	case well:
		return false
	case syncing:
		return known+2*pollEvery < from && l.serverHeight()+maxTipAge < l.chain.Tip().Height
	case dead, hung:
		return known+15*time.Second < from
	case pruned:
		// A new leader starts from where the last one had read to, and misses nothing until the next block.
		return l.starved(max(known, l.promoted), from)
	}
	return known < from && l.minedAt[l.serverHeight()]+l.watch.lookout.MaxTipAge+2*l.blockGap < from
}

// starved reports whether a reader that has got no block since one time had to know by another that its server gives none.
func (w *world) starved(since, by time.Duration) bool {
	first := w.chain.Tip().Height
	for w.minedAt[first-1] > since {
		first--
	}
	return w.minedAt[first] > since && w.minedAt[first]+15*time.Second < by
}
