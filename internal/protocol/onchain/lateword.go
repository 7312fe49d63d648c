package onchain

import (
	"maps"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// concedeAhead is the least that must be left of an incoming HTLC. Its channel refunds it with one block left, and may
// read each block before this one does.
const concedeAhead = 3

// pastConceding reports whether a forward's payer may have been refunded, while the forward can still be taken back.
// From then on it is paid only by a mined claim, or by the word of its incoming channel. So the peer is never left, or owed, money that we could not collect.
func (c *Monitor) pastConceding(index int) bool {
	h := &c.snap.HTLCs[index]
	mayBeGone := c.state.Behind || h.ID >= UnrecordedID || c.isDust(h)
	return c.cfg.Tip != nil && !h.Own && !mayBeGone && h.upstreamExpiry() > int32(h.Expiry) && h.upstreamExpiry()-c.cfg.Tip() < concedeAhead
}

// lateWord is a preimage that came past conceding.
type lateWord struct {
	preimage ln.Preimage
	// askedAt is the height at which it was last in Result.Late.
	askedAt int32
}

func (c *Monitor) noteLate(index int, preimage ln.Preimage) {
	if c.late == nil {
		c.late = map[int]*lateWord{}
	}
	if c.late[index] == nil {
		c.late[index] = &lateWord{preimage: preimage}
	}
}

func (t *pass) reportLate() {
	for _, i := range slices.Sorted(maps.Keys(t.late)) {
		if h, word := &t.snap.HTLCs[i], t.late[i]; t.Reported(i) {
			delete(t.late, i)
		} else if word.askedAt != t.Height && t.Height >= t.Tip {
			word.askedAt = t.Height
			t.result.Late = append(t.result.Late, Outcome{ID: h.ID, Origin: h.Origin, Preimage: &word.preimage})
		}
	}
}

// ConcedeLate counts one of Result.Late as paid, unless our timeout has been mined since.
func (c *Monitor) ConcedeLate(id uint64, preimage ln.Preimage) {
	if i := c.find(true, id, preimage); i != noHTLC {
		if o := c.htlcOutputs()[i]; o == nil || o.SpentAt == 0 {
			c.accept(i, preimage)
		}
	}
}

// MayYetClaim reports whether a received HTLC with a claim window has enough of that left.
func (c *Monitor) MayYetClaim(id uint64) bool {
	i := slices.IndexFunc(c.snap.HTLCs, func(h HTLC) bool { return !h.Offered && h.ID == id })
	if i == noHTLC || c.state.Close.Kind == Unspent {
		return i != noHTLC
	}
	switch o := c.htlcOutputs()[i]; {
	case o == nil || o.Role != roleHTLC:
		return false
	case o.SpentAt != 0:
		return !o.TimedOut
	default:
		return o.lastSafeBlock()-c.cfg.Tip() >= concedeAhead
	}
}
