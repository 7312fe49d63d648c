package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
)

const (
	claimWindow = 144 // blocks, which is more than the whole CLTV delta of 0.3.0
	hintAge     = 1.0 // seconds from the read of a keysend's hint to its first call
)

// upgradedAt returns when a node left 0.3.0, which is 0 if it never ran that. No later release is allowed anything.
func (j *judge) upgradedAt(node string) float64 {
	for _, f := range j.Faults {
		if f.Kind == record.Upgrade && f.Node == node && j.From == "" {
			return f.End
		}
	}
	return 0
}

// hintOutdated reports whether the changelog allows a payment to fail as no_route: its payer ran 0.3.0, and a channel
// of its payee may have gained the claim window, and so a greater CLTV delta, after the hint was taken.
func (j *judge) hintOutdated(p *payment, refusal *record.Call) bool {
	if p.payer == record.Hub || p.payee == record.Hub || p.sends[0].Start > j.upgradedAt(p.payer) ||
		refusal.End < max(j.upgradedAt(record.Hub), j.upgradedAt(p.payee)) {
		return false
	}
	windowed := func(v view) bool { return v.GetHint().GetPolicy().GetExpiryDeltaBlocks() > claimWindow }
	hadOldHint := func(v view) bool { return v.call.Start < refusal.End && v.Hint != nil && !windowed(v) }
	hadLostIt := func(v view) bool { return v.call.End < p.calls[0].Start-hintAge && (windowed(v) || v.Status > open) }
	for at, views := range j.views {
		if at.node == p.payee && slices.ContainsFunc(views, hadOldHint) && !slices.ContainsFunc(views, hadLostIt) {
			return true
		}
	}
	return false
}
