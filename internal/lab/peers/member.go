package peers

import (
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// FeeLimit is the most that a member will pay for its splice: enough for 1,000 vB at the market's peak.
func FeeLimit(w *workload.Workload) ln.Sat { return max(50_000, ln.Sat(1000*w.Chain.FeeRate.Peak())) }

// member is a peer's part in one wave. The peer's mutex guards it.
type member struct {
	record.Splice
	plan   workload.Member
	wave   *workload.Wave
	status op.SpliceStatus
	// acted says that it has misbehaved as the schedule told it to.
	acted bool
	// lodged says that it is to sleep, and that its request has left.
	lodged bool
	// earlier and later are the same channel's neighbouring requests, if it has any.
	earlier, later *member
	// offered is what it last put up for a settlement.
	offered []lnwire.ProvenInput
}

func (p *peer) enrol(wave int, plan workload.Member) {
	m := &member{Splice: record.Splice{Wave: wave, Channel: plan.Channel}, plan: plan, wave: &p.plan.Waves[wave]}
	for _, other := range p.members {
		if other.Channel == m.Channel && other.later == nil {
			m.earlier, other.later = other, m
		}
	}
	p.members = append(p.members, m)
}

func spliceKey(s *record.Splice) string {
	return fmt.Sprintf("wave %d channel %d", s.Wave+1, s.Channel)
}

func (m *member) finished() bool {
	return m.status == op.SpliceLocked || m.status == op.SpliceCancelled || m.status == op.SpliceFailed
}

// connectAt is when its user opens the app.
func (m *member) connectAt() time.Duration {
	if m.plan.Asleep {
		return m.plan.AskAt - memberLead
	}
	return m.wave.At - memberLead
}

func (p *peer) splicesIn() bool {
	return slices.ContainsFunc(p.members, func(m *member) bool { return m.plan.Amount > 0 })
}

// awaitTurn waits until the member is to ask. One whose earlier splice did not lock never does.
func (p *peer) awaitTurn(m *member) (asks bool) {
	for at, waiting := m.plan.AskAt, true; waiting && p.clock().Until(p.ctx, at); at = p.now() + recheck {
		p.locked(func() {
			asks = m.earlier == nil || m.earlier.status == op.SpliceLocked
			waiting = !asks && !m.earlier.finished()
			if !waiting && !asks {
				m.status, m.Misbehaved = op.SpliceCancelled, m.earlier.Misbehaved
			}
		})
	}
	p.poke()
	return asks
}

func (p *peer) ask(m *member) {
	if !p.awaitTurn(m) {
		return
	}
	asked := p.must("ask for a splice", func() error {
		_, err := p.node().RequestSplice(p.ctx, &op.RequestSplice{
			Key: spliceKey(&m.Splice), Channel: p.channel(m.Channel).PeerAlias, Amount: m.plan.Amount, FeeLimit: FeeLimit(p.plan.Workload),
		})
		return err
	})
	p.locked(func() {
		m.Asked = asked
		if asked.Code != "" {
			m.status = op.SpliceFailed
		}
	})
	if m.plan.Asleep {
		p.must("see its request reach the hub", func() error { return p.lodge(m) })
	}
}

// lodge lets a member go to sleep once its channel is online. It is then needed until the hub has the request.
func (p *peer) lodge(m *member) error {
	for ; ; p.clock().Until(p.ctx, p.clock().Now()+recheck) {
		channels, err := p.node().ListChannels(p.ctx, &op.ListChannels{})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(channels, func(c op.Channel) bool { return c.ID == p.channel(m.Channel).ID && c.Online && c.Synced }) {
			break
		}
	}
	p.locked(func() { m.lodged = true })
	p.poke()
	return nil
}

// sawCandidate lets a member go back to sleep. It needs mu.
func (p *peer) sawCandidate() {
	p.summons.until = 0
	p.poke()
}

func (p *peer) spliceChanged(e *op.Splice) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.members {
		if spliceKey(&m.Splice) != e.Key || m.status == e.Status || m.finished() {
			continue
		}
		m.status = e.Status
		m.Changes = append(m.Changes, record.SpliceChange{At: p.now(), Status: e.Status})
		if m.Misbehaved && e.Status == op.SpliceQueued {
			p.spawn(func() { p.withdraw(m) })
		}
	}
	p.poke()
}

// withdraw cancels the request of a member that misbehaved and was left out, which the node would
// otherwise repeat. If the member has signed again meanwhile, the node refuses, and the splice goes on.
func (p *peer) withdraw(m *member) {
	call, _ := p.clock().Time(func() error {
		_, err := p.node().CancelSplice(p.ctx, &op.CancelSplice{Channel: p.channel(m.Channel).PeerAlias})
		return err
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	m.Cancels = append(m.Cancels, call)
}

func (p *peer) countSplices(progress *Progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.members {
		if m.status == op.SpliceLocked {
			progress.Locked++
		} else if !m.finished() && p.now() >= m.plan.AskAt {
			progress.Splicing++
		}
		if m.status == op.SpliceQueued && !m.Misbehaved && p.now() > m.wave.At {
			progress.Waiting++
		}
	}
}
