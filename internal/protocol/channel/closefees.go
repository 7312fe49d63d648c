package channel

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/risk"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// A plain HTLC is lost if the wallet cannot pay for its close in time, and a peer chooses when its closes come. So a hub
// admits one only while its wallet covers the fees of all such closes at once. This file counts a channel's part of those
// fees toward the class risk.CloseFees, for which a named peer has risk.NamedFees. See journal/covering-closes.md.

var errWalletTooSmall = op.Errorf(op.Busy, "the wallet could not pay for one more force-close in a fee spike")

// closeFees is not stored. Its methods do nothing where the peer is outside the limit.
type closeFees struct {
	sharedStake
	claims risk.Claims
	// reserved is the part of counted that is for HTLCs which the peer's next revocation will commit.
	reserved ln.Msat
}

// needsFees reports whether the wallet may yet have to pay for an HTLC that is at stake. One that was lost stays at stake for much longer.
func needsFees(c *Channel, h *commitments.HTLC) bool {
	return c.HasOutput(h.Amount) && (c.resolver() == nil || c.env.BlocksLeft(h) > -risk.DefaultExpiryDelta-bolt3.ClaimWindow)
}

func (f *closeFees) count(c *Channel, claims risk.Claims) {
	if f.claims = claims; f.join(c, risk.CloseFees) {
		f.set(claims.Fees(c.env.Market()).Msat() + f.reserved)
	}
}

// added is how much more the channel would count with those claims in place of its own.
func (f *closeFees) added(c *Channel, claims risk.Claims) ln.Msat {
	return max(0, claims.Fees(c.env.Market())-f.claims.Fees(c.env.Market())).Msat()
}

func (f *closeFees) judge(c *Channel, claims risk.Claims) risk.Verdict {
	if !f.join(c, risk.CloseFees) {
		return risk.Fits
	}
	return f.account.Judge(f.added(c, claims))
}

// reserve keeps as much room for those claims as the lease has.
func (f *closeFees) reserve(c *Channel, claims risk.Claims) {
	if f.join(c, risk.CloseFees) {
		f.reserved = min(f.added(c, claims), f.account.Room())
		f.count(c, f.claims)
	}
}

// with returns the claims after one more HTLC.
func (f *closeFees) with(c *Channel, amount ln.Msat, incoming bool) risk.Claims {
	if !c.HasOutput(amount) {
		return f.claims
	}
	return f.claims.With(amount, incoming)
}

// withArriving returns the claims after all the plain HTLCs that the peer has yet to commit.
func (f *closeFees) withArriving(c *Channel) risk.Claims {
	claims := f.claims
	for _, h := range c.commits.HTLCs() {
		if isPlainArriving(c, h) && c.HasOutput(h.Amount) {
			claims = claims.With(h.Amount, true)
		}
	}
	return claims
}

// ToTimeOut is what the wallet must have for a channel's windowed forwards, whose timeouts no window protects.
// They are refused only while the wallet is empty, but leave less for strangers' plain HTLCs.
func ToTimeOut(c *Channel) ln.Sat {
	var claims risk.Claims
	for _, h := range c.commits.HTLCs() {
		if h.Windowed && !h.Incoming && !c.Gone() && mayBeLost(c, h, nil) && needsFees(c, h) {
			claims = claims.With(h.Amount, false)
		}
	}
	return claims.Fees(c.env.Market())
}
