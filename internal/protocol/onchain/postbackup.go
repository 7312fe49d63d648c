package onchain

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A forward that is younger than the disk is in no snapshot. Its payee's claim or PeerReport shows its preimage, and
// that and the point are all that the script of its payer's HTLC needs.

// PostBackupHTLC is such a payer's HTLC, by its index in the commitment.
type PostBackupHTLC struct {
	Index  uint32
	Hash   ln.Hash
	Amount ln.Sat
}

// youngerWindow is how many blocks we allow the claim of such an HTLC, whose expiry is in no script that we can derive.
const youngerWindow = 18

// readYounger takes the spend of an output that may be an HTLC, once that has its TimedOut.
func (c *Monitor) readYounger(o *output, spend stray.Spend) {
	s, u := &c.state, c.unreadAt(o)
	shown, isHTLC := bolt3.ReadHTLCScript(spend.Script)
	offered := shown.Offered == c.ownsOutput(o)
	if u != nil {
		u.TimedOut, u.TakenBack, u.LockTime = nil, nil, spend.LockTime // a reorg may have undone another spend
	}
	switch {
	case !isHTLC:
	case !o.TimedOut:
		if offered && spend.Preimage != nil && c.payoutOf(o) == nil && (u != nil || s.unread()) && c.cfg.LostForwards != nil {
			s.PaidOut = append(s.PaidOut, PaidOut{o.OutPoint, o.Amount, *spend.Preimage})
		}
	case u == nil:
	case offered:
		u.TakenBack = shown.ShortHash[:]
	default:
		u.TimedOut, c.tried = shown.ShortHash[:], false
		u.Delayed = shown.Delayed && c.snap.Them.RefundDelay() != 0
	}
}

// receivedHash returns the short hash of an unread output that the peer has shown to be its offer, by a timeout or a signature.
func (c *Monitor) receivedHash(o *output) []byte {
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
func (t *pass) findYounger(forwards []ln.Preimage) {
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
		var alike []*output
		for _, mark := range t.marks(hash) {
			alike = append(alike, open[string(mark)]...)
			delete(open, string(mark))
		}
		for _, o := range t.paidFirst(alike, forwards[i]) {
			t.result.Younger = append(t.result.Younger, PostBackupHTLC{o.OutPoint.Index, hash, o.Amount})
		}
	}
}

// peersBalance returns the script of that output in a Named commitment.
func (c *Monitor) peersBalance() []byte {
	return bolt3.ScriptOutput(c.state.Close.Keys.DelayedScript(c.snap.Them.Delay))
}

func (c *Monitor) isPeersBalance(o *output) bool {
	return c.state.Close.Named && bytes.Equal(c.unreadAt(o).Script, c.peersBalance())
}

// marks returns each Script that a received HTLC could have, and then its receivedHash.
func (c *Monitor) marks(hash ln.Hash) (marks [][]byte) {
	short := hashes.RIPEMD160(hash)
	for _, terms := range c.peersKinds(bolt3.HTLC{ShortHash: &short}) {
		marks = append(marks, bolt3.ScriptOutput(c.state.Close.Keys.HTLCScript(terms)))
	}
	return append(marks, short[:])
}

// CollectYounger lets us claim a Younger. If the peer takes it back, or has, it is Missed.
func (c *Monitor) CollectYounger(index uint32, preimage ln.Preimage) {
	hash := preimage.Hash()
	short := hashes.RIPEMD160(hash)
	c.unpaid = slices.DeleteFunc(c.unpaid, func(y PostBackupHTLC) bool { return y.Index == index })
	for i := range c.state.Outputs {
		switch o := &c.state.Outputs[i]; {
		case o.OutPoint.Index != index:
		case o.HTLC != noHTLC:
			c.Fulfil(c.snap.HTLCs[o.HTLC].ID, preimage)
		case c.unexplained(o):
			if u := c.unreadAt(o); c.receivedScript(u, hash) != nil || bytes.Equal(c.receivedHash(o), short[:]) {
				u.Preimage = &preimage
			}
		}
	}
}

func (t *pass) reportYounger() {
	s := &t.state
	t.endLostRaces()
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
func (t *pass) abandoned(o *output) bool {
	if o.SpentAt != 0 {
		return false
	}
	p := t.path(o)
	return p != nil && t.reached(t.abandonAt(o, p))
}

// youngerPath is path for an output with roleOther.
func (c *Monitor) youngerPath(o *output) *path {
	u, keys := c.unreadAt(o), &c.state.Close.Keys
	switch {
	case u == nil || !c.state.Close.Named && o.Terms == nil:
	case u.Preimage != nil && o.Terms != nil:
		deadline := risk.Timelock{Expiry: o.Terms.Expiry, Windowed: o.Terms.Windowed}.ClaimTarget(o.At)
		return c.staged(o, claim.HTLCSuccess(c.htlcSecret(), keys.HTLCScript(*o.Terms), *u.Preimage, deadline))
	case u.Preimage != nil:
		script := c.receivedScript(u, u.Preimage.Hash())
		if script == nil { // Only the peer's spend has named it, and we lack the true keys.
			script = keys.HTLCScript(bolt3.HTLC{Offered: true, Hash: u.Preimage.Hash()})
		}
		return c.staged(o, claim.HTLCSuccess(c.htlcSecret(), script, *u.Preimage, u.Deadline))
	case c.timesOutUnread(u) && !c.leftToPeer(o):
		return c.staged(o, claim.HTLCTimeout(c.htlcSecret(), keys, *u.Terms, payersLock(u.Terms).TimeoutTarget(o.At)))
	}
	return nil
}
