package shard

import (
	"slices"

	"harborlane.example/spliced/internal/ln"
)

// Bounds on channels that peers have opened and not yet funded. Those cost nothing, and nor do node
// keys, so whatever is open to strangers can be filled by one.
const (
	maxUnfundedPerPeer = 512
	// maxUnfundedPerShard binds neither a peer that we dial, nor the first ownUnfunded of one that has
	// a channel on chain with us.
	maxUnfundedPerShard = 4096
	ownUnfunded         = 8
	// maxPushing bounds those that would pay us, and so must be kept however crowded the shard is.
	maxPushing = maxUnfundedPerShard / 2
	// From crowded on, the others are kept for crowdedBlocks only.
	crowded       = maxUnfundedPerShard * 3 / 4
	crowdedBlocks = 144
)

// unfunded counts Unproven channels.
type unfunded struct{ all, pushing int }

func (u *unfunded) count(channels ...*entry) *unfunded {
	for _, e := range channels {
		if e.Opening.Unproven() {
			u.all++
			if e.Balance() > 0 {
				u.pushing++
			}
		}
	}
	return u
}

// unfundedNow walks the active channels once in a Step at most, however many proposals come.
func (s *shard) unfundedNow() *unfunded {
	if s.intake.unfunded == nil {
		s.intake.unfunded = new(unfunded).count(s.table.Active()...)
	}
	return s.intake.unfunded
}

// noRoom says why a peer cannot open another channel now, or nothing if it can.
func (s *shard) noRoom(r *remote, push ln.Msat) string {
	const full = "too many channels are waiting for their funding"
	switch own := new(unfunded).count(r.channels...).all; {
	case own >= maxUnfundedPerPeer:
		return full
	case len(r.addrs) > 0, own < ownUnfunded && slices.ContainsFunc(r.channels, func(e *entry) bool { return !e.Opening.Unfunded() }):
		return ""
	}
	switch u := s.unfundedNow(); {
	case u.all >= maxUnfundedPerShard:
		return full
	case push > 0 && u.pushing >= maxPushing:
		return "too many channels with a push are waiting for their funding; one without can be opened"
	}
	return ""
}

// makeRoom has a crowded shard give up the old unfunded channels that hold nothing of ours.
func (s *shard) makeRoom() (changed bool) {
	// A block that we have yet to read may hold their fundings.
	if len(s.table.Active()) < crowded || s.shared.Height < s.shared.Tip {
		return false
	}
	if new(unfunded).count(s.table.Active()...).all < crowded {
		return false
	}
	for _, e := range s.table.Active() {
		if e.Opening.Unproven() && e.Balance() == 0 && len(e.remote.addrs) == 0 && s.shared.Height >= e.Opening.Since+crowdedBlocks {
			s.table.Touch(e)
			e.Abandon("the funding transaction did not confirm, and others are waiting")
			changed = true
		}
	}
	return changed
}
