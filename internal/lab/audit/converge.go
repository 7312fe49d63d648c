package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

const (
	// grace is how long after convergence payments still count as disturbed.
	grace = 10 * time.Second
	// echoTime is how long after its return a machine may still speak of old changes. No election is quicker.
	echoTime = 800 * time.Millisecond
	// pauseGap is the least time between two pauses that count as two.
	pauseGap = 500 * time.Millisecond
)

// nap is a phone's time offline, as one of its channels saw it.
type nap struct {
	span
	// ready is when the channel was back online at both ends.
	ready time.Duration
}

// delays reports whether a payment scheduled at t has to wait for the phone.
func (n nap) delays(t time.Duration) bool { return n.Start <= t && t < n.ready }

// ends is the last state of each end.
type ends struct{ peer, hub record.State }

func (e *ends) apply(s record.State) {
	if s.Machine == record.AtPeer {
		e.peer = s
	} else {
		e.hub = s
	}
}

// at returns the ends at time t, and the states that follow.
func (c *channel) at(t time.Duration) (e ends, later []record.State) {
	for later = c.states; len(later) > 0 && later[0].At <= t; later = later[1:] {
		e.apply(later[0])
	}
	return e, later
}

// first returns the first time from t at which the condition holds, or Forever.
func (c *channel) first(t time.Duration, holds func(ends) bool) time.Duration {
	e, later := c.at(t)
	for ; !holds(e); later = later[1:] {
		if len(later) == 0 {
			return workload.Forever
		}
		t = later[0].At
		e.apply(later[0])
	}
	return t
}

func online(e ends) bool { return e.peer.Online && e.hub.Online }

func openCandidates(s record.State) map[wire.OutPoint]bool {
	signed := map[wire.OutPoint]bool{}
	for _, c := range s.Candidates {
		if !c.Dead {
			signed[c.Funding] = c.Signed
		}
	}
	return signed
}

// converged returns when the channel had converged after a disturbance at t, or Forever.
func (c *channel) converged(t time.Duration) time.Duration {
	before, _ := c.at(t)
	wasOpen := slices.Concat(before.peer.Candidates, before.hub.Candidates)
	// A stall keeps its connection, so the ends' word that they are in step says nothing of it.
	for _, d := range c.debts {
		if d.Start == t {
			t = d.End
		}
	}
	return c.first(t, func(e ends) bool {
		if !online(e) || !e.peer.Synced || !e.hub.Synced || e.peer.Paused || e.hub.Paused || e.peer.Funding != e.hub.Funding {
			return false
		}
		atPeer, atHub := openCandidates(e.peer), openCandidates(e.hub)
		for funding, signed := range atPeer {
			signedAtHub, held := atHub[funding]
			old := slices.ContainsFunc(wasOpen, func(c op.Candidate) bool { return c.Funding == funding })
			if !held || old && (!signed || !signedAtHub) {
				return false
			}
		}
		return len(atPeer) == len(atHub)
	})
}

// markLost takes the hub's end offline if the fault hit the machine that had it, which could not say so.
func (c *channel) markLost(f record.Fault) {
	hit := func(s record.State) bool {
		return s.Machine == f.Machine || f.Machine == record.Every && s.Machine != record.AtPeer
	}
	e, later := c.at(f.Start)
	for i := 0; i < len(later) && later[i].At < f.End; i++ {
		if hit(later[i]) {
			later[i].Online, later[i].Synced = false, false
		}
	}
	// A channel that has been offline since set-up may have no state yet.
	if !hit(e.hub) || e.hub.Status == "" {
		return
	}
	c.insert(e.hub, f.Start, false)
	if f.Kind != workload.Pause && f.Kind != workload.Partition {
		return
	}
	// If the peer kept its connection, the machine kept the channel, and carries on without a word.
	if c.first(f.Start, func(e ends) bool { return !e.peer.Online }) > f.End+grace {
		last, _ := c.at(f.End)
		c.insert(last.hub, f.End, true)
	}
}

// insert repeats a state at a later time.
func (c *channel) insert(s record.State, at time.Duration, online bool) {
	_, later := c.at(at)
	s.At, s.Online, s.Synced = at, online, online
	c.states = slices.Insert(c.states, len(c.states)-len(later), s)
}

// dropEchoes removes what a machine reports on its return about a channel that another has taken over.
// Those changes were stored before the fault, and the report was caught in it.
func (c *channel) dropEchoes(f record.Fault) {
	replaced := false
	c.states = slices.DeleteFunc(c.states, func(s record.State) bool {
		replaced = replaced || f.Contains(s.At) && s.Machine != f.Machine && s.Machine != record.AtPeer
		return replaced && s.Machine == f.Machine && s.At < f.End+echoTime
	})
}

func (a *auditor) measureConvergence() {
	for _, f := range a.run.Faults {
		if !f.Kind.OpensWindow() {
			continue
		}
		recovery, outage := f.Start, Outage{Kind: f.Kind, Machine: &f.Machine, Outside: f.Outside, Zone: f.Zone, Start: f.Start.Seconds(), down: f.Span}
		if f.Machine == record.Every {
			recovery, outage.Machine = f.End, nil
		} else {
			a.watchBystanders(len(a.result.Outages), f.Machine, f.Start)
		}
		if f.Answered != 0 {
			outage.Failover = Millis(f.Answered - recovery)
		}
		if f.End != workload.Forever {
			outage.End = new(f.End.Seconds())
		}
		a.result.Outages = append(a.result.Outages, outage)
		a.windows, a.recoveries = append(a.windows, span{Start: f.Start, End: recovery + grace}), append(a.recoveries, recovery)
		for i := range a.channels {
			if f.Kind == workload.Pause || f.Kind == workload.Partition {
				a.channels[i].dropEchoes(f)
			}
			a.channels[i].markLost(f)
		}
	}
	var longest time.Duration
	var slowest *channel
	var losses []loss
	for i := range a.channels {
		c := &a.channels[i]
		took, lost := a.followDisturbances(c)
		if losses = append(losses, lost...); took > longest {
			longest, slowest = took, c
		}
	}
	slices.SortFunc(losses, func(x, y loss) int { return cmp.Compare(x.Start, y.Start) })
	for i, w := range a.windows {
		o := &a.result.Outages[i]
		end, last := aftermath(o.down, w.End-grace, a.untilNextFault(w.Start, losses))
		took := end - a.recoveries[i]
		if o.Converge = took.Seconds(); last != nil && took > longest {
			longest, slowest = took, last
		}
	}
	for _, f := range a.run.Faults {
		if f.Kind.Cripples() {
			a.windows = append(a.windows, span{Start: f.Start, End: f.Start + grace})
		}
	}
	for peer, episodes := range a.episodes {
		channels := a.plan.Peers[peer].Channels
		for _, e := range episodes {
			end := e.End
			for _, n := range channels {
				end = max(end, a.channels[n].converged(e.End))
			}
			for _, n := range channels {
				a.channels[n].disturbed = append(a.channels[n].disturbed, span{Start: e.Start, End: end + grace})
			}
		}
	}
	a.result.MaxConverge = longest.Seconds()
	if longest > a.plan.Limits.Converge {
		a.fail("Channel %d took %.1f s to converge, over the limit of %v", slowest.number, longest.Seconds(), a.plan.Limits.Converge)
	}
}

// loss is the time from the end of a link that its peer meant to keep until the channel had converged again.
type loss struct {
	span
	channel *channel
}

// linkEnds returns when the peer saw an open channel lose its link. A machine that stops leading does not report that.
func (c *channel) linkEnds() (at []time.Duration) {
	was := false
	for _, s := range c.states {
		if s.Machine != record.AtPeer {
			continue
		}
		if was && !s.Online && s.Status == op.ChannelOpen {
			at = append(at, s.At)
		}
		was = s.Online
	}
	return at
}

// untilNextFault returns the losses from a fault's start to the next one's. They are in order.
func (a *auditor) untilNextFault(start time.Duration, losses []loss) []loss {
	index := func(t time.Duration) int {
		i, _ := slices.BinarySearchFunc(losses, t, func(l loss, t time.Duration) int { return cmp.Compare(l.Start, t) })
		return i
	}
	if next := slices.IndexFunc(a.windows, func(w span) bool { return w.Start > start }); next >= 0 {
		losses = losses[:index(a.windows[next].Start)]
	}
	return losses[index(start):]
}

// aftermath extends a fault's convergence over the links that were lost as it began, or before all the others were back.
// It returns the channel that came last, if that is one of them.
func aftermath(down span, end time.Duration, losses []loss) (_ time.Duration, last *channel) {
	for _, l := range losses {
		if l.Start > max(end, min(down.End, down.Start+grace)) {
			break
		}
		if l.End > end {
			end, last = l.End, l.channel
		}
	}
	return end, last
}

// followDisturbances returns the channel's longest convergence time and its losses. It stretches the fault windows over the
// faults' own convergence only, so a lost link excuses no payment. The clock stops early if the peer leaves, or if a later
// disturbance restarts it.
func (a *auditor) followDisturbances(c *channel) (longest time.Duration, losses []loss) {
	away := slices.Concat(a.sleeps[c.Peer], a.episodes[c.Peer])
	follow := func(start time.Duration) (end time.Duration) {
		for i, w := range a.windows {
			if w.Start <= start {
				start = max(start, a.recoveries[i])
			}
		}
		end = min(c.converged(start), max(a.run.Drained, a.run.Returned))
		for _, s := range away {
			if s.Contains(start) {
				return start
			} else if s.Start > start {
				end = min(end, s.Start)
			}
		}
		if !slices.ContainsFunc(a.windows, func(w span) bool { return start < w.Start && w.Start < end }) {
			longest = max(longest, end-start)
		}
		return end
	}
	for i, w := range a.windows {
		a.windows[i].End = max(w.End, follow(a.recoveries[i])+grace)
	}
	for _, s := range away {
		follow(s.End)
	}
	for _, at := range c.linkEnds() {
		if at < 0 || at >= a.run.Drained || slices.ContainsFunc(away, func(s span) bool { return s.Contains(at) }) {
			continue
		}
		l := loss{span{Start: at, End: follow(at)}, c}
		// A later fault takes over the loss that it meets.
		if i := slices.IndexFunc(a.windows, func(w span) bool { return at < w.Start && w.Start < l.End }); i >= 0 {
			l.End = a.windows[i].Start
		}
		losses = append(losses, l)
	}
	for _, s := range a.sleeps[c.Peer] {
		c.naps = append(c.naps, nap{s, c.first(s.End, online)})
	}
	return longest, losses
}

// joinPauses returns one end's pauses, with those that are close together made one.
func (c *channel) joinPauses(hub bool) (joined []span) {
	for _, p := range c.pauses {
		if n := len(joined) - 1; p.Hub == hub && n >= 0 && p.Start-joined[n].End < pauseGap {
			joined[n].End = max(joined[n].End, p.End)
		} else if p.Hub == hub {
			joined = append(joined, p.Span)
		}
	}
	return joined
}

func (a *auditor) measurePauses() {
	var lengths []time.Duration
	for i := range a.channels {
		c := &a.channels[i]
		pauses := slices.DeleteFunc(append(c.joinPauses(false), c.joinPauses(true)...), func(p span) bool {
			return anyOverlaps(a.windows, p) || anyOverlaps(a.episodes[c.Peer], p) ||
				slices.ContainsFunc(a.suspensions[c.Peer], func(s record.Sleep) bool { return s.Overlaps(p) })
		})
		slices.SortFunc(pauses, func(x, y span) int { return cmp.Compare(x.Start, y.Start) })
		for n, p := range pauses {
			if p.Length() > a.plan.Limits.Pause {
				a.fail("Channel %d paused for %v from %.1f s, over the limit of %v",
					i, Millis(p.Length()), p.Start.Seconds(), Millis(a.plan.Limits.Pause))
			}
			// Overlapping pauses are the two ends of one, and the longer counts.
			if last := len(lengths) - 1; n > 0 && p.Overlaps(pauses[n-1]) {
				lengths[last] = max(lengths[last], p.Length())
			} else {
				lengths = append(lengths, p.Length())
			}
		}
	}
	var all histogram
	for _, length := range lengths {
		all.add(length)
	}
	a.result.Pauses, a.result.MaxPause, a.result.P99Pause = len(lengths), all.percentile(100), all.percentile(99)
}
