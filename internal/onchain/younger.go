package onchain

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/hashes"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
	"harborlane.example/spliced/internal/stray"
)

// A forward that is younger than the disk is in no snapshot. Its payee's claim or Testimony shows its preimage, and
// that and the point are all that the script of its payer's HTLC needs.

// Younger is such a payer's HTLC, by its index in the commitment.
type Younger struct {
	Index  uint32
	Hash   ln.Hash
	Amount ln.Sat
}

// youngerWindow is how many blocks we allow the claim of such an HTLC, whose expiry is in no script that we can derive.
const youngerWindow = 18

// readYounger takes the spend of an output that may be an HTLC, once that has its TimedOut.
func (c *Closer) readYounger(o *output, spend stray.Spend) {
	s, u := &c.state, c.unreadAt(o)
	shown, isHTLC := bolt3.ReadHTLCScript(spend.Script)
	offered := shown.Offered == c.ownsOutput(o)
	if u != nil {
		u.TimedOut, u.TakenBack, u.LockTime = nil, nil, spend.LockTime // a reorg may have undone another spend
	}
	switch {
	case !isHTLC:
	case !o.TimedOut:
		known := slices.ContainsFunc(s.PaidOut, func(p PaidOut) bool { return p.Output == o.OutPoint })
		if offered && spend.Preimage != nil && !known && (u != nil || s.unread()) && c.cfg.LostForwards != nil {
			s.PaidOut = append(s.PaidOut, PaidOut{o.OutPoint, o.Amount, *spend.Preimage})
		}
	case u == nil:
	case offered:
		u.TakenBack = shown.ShortHash[:]
	default:
		u.TimedOut, c.tried = shown.ShortHash[:], false
	}
}

// receivedHash returns the short hash of an unread output that the peer has shown to be its offer, by a timeout or a signature.
func (c *Closer) receivedHash(o *output) []byte {
	if o.SpentAt != 0 {
		return c.unreadAt(o).TimedOut
	}
	if o.Terms == nil || o.Terms.Offered {
		return nil
	}
	short := hashes.RIPEMD160(o.Terms.Hash)
	return short[:]
}

// findYounger needs no point for an HTLC that has a receivedHash.
func (t *turn) findYounger(forwards []ln.Preimage) {
	open := map[string][]*output{} // by script, or by the short hash
	for i := range t.state.Outputs {
		switch o := &t.state.Outputs[i]; {
		case !t.unexplained(o):
		case t.receivedHash(o) != nil:
			key := string(t.receivedHash(o))
			open[key] = append(open[key], o)
		case o.SpentAt == 0 && t.state.Close.Named:
			key := string(t.unreadAt(o).Script)
			open[key] = append(open[key], o)
		}
	}
	if t.state.Close.Named {
		delete(open, string(t.peersBalance()))
	}
	for i := 0; i < len(forwards) && len(open) > 0; i++ {
		hash := forwards[i].Hash()
		for _, mark := range t.marks(hash) {
			for _, o := range t.paidFirst(open[string(mark)], forwards[i]) {
				t.result.Younger = append(t.result.Younger, Younger{o.OutPoint.Index, hash, o.Amount})
			}
			delete(open, string(mark))
		}
	}
}

// peersBalance returns the script of that output in a Named commitment.
func (c *Closer) peersBalance() []byte {
	return bolt3.ScriptOutput(c.state.Close.Keys.DelayedScript(c.snap.Them.Delay))
}

func (c *Closer) isPeersBalance(o *output) bool {
	return c.state.Close.Named && bytes.Equal(c.unreadAt(o).Script, c.peersBalance())
}

// marks returns the Script and the receivedHash that a received HTLC would have.
func (c *Closer) marks(hash ln.Hash) [2][]byte {
	short := hashes.RIPEMD160(hash)
	return [2][]byte{bolt3.ScriptOutput(receivedScript(&c.state.Close.Keys, hash)), short[:]}
}

// CollectYounger lets us claim a Younger. If the peer takes it back, or has, it is Missed.
func (c *Closer) CollectYounger(index uint32, preimage ln.Preimage) {
	marks := c.marks(preimage.Hash())
	c.unpaid = slices.DeleteFunc(c.unpaid, func(y Younger) bool { return y.Index == index })
	for i := range c.state.Outputs {
		switch o := &c.state.Outputs[i]; {
		case o.OutPoint.Index != index:
		case o.HTLC != noHTLC:
			c.Fulfil(c.snap.HTLCs[o.HTLC].ID, preimage)
		case c.unexplained(o):
			if u := c.unreadAt(o); bytes.Equal(u.Script, marks[0]) || bytes.Equal(c.receivedHash(o), marks[1]) {
				u.Preimage = &preimage
			}
		}
	}
}

func (t *turn) reportYounger() {
	s := &t.state
	for ; s.ToldPaidOut < len(s.PaidOut); s.ToldPaidOut++ {
		t.reportClaimed(s.PaidOut[s.ToldPaidOut])
	}
	for i := range s.Outputs {
		o := &s.Outputs[i]
		u := t.unreadAt(o)
		if u == nil || u.Preimage == nil {
			continue
		}
		if u.Deadline == 0 {
			u.Deadline = max(t.Height, t.Tip) + youngerWindow
		}
		switch final := t.final(o.SpentAt); {
		case !u.Missed && (final && o.TimedOut || t.abandoned(o)):
			u.Missed, t.result.Missed = true, t.result.Missed+o.Amount
		case u.Missed && final && !o.TimedOut: // fees have fallen, and we have claimed it after all
			u.Missed, t.result.Missed = false, t.result.Missed-o.Amount
		}
	}
}

// abandoned reports whether we could spend an output, and no longer try to.
func (t *turn) abandoned(o *output) bool {
	if o.SpentAt != 0 {
		return false
	}
	p := t.path(o)
	return p != nil && t.reached(t.abandonAt(o, p))
}

// youngerPath is path for an output with roleOther.
func (c *Closer) youngerPath(o *output, p *path) *path {
	u, closed := c.unreadAt(o), &c.state.Close
	switch {
	case u == nil || !closed.Named && o.Terms == nil:
		return nil
	case u.Preimage != nil && o.Terms != nil:
		p.witness = [][]byte{u.Preimage[:], closed.Keys.HTLCScript(*o.Terms)}
		p.deadline = risk.Timelock{Expiry: o.Terms.Expiry, Windowed: o.Terms.Windowed}.ClaimTarget(o.At)
	case u.Preimage != nil:
		p.witness, p.deadline = [][]byte{u.Preimage[:], receivedScript(&closed.Keys, u.Preimage.Hash())}, u.Deadline
	case c.timesOutUnread(u):
		p.witness, p.lockTime, p.sequence = [][]byte{nil, closed.Keys.HTLCScript(*u.Terms)}, u.Terms.Expiry, u.Terms.TimeoutSequence()
		p.deadline = risk.Timelock{Expiry: u.Terms.Expiry, Windowed: u.Terms.Windowed}.TimeoutTarget(o.At)
	default:
		return nil
	}
	p.secret = bolt3.DeriveSecret(c.secrets.HTLC, c.snap.Us.HTLC, closed.Point)
	p.presigned = c.ownCommitment() && o.Terms.HasSecondStage()
	return p
}
