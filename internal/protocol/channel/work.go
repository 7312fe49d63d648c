package channel

import (
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// One short message can set off the work of a whole channel: a signature for each HTLC on each funding, or
// the storing of all their onions. That work is counted in HTLCs, and a Step takes only so much of it.
const (
	// lightWork is not counted, since a Step's quota of messages bounds it.
	lightWork = 8
	// mostStrain can be passed by one channel's work.
	mostStrain = 4096
)

// Strain is the heavy work of one kind that a Step has taken on.
type Strain int

// Admits reports whether the Step has room for some work, and counts it if so.
func (s *Strain) Admits(work int) bool {
	switch {
	case work <= lightWork:
	case *s >= mostStrain:
		return false
	default:
		*s += Strain(work)
	}
	return true
}

// turnGap is the time between two Steps' shares of the HTLCs that one block ends.
const turnGap = 10 * time.Millisecond

// takeTurn reports whether the Step's record has room for the end of some HTLCs. If not, the channel is advanced again when those before it are done.
func (c *Channel) takeTurn(htlcs int) bool {
	ahead := c.env.Ending / mostStrain
	if c.env.Ending += Strain(htlcs); ahead > 0 {
		c.turn = c.env.Now.Add(time.Duration(ahead) * turnGap)
	}
	return ahead == 0
}

// resumeTurn begins each Advance.
func (c *Channel) resumeTurn() {
	if c.turn.IsZero() {
		return
	}
	if c.turn = (time.Time{}); c.isOpen() {
		c.checkExpiries()
	}
}

func (c *Channel) signingWork() int { return len(c.commits.HTLCs()) * (1 + c.Splicer.CandidateCount()) }

// Work is what a message may cost, beyond reading it.
func (c *Channel) Work(m lnwire.Message) int {
	if list, ok := m.(*lnwire.PaidHTLCs); ok && len(list.Sought) > 0 {
		return c.searchWork() + len(list.Sought) + c.Work(&lnwire.PaidHTLCs{HTLCs: list.HTLCs, Received: list.Received})
	}
	if r := c.resolver(); r != nil {
		return r.work(m)
	}
	switch m.(type) {
	case *lnwire.UpdateAddHTLC, *lnwire.UpdateAddShort, *lnwire.UpdateFulfillHTLC, *lnwire.UpdateFailHTLC,
		*lnwire.UpdateFailMalformedHTLC, *lnwire.StartBatch, *lnwire.PreimageNotice:
		return 0
	case *lnwire.CommitmentSigned:
		if s := c.session; s != nil && s.batch != nil && len(s.batch.sigs)+1 < s.batch.size {
			return 0
		}
		return c.signingWork()
	case *lnwire.ChannelReestablish:
		return c.signingWork()
	}
	return len(c.commits.HTLCs())
}

// ExpectsList reports whether one more paid_htlcs is within what an honest peer sends, and counts it. It sends its whole list for each HTLC
// that it learns to be paid, and in answer to each of ours.
func (c *Channel) ExpectsList() bool {
	r := c.resolver()
	if r == nil || r.lists >= 3*len(c.commits.HTLCs()) {
		return false
	}
	r.lists++
	return true
}

// work counts the testimony too, since any message has the Monitor go through all of its state.
func (r *resolver) work(m lnwire.Message) int {
	work := len(r.frozen.HTLCs) + r.monitor.Heard()
	if list, ok := m.(*lnwire.PaidHTLCs); ok {
		work += len(list.HTLCs) + len(list.Received)
	}
	return work
}

// UnsignedOffers counts the HTLCs that a disconnection would take back.
func UnsignedOffers(c *Channel) int {
	if !c.Online() {
		return 0
	}
	return c.commits.UnsignedOffers()
}
