package fees

import (
	"errors"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// An end with no reserve of coins gets a prepaid transaction for each HTLC that it may have to enforce. The
// offerer fixes its fee when it adds the HTLC, so every commitment that holds the HTLC, on any funding, has
// the same one, and a later commitment cannot take it away. See journal/no-coin.md.
const (
	// claimMargin is how far the market may rise before a prepaid transaction falls behind it.
	claimMargin = 3
	// minClaimRate, 10 sat/vB, and a peer's estimate may take up to 1/modestShare of an HTLC. Our own estimate may take half.
	minClaimRate = MaxCommitRate
	modestShare  = 10
	// largeSum is the least that is worth a signature on a timeout, and a balance that can pay for smaller ones.
	largeSum ln.Msat = 100_000_000
)

// ClaimFees chooses the fees for an HTLC that we are about to offer.
func (r *Rates) ClaimFees(amount, spendable ln.Msat) (prepaid lnwire.ClaimFees) {
	told, scheme := r.estimates, r.terms.Format.Scheme()
	if told.theirs != 0 {
		modest := max(minClaimRate, 3*r.peerEstimate()/2, r.commits.Rate())
		own := min(claimMargin*r.node.Market(), max(5*max(r.peerEstimate(), MaxCommitRate), r.commits.Rate())) // as much as it takes
		if r.node.Guessing {
			// The peer's estimate is the only one. The limit on fees bounds what a false one can burn.
			own = max(own, 3*r.peerEstimate()/2)
		}
		prepaid.Success = claimFee(&r.terms.Remote.Party, scheme, amount, max(own.Fee(scheme.SuccessWeight()), modestFee(modest, scheme.SuccessWeight(), amount)))
	}
	// A timeout of our own has no deadline, so it can wait until our balance is out of the channel and pay from that.
	if told.ours != 0 && (amount >= largeSum || spendable-amount < largeSum) {
		rate := max(claimMargin*r.node.Market(), minClaimRate)
		prepaid.Timeout = claimFee(&r.terms.Local.Party, scheme, amount, min(rate.Fee(scheme.TimeoutWeight()), bolt3.MaxTimeoutFee(amount)))
	}
	return prepaid
}

func modestFee(rate ln.FeeRate, weight ln.Weight, amount ln.Msat) ln.Sat {
	return min(rate.Fee(weight), amount.Sat()/modestShare)
}

// maxClaimFee leaves an HTLC's owner at least half of it, in an output that relays.
func maxClaimFee(owner *bolt3.Party, amount ln.Msat) ln.Sat {
	return max(0, min(amount.Sat()/2, amount.Sat()-owner.DustLimit))
}

// claimFee returns as much of a fee as an HTLC can pay, or zero if that would not relay.
func claimFee(owner *bolt3.Party, scheme bolt3.Scheme, amount ln.Msat, fee ln.Sat) uint32 {
	fee = min(fee, maxClaimFee(owner, amount))
	if fee < ln.MinFeeRate.Fee(scheme.SuccessWeight()) {
		return 0
	}
	return uint32(fee)
}

// CheckClaimFees refuses an HTLC whose prepaid transactions would burn too much of it.
func (r *Rates) CheckClaimFees(m *lnwire.UpdateAddHTLC) error {
	if ln.Sat(m.Fees.Success) > maxClaimFee(&r.terms.Local.Party, m.Amount) ||
		ln.Sat(m.Fees.Timeout) > min(maxClaimFee(&r.terms.Remote.Party, m.Amount), bolt3.MaxTimeoutFee(m.Amount)) {
		return errors.New("a prepaid transaction would take too much of its HTLC")
	}
	return nil
}

// Unenforceable reports whether an incoming HTLC's preimage must stay secret, because its offerer could take
// that and then keep the money, or have it burnt. A peer that has never offered prepaid transactions is trusted as before.
func (r *Rates) Unenforceable(h *commitments.HTLC) bool {
	market, fee := max(r.node.Market(), r.node.Dearest), h.FeeOn(true)
	switch {
	case fee > max(maxPeerRate(r.node), r.commits.Rate()).Fee(r.terms.Format.Scheme().SuccessWeight()):
		return true
	case !r.NeedsPrepaid() || h.Bonded || r.terms.Local.Trims(h.Amount):
		return false
	case r.node.NoEstimate(): // A prepaid fee cannot be raised, and nothing says whether this one would be mined.
		return true
	}
	scheme := r.terms.LocalScheme(r.commits.LocalNumber()) // one that was signed before an upgrade was priced for BOLT 3
	return fee < ln.Sat(claimFee(&r.terms.Local.Party, scheme, h.Amount, modestFee(market, scheme.SuccessWeight(), h.Amount))) || r.crowdsOut(0, h.ID)
}

// NeedsPrepaid reports whether we rely on the peer to sign prepaid transactions for us.
func (r *Rates) NeedsPrepaid() bool { return r.Prepays && r.node.Unreserved() }
