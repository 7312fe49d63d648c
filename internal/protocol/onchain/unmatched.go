package onchain

import (
	"slices"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/hashes"
)

// A stale close can show one end of a forward whose other end is in doubt. This file only reports those, and moves no money.

// payerPatience is how long a payout's payer has to be found before that is a possible loss. Most take a few blocks.
const payerPatience = 144

// payerless reports whether the peer of a channel that the disk lacks has claimed an output, and no payer is known to have paid or been refunded for it.
// The payer's channel may be lost too, with a close that nothing ties to us.
func (t *pass) payerless(o *output) bool {
	p := t.payoutOf(o)
	if p == nil || t.snap.Found == nil || t.cfg.Collections == nil || !t.stale() || o.SpentAt == 0 || o.TimedOut {
		return false
	}
	short := hashes.RIPEMD160(p.Preimage.Hash())
	_, collected := t.cfg.Collections.Collected(short)
	return !collected && !slices.ContainsFunc(t.cfg.Timeouts(), func(k Timeout) bool { return !k.Offered && k.ShortHash == short })
}

// uncollected is Status.Uncollected.
func (t *pass) uncollected() (sum ln.Sat) {
	for i := range t.state.Outputs {
		if o := &t.state.Outputs[i]; t.payerless(o) && t.Height >= o.SpentAt+payerPatience && format.Has(format.UnmatchedForwards) {
			sum += o.Amount
		}
	}
	return sum
}

// awaitsPayer reports whether such a payer may yet be found.
func (t *pass) awaitsPayer() bool {
	return slices.ContainsFunc(t.state.Outputs, func(o output) bool { return t.payerless(&o) })
}

// mayHaveKept is Status.MayHaveKept. It follows reportKeptForwards, which accounts for those that are certain.
func (t *pass) mayHaveKept() (none ln.Hash) {
	s := &t.state
	if t.cfg.Collections == nil || !s.Behind || s.Close.Kind == Revoked || !format.Has(format.UnmatchedForwards) {
		return none
	}
	for i := range s.Outputs {
		switch o := &s.Outputs[i]; {
		case !o.TimedOut || !t.final(o.SpentAt) || slices.Contains(s.Accounted, o.OutPoint):
		case o.HTLC != noHTLC:
			if h := &t.snap.HTLCs[o.HTLC]; h.Offered && !h.Own && s.HTLCs[o.HTLC].Preimage != nil && t.cfg.Collections.CollectedPayer(h.Origin) {
				return h.Hash
			}
		case t.unreadAt(o) != nil && t.unreadAt(o).TakenBack != nil:
			if hash, collected := t.cfg.Collections.Collected([20]byte(t.unreadAt(o).TakenBack)); collected {
				return hash
			}
		}
	}
	return none
}
