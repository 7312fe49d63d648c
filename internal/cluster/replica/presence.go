package replica

import (
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// A link that is up shows only that a process listens. A machine counts for more once its reports show that it hears
// this one and runs its groups.

const (
	// A report, and its echo of one of ours, count for answerLife.
	answerLife = 3 * time.Second
	// goneAfter is how long a machine must have given no sign of life before an override goes on without it.
	goneAfter = 10 * time.Second
)

// Linked reports whether this machine has a link of its own to another one, or is that one.
func (h *Host) Linked(machine int) bool { return machine == h.cfg.Self || h.mesh.Connected(machine) }

// Detour returns the machine through which this one reaches another, if their own link is down or avoided, and there is one.
func (h *Host) Detour(machine int) (through int, ok bool) {
	if machine == h.cfg.Self {
		return 0, false
	}
	return h.mesh.Detour(machine)
}

// reaches reports whether there is any way to a machine.
func (h *Host) reaches(machine int) bool {
	_, detour := h.Detour(machine)
	return detour || h.Linked(machine)
}

// runsGroups reports whether this machine has added its groups, and no worker hangs.
func (h *Host) runsGroups() bool { return h.added.Load() && h.stuckWorker() == nil }

func (h *Host) answers(machine int) bool {
	if machine == h.cfg.Self {
		return h.runsGroups()
	}
	theirs := h.heard(machine)
	_, hearsUs := theirs.Echoes[h.cfg.Self]
	return hearsUs && theirs.RunsGroups && time.Since(theirs.at) < answerLife && h.reaches(machine) && !h.mesh.HungUp(machine)
}

// working reports whether a machine answers, and can store what it is sent.
func (h *Host) working(machine int) bool {
	if machine == h.cfg.Self {
		return h.answers(machine) && !h.DiskHung()
	}
	return h.answers(machine) && !h.heard(machine).DiskHung
}

// joined reports whether another machine has said that none of its groups waits, and has not restarted since.
func (h *Host) joined(machine int) bool {
	theirs := h.heard(machine)
	return h.answers(machine) && theirs.Joined && theirs.Echoes[h.cfg.Self] > h.mesh.ConnectedAt(machine).Sub(h.gossip.born)
}

// lookout keeps what the Cores have been told of another machine.
type lookout struct {
	reach   core.Reach
	stopped bool
	// quiet is counted in watches, so that a stall of this machine adds nothing.
	quiet time.Duration
}

func (h *Host) watchMachine(machine int, l *lookout) {
	was := *l
	if l.quiet += watchEvery; h.reaches(machine) || h.mesh.Silence(machine) < watchEvery {
		l.quiet = 0
	}
	switch l.stopped = h.mesh.Refuses(machine); {
	case h.answers(machine):
		l.reach = core.Answering
	case l.quiet >= goneAfter:
		l.reach = core.Gone
	default:
		l.reach = core.Doubtful
	}
	if now := *l; now.reach != was.reach || now.stopped != was.stopped {
		h.tellCores(func(c *core.Core) {
			c.SetReach(machine, now.reach)
			c.SetStopped(machine, now.stopped)
		})
	}
}
