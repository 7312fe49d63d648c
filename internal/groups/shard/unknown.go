package shard

import (
	"harborlane.example/spliced/internal/lnwire"
)

// maxUnanswered bounds the channels that a connection remembers. The rest are answered on a later one.
const maxUnanswered = 512

// answerUnknown has a peer close a channel that we have no record of. If that must wait, it does so for the operator's order.
func (s *lostChannels) answerUnknown(r *remote, message lnwire.ChannelMessage) {
	m, resumes := message.(*lnwire.ChannelReestablish)
	said := len(r.conn.Out)
	if resumes {
		s.disown(r, m)
	}
	switch {
	case !s.spares(message):
		r.refuse(message.Channel(), "unknown channel")
	case resumes && len(r.unanswered) < maxUnanswered:
		r.unanswered = append(r.unanswered, &lnwire.ChannelReestablish{On: m.On, NextCommitment: m.NextCommitment})
		fallthrough
	default:
		r.conn.Out = r.conn.Out[:said]
	}
}

// confessLoss answers a list of what the peer has received in a channel that we have lost. It would take our silence for a refund.
func (s *lostChannels) confessLoss(r *remote, message lnwire.ChannelMessage) {
	if m, isList := message.(*lnwire.PaidHTLCs); isList && !m.Reply && len(m.Received) > 0 && s.lostRecords() {
		r.tellAboutClose(&lnwire.PaidHTLCs{On: m.On, Reply: true, Stale: true})
	}
}

// spares reports whether an unknown channel is left open. While we are halted, the directory that has it may yet be put
// back. But one that has ever had an update may have HTLCs, which cannot wait.
func (s *lostChannels) spares(message lnwire.ChannelMessage) bool {
	m, resumes := message.(*lnwire.ChannelReestablish)
	return s.trust.Halted && (!resumes || m.NextCommitment <= 1)
}

// answerWithheld follows that order.
func (s *lostChannels) answerWithheld() {
	for _, id := range s.peers.ids() {
		r := s.peers[id]
		if r.conn == nil || r.unanswered == nil {
			continue
		}
		counted := r.disowned
		r.disowned = 0
		for _, m := range r.unanswered {
			s.insist(r, m.ID)
			s.answerUnknown(r, m)
		}
		r.disowned, r.unanswered = max(r.disowned, counted), nil
		s.flush(r)
	}
}
