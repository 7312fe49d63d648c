package shard

import (
	"cmp"
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/splice"
)

// To punish a revoked commitment, a channel keeps about 30 bytes of every HTLC until its funding output is spent.
// So a node splices a busy channel from time to time, which *renews* it. See journal/penalty-history.md.
const (
	// DefaultRenewAfter is the HTLCs on one funding output after which that is due.
	DefaultRenewAfter = 10_000_000
	// renewalFeeLimit is what a renewal may cost, for each time that the channel has passed that number.
	renewalFeeLimit ln.Sat = 10_000
	// renewalPeriod is the blocks in which a channel has at most one, so that neither failures nor a flood of HTLCs can run up fees.
	renewalPeriod = 72
	// mostOverdue is how many times a channel may pass that number before it is closed.
	mostOverdue = 10
)

// renewals is the service that bounds the penalty history of each channel.
type renewals struct{ *host }

// block comes while the channels that have been used since the last block are still active.
func (s renewals) block() { s.review(s.table.Active()) }

// disconnecting comes before a peer's channels go offline, since it may be away whenever a block comes.
func (s renewals) disconnecting(r *remote) { s.review(r.channels) }

// review renews no channel that has a candidate, whose lock will renew it. A mere request of the peer's may never be carried out.
func (s renewals) review(channels []*entry) {
	if !s.forwards() || s.trust.Halted || s.shared.Height < s.shared.Tip {
		return
	}
	limit := cmp.Or(s.RenewAfter, DefaultRenewAfter)
	most := cmp.Or(s.CloseAfter, max(mostOverdue*limit, DefaultRenewAfter))
	for _, e := range channels {
		count, status := channel.HTLCsOnFunding(e.Channel), e.Status()
		switch force := count >= most+most/mostOverdue; { // a peer can leave our shutdown unanswered, and go on adding HTLCs
		case count >= most && (status == op.ChannelOpen || force && status == op.ChannelClosing):
			s.table.Touch(e)
			channel.CloseForHistory(e.Channel, force)
		case count >= limit && status == op.ChannelOpen && e.Online() && e.Request == nil && e.Splicer.CandidateCount() == 0:
			s.renew(e, renewalFeeLimit*ln.Sat(min(count/limit, mostOverdue)))
		}
	}
}

func (s renewals) renew(e *entry, feeLimit ln.Sat) {
	s.table.Touch(e)
	key := fmt.Sprintf("renewal-%v-%d", e.Alias, s.shared.Height/renewalPeriod)
	if _, err := e.Splicer.RequestSplice(&op.RequestSplice{Key: key, Channel: e.Alias, Amount: splice.MinOutput, FeeLimit: feeLimit, Mode: op.SpliceAuto, ByRule: true}); err != nil {
		s.complain(e.remote, "a channel's penalty history is past its limit, and the channel cannot be spliced", "channel", e.Alias.String(), "reason", err.Message)
	}
}
