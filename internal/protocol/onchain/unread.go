package onchain

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
)

// A commitment of the peer's that the snapshot lacks can be read once its point is known, which may be long after it is mined.

// unread is a commitment that the snapshot lacks, on any funding.
type unread struct {
	TxID chainhash.Hash `cbor:"1,keyasint"`
	At   int32          `cbor:"2,keyasint"`
	// Outputs leaves out our balance and the anchors.
	Outputs []unreadOutput `cbor:"3,keyasint"`
	// Ours says that we published it.
	Ours bool `cbor:"4,keyasint,omitzero"`
	// Dust has the ids of the PaidIncoming that have been reported as Missed for having no output.
	Dust []uint64 `cbor:"5,keyasint,omitzero"`
}

type unreadOutput struct {
	Index  uint32 `cbor:"1,keyasint"`
	Script []byte `cbor:"2,keyasint"`
	// TimedOut is the RIPEMD-160 of its hash, if it is an HTLC that the peer has taken back.
	TimedOut []byte `cbor:"3,keyasint,omitempty"`
	// Preimage is set if it is a received HTLC that the snapshot lacks, and ours to collect. Missed says that it was reported as that.
	Preimage *ln.Preimage `cbor:"4,keyasint,omitempty"`
	Deadline int32        `cbor:"5,keyasint,omitzero"`
	Missed   bool         `cbor:"6,keyasint,omitzero"`
	// Terms is set if it was found by the peer's PeerReport with that index, or by a search with noPeerReport.
	Terms      *bolt3.HTLC `cbor:"7,keyasint,omitzero"`
	PeerReport int         `cbor:"8,keyasint,omitzero"`
	// TakenBack is TimedOut for an offer of ours. LockTime is that of either's spend.
	TakenBack []byte `cbor:"9,keyasint,omitzero"`
	LockTime  uint32 `cbor:"10,keyasint,omitzero"`
	// Delayed says that the peer's spend was a delayed refund.
	Delayed bool `cbor:"11,keyasint,omitzero"`
}

// ownCommitment reports whether we published the commitment that closed the channel.
func (c *Monitor) ownCommitment() bool {
	return c.state.Close.Kind == Ours || c.state.Unread != nil && c.state.Unread.Ours
}

// NameNewer takes the peer's word for the point of a commitment that the snapshot lacks. A false one matches no script.
func (c *Monitor) NameNewer(point curve.Point) {
	if c.state.Close.Named && c.state.Close.Point == c.state.NewerPoint && slices.Contains(c.recalledPoints[:], c.state.NewerPoint) {
		return
	}
	if (point != c.state.NewerPoint || c.state.NewerMute) && bolt3.ValidPoint(point) {
		c.state.NewerPoint, c.state.NewerMute, c.tried = point, false, false
	}
}

// RecallPoints takes the points that a lost state has left with the peer. One that gives a script counts as the peer's word.
func (c *Monitor) RecallPoints(points [2]curve.Point) {
	if points != c.recalledPoints {
		c.recalledPoints, c.tried = points, false
	}
	c.state.RecalledPoints = points
}

// newerPoints lists those, and the peer's word.
func (c *Monitor) newerPoints() []curve.Point {
	all := append([]curve.Point{c.state.NewerPoint}, c.recalledPoints[:]...)
	return slices.DeleteFunc(all, func(p curve.Point) bool { return p == curve.Point{} })
}

// LacksPoint reports whether NameNewer might yet bring us money, or end an alarm.
func (c *Monitor) LacksPoint() bool {
	closed := &c.state.Close
	return (!closed.Named || closed.Point != c.state.NewerPoint) && c.hasUnread()
}

// keepUnread follows the watching of the commitment's outputs.
func (c *Monitor) keepUnread(tx *chain.Tx, height int32, ours bool) {
	u := &unread{TxID: tx.ID, At: height, Ours: ours}
	for _, o := range c.state.Outputs {
		if o.OutPoint.Hash == tx.ID && o.Role == roleOther {
			u.Outputs = append(u.Outputs, unreadOutput{Index: o.OutPoint.Index, Script: tx.TxOut[o.OutPoint.Index].PkScript})
		}
	}
	c.state.Unread, c.tried, c.expiries = u, false, expirySearch{}
}

// unreadAt returns nil for any other output.
func (c *Monitor) unreadAt(o *output) *unreadOutput {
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
func (c *Monitor) unexplained(o *output) bool {
	u := c.unreadAt(o)
	return u != nil && u.Preimage == nil && u.Terms == nil && o.HTLC == noHTLC
}

// hasUnread reports whether the peer's point might explain an unspent output.
func (c *Monitor) hasUnread() bool {
	if u := c.state.Unread; u == nil || u.Ours || c.snap.Them.HTLC == (curve.Point{}) {
		return false
	}
	return slices.ContainsFunc(c.state.Outputs, func(o output) bool { return o.SpentAt == 0 && c.unexplained(&o) })
}

// readUnread tries each point with each lost forward once, a slice of them in each Act.
func (t *pass) readUnread() {
	if t.state.Unread == nil {
		return
	}
	var forwards []LostForward
	if t.cfg.LostForwards != nil {
		forwards = t.cfg.LostForwards()
	}
	if !t.tried {
		t.placeRecalled()
		t.triedForwards = 0
	}
	if t.tried && t.triedForwards == len(forwards) {
		return
	}
	mayHold := func(s Source) bool { return s.MayBeOn(t.Tagged) && t.state.PeersOffers.mayHold(s) }
	taken, untried := cmp.Or(t.cfg.Matching, new(Matching)).take(forwards[t.triedForwards:], mayHold, t.youngerAmounts())
	t.triedForwards += taken
	t.tried, t.result.Searching = true, t.result.Searching || t.triedForwards < len(forwards)
	byScript := map[string][]*output{}
	for i := range t.state.Outputs {
		if o := &t.state.Outputs[i]; t.unreadAt(o) != nil {
			script := string(t.unreadAt(o).Script)
			byScript[script] = append(byScript[script], o)
		}
	}
	find := func(witnessScript []byte) []*output { return byScript[string(bolt3.ScriptOutput(witnessScript))] }
	if t.state.Close.Named || t.hasUnread() && t.name(find, untried) {
		t.takeKnown(find)
		t.takeTestified(find)
	}
	t.placeCosigned()
	t.findPaidIncoming(forwards[t.triedForwards-taken : t.triedForwards])
	t.findYounger(untried)
}

// youngerAmounts has those of the outputs that a lost forward could explain.
func (c *Monitor) youngerAmounts() (amounts []ln.Sat) {
	for i := range c.state.Outputs {
		if o := &c.state.Outputs[i]; c.unexplained(o) && (c.receivedHash(o) != nil || o.SpentAt == 0 && !c.isPeersBalance(o)) {
			amounts = append(amounts, o.Amount)
		}
	}
	return amounts
}

// name looks for a point that gives one of the scripts. A splice changes none, so the snapshot may have it.
func (t *pass) name(find func([]byte) []*output, forwards []ln.Preimage) bool {
	s, closed := t.snap, &t.state.Close
	points := t.newerPoints()
	for _, theirs := range s.Theirs {
		points = append(points, theirs.Point)
	}
	if s.NextPoint != (curve.Point{}) && !slices.Contains(points, s.NextPoint) {
		points = append(points, s.NextPoint)
	}
	for _, point := range points {
		keys := bolt3.DeriveKeys(t.cfg.Curve, &s.Them.Basepoints, &s.Us.Basepoints, point)
		shows := func(h bolt3.HTLC) bool { return len(find(keys.HTLCScript(h))) > 0 }
		holds := func(h HTLC) bool { return slices.ContainsFunc(t.unreadKinds(&h), shows) }
		fits := len(find(keys.DelayedScript(s.Them.Delay))) > 0 || slices.ContainsFunc(s.HTLCs, holds)
		for _, preimage := range forwards {
			fits = fits || holds(HTLC{Hash: preimage.Hash()})
		}
		for _, word := range t.state.PeerReports {
			fits = fits || slices.ContainsFunc(t.reportedKinds(&word), shows)
		}
		if fits {
			closed.Point, closed.Keys, closed.Named = point, keys, true
			if slices.Contains(t.recalledPoints[:], point) {
				t.state.NewerPoint, t.state.NewerMute = point, false
			}
			return true
		}
	}
	return false
}

// takeKnown finds the snapshot's HTLCs. One that a spend has named already keeps its output.
func (t *pass) takeKnown(find func([]byte) []*output) {
	for i, named := range t.htlcOutputs() {
		h := &t.snap.HTLCs[i]
		if h.Offered && (!t.mayTimeOut(i) || t.needsOwnPayout(h) && t.superseded(h)) {
			continue
		}
		var outputs []*output
		terms := map[*output]bolt3.HTLC{}
		for _, kind := range t.unreadKinds(h) {
			for _, o := range find(t.state.Close.Keys.HTLCScript(kind)) {
				outputs, terms[o] = append(outputs, o), kind
			}
		}
		if !h.Offered && named == nil {
			outputs = t.ownFirst(outputs, h.ID, h.Hash)
		}
		for _, o := range outputs {
			if o == named || named == nil && t.unexplained(o) && o.Amount == h.Amount.Sat() {
				o.Role, o.Terms, o.HTLC = roleHTLC, new(terms[o]), i
				break
			}
		}
	}
}

// mayTimeOut reports whether we may take back an offered HTLC, which the lost state may have been paid for. A peer that
// names its point, unless it is mute, also gives the preimages that it has, or claims them on chain. They count only until the outcome is out.
func (t *pass) mayTimeOut(index int) bool {
	signed := slices.ContainsFunc(t.snap.Theirs, func(c Commitment) bool { return slices.Contains(c.HTLCs, index) })
	return signed && t.state.Close.Point == t.state.NewerPoint && !t.state.NewerMute && !t.state.HTLCs[index].Reported
}
