package onchain

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/hashes"
	"harborlane.example/spliced/internal/ln"
)

// A commitment of the peer's that the snapshot lacks can be read once its point is known, which may be long after it
// is mined.

// unread is such a commitment, on any funding.
type unread struct {
	TxID chainhash.Hash
	At   int32
	// Outputs leaves out our balance and the anchors.
	Outputs []unreadOutput
}

type unreadOutput struct {
	Index  uint32
	Script []byte
	// Preimage is set if it is a received HTLC that the snapshot lacks, and whose payee has claimed its forward.
	Preimage *ln.Preimage `cbor:",omitempty"`
	Deadline int32        `cbor:",omitzero"`
}

// youngerWindow is how many blocks we allow the claim of such an HTLC, whose expiry is in no script that we can derive.
const youngerWindow = 18

// NameNewer takes the peer's word for the point of a commitment that the snapshot lacks. A false one matches no script.
func (c *Closer) NameNewer(point curve.Point) {
	if point != c.state.NewerPoint && curve.Valid(point) {
		c.state.NewerPoint, c.tried = point, false
	}
}

// LacksPoint reports whether NameNewer might yet bring us money.
func (c *Closer) LacksPoint() bool {
	closed := &c.state.Close
	return (!closed.Named || closed.Point != c.state.NewerPoint) && c.hasUnread() && (len(c.snap.HTLCs) > 0 || c.cfg.Claims != nil)
}

// keepUnread follows the watching of the commitment's outputs.
func (c *Closer) keepUnread(tx *chain.Tx, height int32) {
	u := &unread{TxID: tx.ID, At: height}
	for _, o := range c.state.Outputs {
		if o.OutPoint.Hash == tx.ID && o.Role == roleOther {
			u.Outputs = append(u.Outputs, unreadOutput{Index: o.OutPoint.Index, Script: tx.TxOut[o.OutPoint.Index].PkScript})
		}
	}
	c.state.Unread = u
}

// unreadAt returns nil for any other output.
func (c *Closer) unreadAt(o *output) *unreadOutput {
	u := c.state.Unread
	if u == nil || o.OutPoint.Hash != u.TxID {
		return nil
	}
	if i, found := slices.BinarySearchFunc(u.Outputs, o.OutPoint.Index, func(k unreadOutput, index uint32) int { return cmp.Compare(k.Index, index) }); found {
		return &u.Outputs[i]
	}
	return nil
}

// unexplained reports whether an output of that commitment is no HTLC as far as we know.
func (c *Closer) unexplained(o *output) bool {
	u := c.unreadAt(o)
	return u != nil && u.Preimage == nil && o.HTLC == noHTLC
}

func (c *Closer) hasUnread() bool {
	return slices.ContainsFunc(c.state.Outputs, func(o output) bool { return o.SpentAt == 0 && c.unexplained(&o) })
}

// readUnread tries again after each block and each new point.
func (t *turn) readUnread() {
	if t.tried || !t.hasUnread() {
		return
	}
	t.tried = true
	byScript := map[string][]*output{}
	for i := range t.state.Outputs {
		if o := &t.state.Outputs[i]; t.unreadAt(o) != nil {
			script := string(t.unreadAt(o).Script)
			byScript[script] = append(byScript[script], o)
		}
	}
	find := func(witnessScript []byte) []*output { return byScript[string(bolt3.ScriptOutput(witnessScript))] }
	if !t.state.Close.Named && !t.name(find, t.spareClaims()) {
		return
	}
	t.takeKnown(find)
	for preimage, spare := range t.spareClaims() {
		for _, o := range find(receivedScript(&t.state.Close.Keys, preimage.Hash())) {
			if spare > 0 && o.SpentAt == 0 && t.unexplained(o) {
				u := t.unreadAt(o)
				u.Preimage, u.Deadline = &preimage, max(t.Height, t.Tip)+youngerWindow
				spare--
			}
		}
	}
}

func receivedScript(keys *bolt3.Keys, hash ln.Hash) []byte {
	return keys.HTLCScript(bolt3.HTLC{Offered: true, Hash: hash})
}

// name looks for a point that gives one of the scripts. A splice changes none, so the snapshot may have it.
func (t *turn) name(find func([]byte) []*output, claims map[ln.Preimage]int) bool {
	s, closed := t.snap, &t.state.Close
	var points []curve.Point
	if t.state.NewerPoint != (curve.Point{}) {
		points = append(points, t.state.NewerPoint)
	}
	for _, theirs := range s.Theirs {
		points = append(points, theirs.Point)
	}
	for _, point := range points {
		keys := bolt3.DeriveKeys(t.cfg.Curve, &s.Them.Basepoints, &s.Us.Basepoints, point)
		holds := func(h HTLC) bool { return len(find(keys.HTLCScript(h.terms(false)))) > 0 }
		fits := len(find(keys.DelayedScript(s.Them.Delay))) > 0 || slices.ContainsFunc(s.HTLCs, holds)
		for preimage := range claims {
			fits = fits || holds(HTLC{Hash: preimage.Hash()})
		}
		if fits {
			closed.Point, closed.Keys, closed.Named = point, keys, true
			return true
		}
	}
	return false
}

// takeKnown finds the snapshot's HTLCs. One that a spend has named already keeps its output.
func (t *turn) takeKnown(find func([]byte) []*output) {
	for i, named := range t.htlcOutputs() {
		h := &t.snap.HTLCs[i]
		if h.Offered && !t.mayTimeOut(i) {
			continue
		}
		for _, o := range find(t.state.Close.Keys.HTLCScript(h.terms(false))) {
			if o == named || named == nil && t.unexplained(o) && o.Amount == h.Amount.Sat() {
				o.Role, o.Terms, o.HTLC = roleHTLC, new(h.terms(false)), i
				break
			}
		}
	}
}

// mayTimeOut reports whether we may take back an offered HTLC, which the lost state may have been paid for. A peer that
// names its point also gives the preimages that it has, or claims them on chain. They count only until the outcome is out.
func (t *turn) mayTimeOut(index int) bool {
	signed := slices.ContainsFunc(t.snap.Theirs, func(c Commitment) bool { return slices.Contains(c.HTLCs, index) })
	return signed && t.state.Close.Point == t.state.NewerPoint && !t.state.HTLCs[index].Reported
}

// spareClaims counts the claims that blocks have shown on other commitments, less the HTLCs of that hash that we have
// found in this one. So a second HTLC of a hash, which no payee has claimed, is left to its payer.
func (c *Closer) spareClaims() map[ln.Preimage]int {
	if c.cfg.Claims == nil {
		return nil
	}
	spare, seen, found := map[ln.Preimage]int{}, map[wire.OutPoint]bool{}, map[ln.Hash]int{}
	for at, preimage := range c.cfg.Claims {
		if at.Hash != c.state.Unread.TxID && !seen[at] {
			seen[at] = true
			spare[preimage]++
		}
	}
	for i := range c.state.Outputs {
		o := &c.state.Outputs[i]
		if u := c.unreadAt(o); u != nil && u.Preimage != nil {
			found[u.Preimage.Hash()]++
		} else if u != nil && o.HTLC != noHTLC && !c.snap.HTLCs[o.HTLC].Offered {
			found[c.snap.HTLCs[o.HTLC].Hash]++
		}
	}
	for preimage := range spare {
		spare[preimage] -= found[preimage.Hash()]
	}
	return spare
}

// youngerPath is path for an output with roleOther.
func (c *Closer) youngerPath(o *output, p *path) *path {
	u, closed := c.unreadAt(o), &c.state.Close
	if u == nil || u.Preimage == nil || !closed.Named {
		return nil
	}
	p.secret = bolt3.DeriveSecret(c.secrets.HTLC, c.snap.Us.HTLC, closed.Point)
	p.witness, p.deadline = [][]byte{u.Preimage[:], receivedScript(&closed.Keys, u.Preimage.Hash())}, u.Deadline
	return p
}

// nameYounger takes the spend of an output, and notes if the peer has taken back an HTLC whose payee has claimed it.
// That needs no point, since the spend shows the script.
func (c *Closer) nameYounger(o *output, witness wire.TxWitness) {
	const timeoutItems = 5 // two signatures, with an empty item on either side, and the script
	if !o.TimedOut || len(witness) != timeoutItems || !c.unexplained(o) {
		return
	}
	for preimage, spare := range c.spareClaims() {
		if short := hashes.RIPEMD160(preimage.Hash()); spare > 0 && bytes.Contains(witness[timeoutItems-1], short[:]) {
			c.unreadAt(o).Preimage = &preimage
		}
	}
}
