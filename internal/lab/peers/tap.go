package peers

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
	link "harborlane.example/spliced/internal/network/peer"
)

// side is the end that sent a message.
type side int

const (
	fromPeer side = iota
	fromHub
)

func (s side) other() side { return 1 - s }

// steps has the step that a message stands for. AttemptQuiet also adopts the draft, so it is the
// build step too.
var steps = [2]map[lnwire.Type]workload.Step{
	fromPeer: {
		lnwire.TypeAttemptQuiet:  workload.StepQuiesce,
		lnwire.TypeAttemptSigned: workload.StepCommitSig,
		lnwire.TypeTxSignatures:  workload.StepInputSig,
		lnwire.TypeSpliceLocked:  workload.StepLocked,
	},
	fromHub: {
		lnwire.TypeAttemptSigned: record.HubCommitSig,
		lnwire.TypeCandidateSent: workload.StepBroadcast,
		lnwire.TypeSpliceLocked:  record.HubLocked,
	},
}

// covers reports whether taking one step counts as taking the wanted one.
func covers(taken, wanted workload.Step) bool {
	return taken == wanted || wanted == workload.StepBuild && taken == workload.StepQuiesce
}

// tapped is a connection of a member, or of any peer in a run with faults. It records what passes,
// and misbehaves before the step that the schedule names.
type tapped struct {
	link.Stream
	peer   *peer
	closed chan struct{}
	once   sync.Once
	// The peer's mutex guards these. They start again with each connection.
	revoked  [2]map[ln.ChannelID]uint64
	attempts map[attempt]chainhash.Hash
}

type attempt struct {
	channel ln.ChannelID
	number  uint32
}

func (p *peer) tap(_ ln.NodeID, s link.Stream) link.Stream {
	if len(p.members) == 0 && !p.tapAll {
		return s
	}
	return &tapped{
		Stream: s, peer: p, closed: make(chan struct{}),
		revoked: [2]map[ln.ChannelID]uint64{{}, {}}, attempts: map[attempt]chainhash.Hash{},
	}
}

// head returns the type of a message, and its channel if it is of a type that has one.
func head(data []byte) (kind lnwire.Type, channel ln.ChannelID) {
	kind, _ = lnwire.TypeOf(data)
	copy(channel[:], data[min(2, len(data)):])
	return kind, channel
}

// badBefore returns, once, the member that is to misbehave before this message.
func (t *tapped) badBefore(from side, data []byte) *member {
	kind, channel := head(data)
	if step := steps[from][kind]; step != "" {
		return t.peer.badBefore(channel, step)
	}
	return nil
}

func (t *tapped) Read() ([]byte, error) {
	data, err := t.Stream.Read()
	if err != nil {
		return nil, err
	}
	if m := t.badBefore(fromHub, data); m != nil {
		t.peer.misbehave(m)
		if m.plan.Bad.Act == workload.Vanish {
			return nil, net.ErrClosed
		}
	}
	t.passed(fromHub, data)
	return data, nil
}

func (t *tapped) Write(messages [][]byte) error {
	for i, data := range messages {
		if m := t.badBefore(fromPeer, data); m != nil {
			err := t.send(messages[:i])
			t.peer.misbehave(m)
			if err != nil {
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
		t.passed(fromPeer, data)
	}
	return t.Stream.Write(messages)
}

func (t *tapped) Close() error {
	t.once.Do(func() { close(t.closed) })
	return t.Stream.Close()
}

// passed records a message. Those of payments are counted without being decoded.
func (t *tapped) passed(from side, data []byte) {
	kind, channel := head(data)
	switch kind {
	case lnwire.TypeCommitmentSigned:
		t.peer.locked(func() { t.signed(from, channel) })
		return
	case lnwire.TypeRevokeAndAck:
		t.peer.locked(func() { t.revoke(from, channel, t.revoked[from][channel]+1) })
		return
	case lnwire.TypeChannelReestablish, lnwire.TypeRollAnswer, lnwire.TypeDraft, lnwire.TypeAttemptStart:
	default:
		if steps[from][kind] == "" {
			return
		}
	}
	// The node that reads a bad message will say so.
	message, _ := lnwire.Decode(data)
	if draft, ok := message.(*lnwire.Draft); ok {
		t.peer.noteDraft(draft.Tx)
		return
	}
	step := record.Step{Channel: channel, Step: steps[from][kind], At: t.peer.now()}
	var recount *record.Recount
	t.peer.locked(func() {
		switch m := message.(type) {
		case *lnwire.ChannelReestablish:
			recount = t.reestablish(from, m)
			if m.FundingLocked != nil {
				step.Step, step.TxID = steps[from][lnwire.TypeSpliceLocked], m.FundingLocked.TxID
				step.Reconnecting = true
			}
		case *lnwire.RollAnswer:
			if member := t.peer.asking(channel); member != nil {
				member.offered = m.Inputs
			}
		case *lnwire.AttemptStart:
			t.attempts[attempt{channel, m.Attempt}] = m.TxID
		case *lnwire.AttemptSigned:
			step.TxID = t.attempts[attempt{channel, m.Attempt}]
		case *lnwire.TxSignatures:
			step.TxID = m.TxID
			t.peer.transcript(channel).bind(m.TxID)
		case *lnwire.SpliceLocked:
			step.TxID = m.TxID
		case *lnwire.CandidateSent:
			// News of an earlier candidate is not what the phone has come for.
			step.TxID = m.TxID
			if slices.Contains(slices.Collect(maps.Values(t.attempts)), m.TxID) {
				t.peer.sawCandidate()
			}
		}
	})
	t.peer.note(func() {
		if step.Step != "" {
			t.peer.logStep(step)
		}
		if recount != nil {
			t.peer.log.Recounts = append(t.peer.log.Recounts, *recount)
		}
	})
}

// noteDraft keeps a draft's inputs, which say when a candidate that was never broadcast has died.
func (p *process) noteDraft(raw []byte) {
	id := chainhash.DoubleHashH(raw)
	p.note(func() {
		if p.log.Drafts[id] != nil {
			return
		}
		if tx, err := chain.DecodeTx(raw); err == nil {
			for _, in := range tx.TxIn {
				p.log.Drafts[id] = append(p.log.Drafts[id], in.PreviousOutPoint)
			}
		}
	})
}

// logStep needs mu.
func (p *process) logStep(s record.Step) {
	p.log.Steps = append(p.log.Steps, s)
	if p.stepped != nil {
		close(p.stepped)
		p.stepped = nil
	}
}

func (p *process) took(_ context.Context, since Since) (int, error) {
	for {
		members, stepped := p.countTakers(since)
		if members > since.Known {
			return members, nil
		}
		<-stepped
	}
}

// countTakers also returns a channel that is closed when the count may have changed.
func (p *process) countTakers(since Since) (int, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	members := map[ln.ChannelID]bool{}
	for _, s := range slices.Backward(p.log.Steps) {
		// The log is in order of time but for the wait for its lock.
		if s.At < since.At-time.Second {
			break
		}
		if s.At >= since.At && !s.Reconnecting && covers(s.Step, since.Step) {
			members[s.Channel] = true
		}
	}
	if p.stepped == nil {
		p.stepped = make(chan struct{})
	}
	return len(members), p.stepped
}
