package judge

import (
	"slices"

	"harborlane.example/spliced/check/record"
)

// upgradedAt returns when a node began to run this release, which is 0 if it always has.
func (j *judge) upgradedAt(node string) float64 {
	for _, f := range j.Faults {
		if f.Kind == record.Upgrade && f.Node == node {
			return f.End
		}
	}
	return 0
}

// hintOutdated reports whether the changelog allows a payment to fail as no_route: its payer ran the earlier release, and its
// payee's channel gained the claim window, and so a greater CLTV delta, after the hint was taken.
func (j *judge) hintOutdated(p *payment, refusal *record.Call) bool {
	both := max(j.upgradedAt(record.Hub), j.upgradedAt(p.payee))
	if p.payer == record.Hub || p.payee == record.Hub || p.sends[0].Start > j.upgradedAt(p.payer) || refusal.End < both {
		return false
	}
	for at, views := range j.views {
		if at.node != p.payee {
			continue
		}
		// The channel had no window in a view from before the refusal, and had not been seen with one when the hint was asked for.
		windowed := func(v view) bool { return v.GetHint().GetPolicy().GetExpiryDeltaBlocks() > claimWindow }
		if slices.ContainsFunc(views, func(v view) bool { return v.call.Start < refusal.End && v.Hint != nil && !windowed(v) }) &&
			!slices.ContainsFunc(views, func(v view) bool {
				return v.call.End < p.calls[0].Start-hintAge && (windowed(v) || !live(v.Channel) && j.askedToClose(at.channel, v.call.End))
			}) {
			return true
		}
	}
	return false
}

const (
	claimWindow = 144 // blocks, which is more than the earlier release's whole CLTV delta
	hintAge     = 1.0 // seconds from the read of a keysend's hint to its first call
)
