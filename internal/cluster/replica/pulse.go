package replica

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
	"harborlane.example/spliced/internal/sys/socket"
)

// Machines that share a group keep each other's pulse. Any packet is one, and Raft's heartbeats are
// enough as a rule, so the mesh sends one of its own only when a worker is late with them.
// journal/quick-failover.md has the reasons for these times.
const (
	beatEvery = 50 * time.Millisecond
	// pulseAfter is a little over the time between heartbeats.
	pulseAfter = 110 * time.Millisecond
	// Peers are not sent to a machine that has been silent for mateSuspectAfter, if it keeps a pulse
	// with this one. Of the others it hears only the leaders' notices, which take over twice as long.
	mateSuspectAfter = 200 * time.Millisecond
	suspectAfter     = 500 * time.Millisecond
	// Machines that fall silent within togetherBeats of each other suggest that this one is cut off.
	togetherBeats = 4
	// Peers are told to try a machine last once it has been silent for dialLastAfter. A false alarm should not cost a message to each.
	dialLastAfter = 5 * time.Second
)

// pulses is what a machine knows of those that it shares groups with, its mates.
type pulses struct {
	crews atomic.Pointer[crews]
	// silent has the beats that each missed machine has been silent for.
	silent atomic.Pointer[map[int]int]
	// failingOver says that a mate has fallen silent so lately that its peers are still on their way.
	failingOver atomic.Bool
}

// crews has the memberships of the groups that a machine holds. It is never changed in place.
type crews struct {
	of    map[GroupID]core.Membership
	mates []int
	// voters has those of every group, held or not.
	voters []core.Voters
	zones  []string
}

func (h *Host) noteCrews(groups []GroupStatus, zones []string) {
	next := &crews{of: map[GroupID]core.Membership{}, zones: zones}
	for _, g := range groups {
		if !slices.Contains(next.voters, g.Membership.Voters) {
			next.voters = append(next.voters, g.Membership.Voters)
		}
		if g.Membership.Has(h.cfg.Self) {
			next.of[g.ID], next.mates = g.Membership, append(next.mates, g.Membership.Members()...)
		}
	}
	slices.Sort(next.mates)
	next.mates = slices.DeleteFunc(slices.Compact(next.mates), func(machine int) bool { return machine == h.cfg.Self })
	h.pulses.crews.Store(next)
}

func (p *pulses) mates() []int {
	if c := p.crews.Load(); c != nil {
		return c.mates
	}
	return nil
}

func (h *Host) keepPulse() {
	ticker := time.NewTicker(beatEvery)
	defer ticker.Stop()
	judge, last, lossy := newSilences(), time.Now(), map[int]bool{}
	for {
		select {
		case <-ticker.C:
		case <-h.stopping:
			return
		}
		mates := h.pulses.mates()
		for _, machine := range mates {
			h.mesh.Pulse(machine, pulseAfter)
		}
		if judge.uneasy(mates) {
			runtime.Gosched() // The mesh's readers may be waiting for a thread, and the wait shows how busy this machine is.
		}
		sinceLast := time.Since(last)
		last = last.Add(sinceLast)
		judge.beat(max(sinceLast-beatEvery, socket.Lag()))
		var silent map[int]int
		for _, machine := range mates {
			if now := h.lossy(machine); now != lossy[machine] {
				lossy[machine] = now
				h.tellCores(func(c *core.Core) { c.SetLossy(machine, now) })
			}
			// Under loss, a silence is left to Raft's timers.
			hungUp := h.mesh.HungUp(machine)
			if beats := judge.missed(machine, h.mesh.Silence(machine) < sinceLast, hungUp); beats > 0 && (hungUp || !lossy[machine]) {
				if silent == nil {
					silent = map[int]int{}
				}
				silent[machine] = beats
				for _, w := range h.workers {
					w.Resume(core.Routine(func(c *core.Core) { c.Miss(machine) }))
				}
			}
		}
		h.noteSilent(silent)
		h.pulses.failingOver.Store(slices.ContainsFunc(mates, h.shaken))
	}
}

func (h *Host) noteSilent(silent map[int]int) {
	var before map[int]int
	if last := h.pulses.silent.Load(); last != nil {
		before = *last
	}
	if len(before)+len(silent) == 0 {
		return
	}
	for machine := range silent {
		if before[machine] == 0 {
			h.cfg.Log.Info("a machine has no pulse", "machine", machine)
		}
	}
	h.pulses.silent.Store(&silent)
	if door := h.gossip.door.Load(); door != nil && len(silent) != len(before) {
		(*door).Relist()
	}
}

// Heirs returns the machines that would take over a group that leads here, the likelier first. They may
// be doing so if this one is cutOff: a majority have just fallen silent together. One that was silent long
// before the others is dead, and elects nobody. A group whose
// handover has been announced counts as cut off too, so that its peers dial the heir.
func (h *Host) Heirs(id GroupID) (heirs []int, cutOff bool) {
	c := h.pulses.crews.Load()
	if c == nil {
		return nil, false
	}
	membership, held := c.of[id]
	if !held {
		return nil, false
	}
	heirs = core.Heirs(membership, id, h.cfg.Self, h.cfg.machines(), c.zones)
	heirs = preferring(heirs, func(machine int) bool { return !h.reluctant(machine) })
	if membership.Voters.Len() > core.MinReplicas { // Of three, no heir could take over beside a dead one.
		heirs = preferring(heirs, func(machine int) bool { return h.mesh.Silence(machine) < dialLastAfter })
	}
	if successor, ok := h.Successor(id, h.cfg.Self); ok {
		return preferring(heirs, func(machine int) bool { return machine == successor }), true
	}
	return heirs, h.pulses.lostTogether(heirs) >= membership.Voters.Majority()
}

// preferring moves the machines that pass a test to the front, and otherwise keeps their order.
func preferring(machines []int, preferred func(machine int) bool) []int {
	var first, rest []int
	for _, machine := range machines {
		if preferred(machine) {
			first = append(first, machine)
		} else {
			rest = append(rest, machine)
		}
	}
	return append(first, rest...)
}

// missed returns the beats for which a mate has been silent, or zero.
func (p *pulses) missed(machine int) int {
	if silent := p.silent.Load(); silent != nil {
		return (*silent)[machine]
	}
	return 0
}

// lostTogether counts the machines that fell silent at about the same time as the last of them did.
func (p *pulses) lostTogether(machines []int) int {
	var beats []int
	for _, machine := range machines {
		if missed := p.missed(machine); missed > 0 {
			beats = append(beats, missed)
		}
	}
	if len(beats) == 0 {
		return 0
	}
	latest := slices.Min(beats)
	return len(slices.DeleteFunc(beats, func(missed int) bool { return missed > latest+togetherBeats }))
}

// Suspect reports whether another machine has been too quiet for one that leads a group.
func (h *Host) Suspect(machine int) bool {
	if slices.Contains(h.pulses.mates(), machine) {
		return h.mesh.HungUp(machine) || h.mesh.Silence(machine) > mateSuspectAfter
	}
	return h.mesh.Silence(machine) > suspectAfter
}
