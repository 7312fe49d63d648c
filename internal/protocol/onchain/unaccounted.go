package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// Each output of a stale channel's close is in one of four classes. It is ours to spend, or known to be the peer's,
// or known to be lost and booked as that. Whatever is left is a possible loss, for as long as nothing shows otherwise.

// inDoubt reports whether an output is in none of the first three, by what we know of that very output.
func (c *Monitor) inDoubt(o *output) bool {
	s, u := &c.state, c.unreadAt(o)
	switch told := c.told(o); {
	case o.SpentAt != 0 && !o.TimedOut, told != nil && told.Harmless:
		return false
	case o.HTLC != noHTLC: // a lost state may have paid for the preimage of a received one
		return !c.snap.HTLCs[o.HTLC].Offered && s.HTLCs[o.HTLC].Preimage == nil
	case u == nil: // format 6 kept no more of our own commitment
		return c.stranded(o) && !slices.Contains(s.Stranded, o.OutPoint.Index)
	case !c.unexplained(o):
		return false
	case o.SpentAt != 0:
		return u.TimedOut != nil
	}
	return !c.isPeersBalance(o) && !slices.Contains(s.Stranded, o.OutPoint.Index)
}

// unaccounted is Status.Unaccounted and Status.Ambiguous.
func (t *pass) unaccounted() (htlcs, ambiguous ln.Sat) {
	s := &t.state
	if !t.stale() || s.Close.Kind == Revoked {
		return 0, 0
	}
	booked := map[ln.Sat]int{} // losses whose outputs are known only by their amounts
	for i, o := range t.htlcOutputs() {
		if o == nil && s.WrittenOff.has(i) {
			booked[t.snap.HTLCs[i].Amount.Sat()]++
		}
	}
	balanceKnown := s.Unread == nil || s.Unread.Ours || s.Close.Named
	for i := range s.Outputs {
		switch o := &s.Outputs[i]; {
		case !t.inDoubt(o):
			balanceKnown = balanceKnown || t.spentAsBalance(o)
		case o.SpentAt != 0:
			htlcs += o.Amount
		case booked[o.Amount] > 0:
			booked[o.Amount]--
		default:
			htlcs, ambiguous = htlcs+o.Amount, max(ambiguous, o.Amount)
		}
	}
	if balanceKnown {
		ambiguous = 0
	}
	return htlcs - ambiguous, ambiguous
}

// spentAsBalance reports whether an output's spend has shown a script that is no HTLC's.
func (c *Monitor) spentAsBalance(o *output) bool {
	u := c.unreadAt(o)
	return c.unexplained(o) && o.SpentAt != 0 && o.TimedOut && u.TimedOut == nil && u.TakenBack == nil
}
