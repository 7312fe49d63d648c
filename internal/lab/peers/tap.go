package peers

import (
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	link "harborlane.example/spliced/internal/peer"
)

// The steps that a message stands for, by its direction. AttemptQuiet also adopts the draft, so it
// is the build step too.
var (
	sentSteps = map[lnwire.Type]workload.Step{
		lnwire.TypeAttemptQuiet:  workload.StepQuiesce,
		lnwire.TypeAttemptSigned: workload.StepCommitSig,
		lnwire.TypeTxSignatures:  workload.StepInputSig,
		lnwire.TypeSpliceLocked:  workload.StepLocked,
	}
	receivedSteps = map[lnwire.Type]workload.Step{
		lnwire.TypeAttemptSigned: record.HubCommitSig,
		lnwire.TypeCandidateSent: workload.StepBroadcast,
		lnwire.TypeSpliceLocked:  record.HubLocked,
	}
)

// tapped is a member's connection. It records the splice steps that pass, and misbehaves before the
// one that the schedule names.
type tapped struct {
	link.Stream
	peer   *peer
	closed chan struct{}
	once   sync.Once
}

func (p *peer) tap(_ ln.NodeID, s link.Stream) link.Stream {
	if len(p.members) == 0 {
		return s
	}
	return &tapped{Stream: s, peer: p, closed: make(chan struct{})}
}

func stepOf(steps map[lnwire.Type]workload.Step, data []byte) (record.Step, bool) {
	kind, _ := lnwire.TypeOf(data)
	step := record.Step{Step: steps[kind]}
	if step.Step == "" {
		return step, false
	}
	message, err := lnwire.Decode(data)
	if err != nil {
		return step, false
	}
	step.Channel = message.(lnwire.ChannelMessage).Channel()
	switch m := message.(type) {
	case *lnwire.TxSignatures:
		step.TxID = m.TxID
	case *lnwire.SpliceLocked:
		step.TxID = m.TxID
	case *lnwire.CandidateSent:
		step.TxID = m.TxID
	}
	return step, true
}

func (t *tapped) Read() ([]byte, error) {
	data, err := t.Stream.Read()
	if err != nil {
		return nil, err
	}
	if step, ok := stepOf(receivedSteps, data); ok {
		if bad := t.peer.badBefore(step); bad != nil {
			if t.peer.misbehave(bad); bad.Act == workload.Vanish {
				return nil, net.ErrClosed
			}
		}
		t.took(step)
	}
	return data, nil
}

func (t *tapped) Write(messages [][]byte) error {
	for i, data := range messages {
		step, ok := stepOf(sentSteps, data)
		if !ok {
			continue
		}
		if bad := t.peer.badBefore(step); bad != nil {
			err := t.send(messages[:i])
			if t.peer.misbehave(bad); err != nil {
				return err
			}
			return t.Write(messages[i:])
		}
	}
	return t.send(messages)
}

// send waits out any stall, then writes.
func (t *tapped) send(messages [][]byte) error {
	if len(messages) == 0 {
		return nil
	}
	t.peer.mu.Lock()
	stall, gone := t.peer.stalled-t.peer.now(), t.peer.now() < t.peer.gone
	t.peer.mu.Unlock()
	if gone {
		return net.ErrClosed
	}
	if stall > 0 {
		select {
		case <-time.After(stall):
		case <-t.closed:
			return net.ErrClosed
		}
	}
	for _, data := range messages {
		if step, ok := stepOf(sentSteps, data); ok {
			t.took(step)
		}
	}
	return t.Stream.Write(messages)
}

func (t *tapped) Close() error {
	t.once.Do(func() { close(t.closed) })
	return t.Stream.Close()
}

func (t *tapped) took(step record.Step) {
	step.At = t.peer.now()
	t.peer.note(func() { t.peer.log.Steps = append(t.peer.log.Steps, step) })
}

// badBefore returns, once, the misbehaviour that the schedule puts before this step.
func (p *peer) badBefore(step record.Step) *workload.Bad {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	for _, m := range p.members {
		bad := m.plan.Bad
		if bad == nil || m.acted || now >= p.plan.Duration || p.channel(m.Channel).ID != step.Channel {
			continue
		}
		atStep := bad.Step == step.Step || bad.Step == workload.StepBuild && step.Step == workload.StepQuiesce
		if atStep && (bad.Step == workload.StepLocked || now >= m.wave.RoundStart(bad.Round)) {
			m.acted = true
			return bad
		}
	}
	return nil
}

// misbehave starts a stall or an absence, which covers the whole peer.
func (p *peer) misbehave(bad *workload.Bad) {
	p.mu.Lock()
	now := p.now()
	end := min(now+bad.For, p.plan.Duration)
	for _, m := range p.members {
		m.Misbehaved = m.Misbehaved || m.status != "" && !m.finished()
	}
	if bad.Act == workload.Stall {
		p.stalled = max(p.stalled, end)
	} else {
		p.gone = max(p.gone, end)
	}
	conns := slices.Collect(maps.Keys(p.conns))
	p.mu.Unlock()

	episode := record.Episode{Peer: p.number, Act: bad.Act, Step: bad.Step, Span: workload.Span{Start: now, End: end}}
	p.note(func() { p.log.Episodes = append(p.log.Episodes, episode) })
	if bad.Act == workload.Vanish {
		for _, conn := range conns {
			conn.Vanish(p.clock().Zero.Add(end))
		}
	}
	p.poke()
}
