package replica

import (
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/cluster/replica/core"
)

// A handover that is not urgent is announced first, in the reports that machines exchange. Meanwhile the heir
// indexes the group's records, and the group's peers make their handshakes with it while their old links still work.
// Like a wish, an announcement can only cost time if it is wrong.
const (
	// handoverNotice is enough for a phone to hear of it and make a handshake.
	handoverNotice = 2 * roundEvery
	// An announcement stands for a round after that, while the lead moves.
	announcedFor = handoverNotice + roundEvery
)

// announcements are the handovers that this machine has announced.
type announcements struct {
	mu   sync.Mutex
	list []announcement
}

type announcement struct {
	core.Wish
	at    time.Time
	begun bool
}

// age rounds to whole rounds, which is when the list is looked at.
func (a announcement) age(now time.Time) time.Duration { return now.Sub(a.at).Round(roundEvery) }

func (a *announcements) add(w core.Wish, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = append(a.list, announcement{Wish: w, at: now})
}

// due returns each handover once, when its notice is up, and forgets those that should be over.
func (a *announcements) due(now time.Time) (wishes []core.Wish) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = slices.DeleteFunc(a.list, func(one announcement) bool { return one.begun && one.age(now) >= announcedFor })
	for i, one := range a.list {
		if !one.begun && one.age(now) >= handoverNotice {
			a.list[i].begun, wishes = true, append(wishes, one.Wish)
		}
	}
	return wishes
}

// wishes leaves out any that are stale, because whoever calls due is stuck.
func (a *announcements) wishes(now time.Time) (all []core.Wish) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, one := range a.list {
		if one.age(now) <= announcedFor {
			all = append(all, one.Wish)
		}
	}
	return all
}

// asIfDone returns the groups as they will be after the handovers.
func asIfDone(groups []GroupStatus, handovers []core.Wish) []GroupStatus {
	groups = slices.Clone(groups)
	for i, g := range groups {
		for _, w := range handovers {
			if w.Group == g.ID {
				groups[i].Leader, groups[i].Behind = w.To, g.Membership.Members() // so that it is not moved again
			}
		}
	}
	return groups
}

// noteAnnounced gathers what all machines have announced.
func (h *Host) noteAnnounced() {
	all := h.gossip.announcing.wishes(time.Now())
	for _, theirs := range h.recentReports() {
		all = append(all, theirs.Handovers...)
	}
	h.gossip.announced.Store(&all)
}

// Successor returns the machine to which a group's leader is about to hand it over, if there is one.
func (h *Host) Successor(id GroupID, leader int) (machine int, ok bool) {
	if all := h.gossip.announced.Load(); all != nil {
		for _, w := range *all {
			if w.Group == id && w.From == leader {
				return w.To, true
			}
		}
	}
	return core.Nobody, false
}

func (h *Host) announce(w core.Wish) {
	h.gossip.announcing.add(w, time.Now())
	h.gossip.news.Ring()
	h.gossip.due.Ring()
}

func (h *Host) advise(w core.Wish) {
	h.worker(w.Group).Resume(core.Routine(func(c *core.Core) { c.Steer(w) }))
}

// AnnounceStop begins to hand over the groups that lead here, with notice to their peers. HandOver must follow.
func (h *Host) AnnounceStop(ids []GroupID) {
	if !h.cfg.clustered() || h.crowd().Open == 0 {
		return
	}
	var wishes []core.Wish
	for _, g := range h.Status() {
		heirs, _ := h.Heirs(g.ID)
		heirs = slices.DeleteFunc(heirs, func(m int) bool { return h.Suspect(m) || h.reluctant(m) || slices.Contains(g.Behind, m) })
		if g.Leader == h.cfg.Self && len(heirs) > 0 && slices.Contains(ids, g.ID) {
			w := core.Wish{Group: g.ID, Epoch: g.Membership.Epoch, Kind: core.MoveLead, From: h.cfg.Self, To: heirs[0]}
			h.announce(w)
			wishes = append(wishes, w)
		}
	}
	if len(wishes) == 0 {
		return
	}
	select {
	case <-time.After(handoverNotice):
	case <-h.stopping:
	}
	for _, w := range wishes {
		h.advise(w)
	}
}
