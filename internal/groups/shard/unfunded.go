package shard

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel"
)

// Bounds on channels that peers have opened and not yet funded. Those cost nothing, and nor do node
// keys, so whatever is open to strangers can be filled by one.
const (
	maxUnfundedPerPeer = 512
	// A shard has its share of maxUnfunded, since one machine may have to load them all. That binds neither a peer
	// that we dial, nor the first ownUnfunded of one that has a channel on chain with us.
	maxUnfunded         = 49_152
	maxUnfundedPerShard = 4096
	// minUnfundedPerShard keeps one peer from filling a shard, even with pushes, or crowding it.
	minUnfundedPerShard = 2 * maxUnfundedPerPeer
	ownUnfunded         = 8
	// maxRepayments bounds what those channels of a shard say that they pay back. One can name 483, which outweigh it tenfold.
	maxRepayments = 4096
	// shedFrom leaves room for the peers that are exempt from that.
	shedFrom = 4 * maxRepayments
	// In a shard that is three quarters full, those that hold nothing of ours are kept for crowdedBlocks only.
	crowdedBlocks = 144
)

func (s *host) unfundedLimit() int {
	return min(maxUnfundedPerShard, max(minUnfundedPerShard, s.slots.Share(maxUnfunded)))
}

// unfunded counts Unproven channels.
type unfunded struct{ all, pushing, repayments int }

func (u *unfunded) count(channels ...*entry) *unfunded {
	for _, e := range channels {
		if e.Opening.Unproven() {
			u.all, u.repayments = u.all+1, u.repayments+len(e.Opening.Repays)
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
func (s *shard) noRoom(r *remote, m *lnwire.OpenChannel) string {
	const full = "too many channels are waiting for their funding"
	own := new(unfunded).count(r.channels...).all
	for _, e := range r.channels {
		if e.Opening.OnTrustUnmined() && !e.Opening.Unproven() {
			own++
		}
	}
	switch {
	case own >= maxUnfundedPerPeer:
		return full
	case len(r.addrs) > 0, own < ownUnfunded && slices.ContainsFunc(r.channels, func(e *entry) bool { return !e.Opening.Unfunded() }):
		return ""
	}
	switch u, limit := s.unfundedNow(), s.unfundedLimit(); {
	case u.all >= limit:
		return full
	case len(m.Repays) > 0 && u.repayments+len(m.Repays) > maxRepayments:
		return "too many repayments are waiting for their funding"
	case m.Push > 0 && u.pushing >= limit/2: // they would pay us, and so are kept however crowded the shard is
		return "too many channels with a push are waiting for their funding; one without can be opened"
	}
	return ""
}

// shedRepayments drops from a loaded channel what 0.4.0, which had no bound, has stored past ours. Its push is paid all the same.
func (u *unfunded) shedRepayments(c *channel.Channel, r *remote) {
	if !c.Opening.Unproven() || len(r.addrs) > 0 {
		return
	}
	if u.repayments += len(c.Opening.Repays); u.repayments > shedFrom {
		c.Opening.Repays = nil
	}
}

// makeRoom has a crowded shard give up the old unfunded channels that hold nothing of ours.
func (s *shard) makeRoom() (changed bool) {
	crowded := s.unfundedLimit() * 3 / 4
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
