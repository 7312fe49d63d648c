package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
)

// stranded reports whether an output is an HTLC in a commitment of our own that the snapshot lacks. To spend
// it takes a signature of the peer's, which went with the lost state and has not come again.
func (c *Monitor) stranded(o *output) bool {
	s := &c.state
	ours := c.unreadAt(o) != nil && s.Unread.Ours || s.Close.Kind == Unknown && s.Unread == nil // the latter is how format 6 has it
	return ours && o.Role == roleOther && o.SpentAt == 0 && o.Terms == nil
}

// reportStranded writes off those that we have offered, once they have expired without a preimage.
func (t *pass) reportStranded() {
	s := &t.state
	if !s.unread() && s.Unread == nil || !t.final(t.minedAt()) {
		return
	}
	t.reportFreed()
	type offer struct {
		id   uint64
		hash ln.Hash
	}
	unpaid := map[offer]ln.Sat{}
	note := func(o offer, amount ln.Msat, expiry uint32, preimage *ln.Preimage) {
		if preimage == nil && t.reached(int32(expiry)+risk.TimeoutMargin) {
			unpaid[o] = amount.Sat()
		}
	}
	for i, h := range t.snap.HTLCs {
		if h.Offered {
			note(offer{h.ID, h.Hash}, h.Amount, h.Expiry, s.HTLCs[i].Preimage)
		}
	}
	for _, word := range s.PeerReports {
		if word.Offered {
			note(offer{word.ID, word.Hash}, word.Amount, word.Expiry, word.Preimage)
		}
	}
	count := map[ln.Sat]int{}
	for _, amount := range unpaid {
		count[amount]++
	}
	for i := range s.Outputs {
		o := &s.Outputs[i]
		if !t.stranded(o) || count[o.Amount] == 0 {
			continue
		}
		count[o.Amount]--
		if !slices.Contains(s.Stranded, o.OutPoint.Index) {
			s.Stranded, t.result.Missed = append(s.Stranded, o.OutPoint.Index), t.result.Missed+o.Amount
		}
	}
}

// reportFreed takes back the write-off of one that the peer has since signed again, or claimed.
func (t *pass) reportFreed() {
	s := &t.state
	for i := range s.Outputs {
		o := &s.Outputs[i]
		at := slices.Index(s.Stranded, o.OutPoint.Index)
		if at >= 0 && t.unreadAt(o) != nil && (o.Terms != nil || t.final(o.SpentAt)) {
			s.Stranded, t.result.Missed = slices.Delete(s.Stranded, at, at+1), t.result.Missed-o.Amount
		}
	}
}
