package channels

import (
	"slices"

	"harborlane.example/spliced/internal/protocol/channel"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// maxUnanswered bounds the channels that a connection remembers. The rest are answered on a later one.
const maxUnanswered = 512

// answerUnknown has a peer close a channel that we have no record of. If that must wait, it does so for the operator's order.
func (s *lostChannels) answerUnknown(r *Peer, message lnwire.ChannelMessage) {
	m, resumes := message.(*lnwire.ChannelReestablish)
	said := len(r.Conn().Out)
	if resumes {
		s.disown(r, m)
	}
	switch {
	case !s.spares(message):
		r.Refuse(message.Channel(), "unknown channel")
	case resumes && len(r.unanswered) < maxUnanswered:
		r.unanswered = append(r.unanswered, &lnwire.ChannelReestablish{On: m.On, NextCommitment: m.NextCommitment})
		fallthrough
	default:
		r.Conn().Out = r.Conn().Out[:said]
	}
}

// reportLoss answers a list of what the peer has received in a channel that we have lost. It would take our silence for a refund.
func (s *lostChannels) reportLoss(r *Peer, message lnwire.ChannelMessage) {
	if m, isList := message.(*lnwire.PaidHTLCs); isList && !m.Reply && len(m.Received) > 0 && s.lostRecords() {
		r.tellAboutClose(&lnwire.PaidHTLCs{On: m.On, Reply: true, Stale: true})
	}
}

// spares reports whether an unknown channel is left open. While we are halted, the directory that has it may yet be put
// back. But one that has ever had an update may have HTLCs, which cannot wait.
func (s *lostChannels) spares(message lnwire.ChannelMessage) bool {
	m, resumes := message.(*lnwire.ChannelReestablish)
	return s.Gate.Halted && (!resumes || m.NextCommitment <= 1)
}

// answerWithheld follows that order.
func (s *lostChannels) answerWithheld() {
	for _, id := range s.PeerIDs() {
		r := s.Peer(id)
		if r.Conn() == nil || r.unanswered == nil {
			continue
		}
		counted := r.disowned
		r.disowned = 0
		for _, m := range r.unanswered {
			s.insist(r, m.ID)
			s.answerUnknown(r, m)
		}
		r.disowned, r.unanswered = max(r.disowned, counted), nil
		s.Flush(r)
	}
}

// disown answers channel_reestablish for a channel that we have no record of.
func (s *lostChannels) disown(r *Peer, m *lnwire.ChannelReestablish) {
	answer := channel.Disown(s.Shared, m)
	if answer == nil {
		return
	}
	r.Conn().Out = append(r.Conn().Out, answer...)
	if !slices.ContainsFunc(r.Channels(), func(e *Channel) bool { return e.Recovers() && e.ID == m.ID }) {
		r.countDisowned(m.NextCommitment > 1 || m.NextRevocation > 0) // the first commitments have no HTLC
		s.watchForAgreedClose(r, m.ID)
		s.receipts.want(r)
	}
	if s.search != nil {
		s.noteResumed(r.id, m.ID)
		s.search.leads.suspect(r.id, s.payout(r))
		s.countOpen(r, max(r.disowned, s.search.leads.open(r.id)))
	}
}

// countOpen stores how many lost channels a peer has yet to close. A new connection lowers that only at its follow-up.
func (s *lostChannels) countOpen(r *Peer, count int) {
	if s.lostRecords() && (r.Dialled() || count == 0) {
		s.search.leads.setOpen(r.id, min(count, maxBackups))
	}
}
