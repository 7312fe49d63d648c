package shard

import (
	"time"

	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groups/shard/service"
)

// loadMeter is the service that measures a hub's shard, so that a busy one can be split.
type loadMeter struct {
	*host
	since, stepBegan time.Time
	busy             time.Duration
	// The Boyer-Moore majority vote finds a peer that sends most of the messages, with no count for each peer. candidate
	// is ahead by margin, and has sent so many since it became the candidate.
	candidate              *remote
	margin, sent, messages int
}

func (m *loadMeter) start(r *service.Registry) {
	if !m.Coordinator || m.Clock == nil {
		return
	}
	m.since = m.Clock()
	service.Answer(r, m.read)
	r.OnStep(service.Finish, m.endStep)
}

func (m *loadMeter) beginStep() {
	if !m.since.IsZero() {
		m.stepBegan = m.Clock()
	}
}

func (m *loadMeter) endStep() (wake time.Time) {
	m.busy += m.Clock().Sub(m.stepBegan)
	return wake
}

func (m *loadMeter) count(from *remote, messages int) {
	m.messages += messages
	switch {
	case from == m.candidate:
		m.margin, m.sent = m.margin+messages, m.sent+messages
	case messages <= m.margin:
		m.margin -= messages
	default:
		m.candidate, m.margin, m.sent = from, messages-m.margin, messages
	}
}

// busiest returns nil unless one peer is sure to have sent most of the messages.
func (m *loadMeter) busiest() *remote {
	if 2*m.sent > m.messages {
		return m.candidate
	}
	return nil
}

func (m *loadMeter) read(*op.GetLoad) *op.Load {
	load := &op.Load{Channels: m.table.Len() + m.pager.evicted.Len(), Busy: m.busy, Span: m.stepBegan.Sub(m.since)}
	if hot := m.busiest(); hot != nil {
		load.Hot = new(m.slots.OfKey(hot.id[:]))
	}
	*m = loadMeter{host: m.host, since: m.stepBegan, stepBegan: m.stepBegan}
	return load
}
