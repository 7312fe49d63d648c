package peers

import (
	"context"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/proc"
	"harborlane.example/spliced/internal/lab/record"
	"harborlane.example/spliced/internal/lab/workload"
)

// transcript is what the messages on a channel have committed its ends to. It is worked out from the
// wire alone, by BOLT 2's counting. The peer's mutex guards it.
type transcript struct {
	// held and signed are by side.
	held, signed [2]uint64
	// bound has the candidates for which the member has sent input signatures.
	bound []chainhash.Hash
	// owed is the number that each side must hold for the open debts to be paid.
	owed  [2]uint64
	debts []record.Debt
}

// transcript needs mu.
func (p *peer) transcript(channel ln.ChannelID) *transcript {
	if p.heard[channel] == nil {
		p.heard[channel] = new(transcript)
	}
	return p.heard[channel]
}

func (t *transcript) position(of side) record.Position {
	return record.Position{Held: t.held[of], Signed: t.signed[of], Candidates: slices.Clip(t.bound)}
}

func (t *transcript) bind(id chainhash.Hash) {
	if !slices.Contains(t.bound, id) {
		t.bound = append(t.bound, id)
	}
}

// settle closes the open debts, if they are paid.
func (t *transcript) settle(at time.Duration) {
	if t.held[fromPeer] >= t.owed[fromPeer] && t.held[fromHub] >= t.owed[fromHub] {
		for i := range t.debts {
			t.debts[i].End = min(t.debts[i].End, at)
		}
	}
}

// signed notes a commitment_signed, which is for the commitment after the last that the receiver revoked.
func (t *tapped) signed(from side, channel ln.ChannelID) {
	heard := t.peer.transcript(channel)
	heard.signed[from] = max(heard.signed[from], t.revoked[from.other()][channel]+1)
}

// revoke notes that a side has revoked so many commitments, and so holds the one of that number.
func (t *tapped) revoke(from side, channel ln.ChannelID, count uint64) {
	heard, arrives := t.peer.transcript(channel), t.peer.now()
	t.revoked[from][channel], heard.held[from] = count, max(heard.held[from], count)
	if from == fromPeer {
		arrives += t.peer.RTT / 2
	}
	heard.settle(arrives)
}

// reestablish restarts the count of the other side's revocations, and returns the sender's account of itself.
func (t *tapped) reestablish(from side, m *lnwire.ChannelReestablish) *record.Recount {
	r := &record.Recount{
		Channel: m.ID, Hub: from == fromHub, At: t.peer.now(), Told: t.peer.transcript(m.ID).position(from),
		Stored: record.Position{Held: m.NextCommitment - 1, Signed: m.NextRevocation + 1},
	}
	for _, held := range m.Candidates {
		r.Stored.Candidates = append(r.Stored.Candidates, held.TxID)
	}
	t.revoked[from.other()][m.ID] = m.NextRevocation
	return r
}

// recount compares what a restarted peer has with what it had sent.
func (p *peer) recount() error {
	told := map[ln.ChannelID]record.Position{}
	p.locked(func() {
		for id, heard := range p.heard {
			told[id] = heard.position(fromPeer)
		}
	})
	stored, err := p.node().ListChannels(p.ctx, &op.ListChannels{})
	p.note(func() {
		for _, c := range stored {
			p.log.Recounts = append(p.log.Recounts, record.Recount{Channel: c.ID, At: p.now(), Restarted: true, Told: told[c.ID], Stored: record.PositionOf(&c)})
		}
	})
	return err
}

// owe opens a debt on each channel at the end of a stall. The peer's own signatures may still be
// waiting to leave, so the node is asked how far it has signed.
func (p *peer) owe(at time.Duration) error {
	stored, err := p.node().ListChannels(p.ctx, &op.ListChannels{})
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range stored {
		heard := p.transcript(c.ID)
		heard.owed = [2]uint64{fromPeer: heard.signed[fromHub], fromHub: c.RemoteNumber}
		heard.debts = append(heard.debts, record.Debt{Channel: c.ID, Span: workload.Span{Start: at, End: workload.Forever}})
		heard.settle(p.now())
	}
	return err
}

func (p *process) told(context.Context, proc.None) (map[ln.ChannelID]record.Position, error) {
	told := map[ln.ChannelID]record.Position{}
	for _, peer := range p.peers {
		peer.locked(func() {
			for id, heard := range peer.heard {
				told[id] = heard.position(fromHub)
			}
		})
	}
	return told, nil
}
