package onchain

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/claim"
	"harborlane.example/spliced/internal/money/feebump"
)

// path is how we spend one output.
type path struct {
	claim.Path
	// share is what a penalty on an HTLC may pay with no deadline, to keep up with the market or replace a spend of the peer's.
	share ln.Sat
}

// The cheat chooses how many HTLCs we punish, in what market, and what its own claims cost to replace. So those penalties
// share penaltyPool. Above the market, each takes at most 1/contestShare of its HTLC.
const (
	penaltyPool  = ln.Sat(50_000)
	contestShare = 10
)

// path returns how to spend an output, now or later, or nil if it is not ours to spend.
func (c *Monitor) path(o *output) *path {
	s := c.snap
	switch o.Role {
	case roleToRemote:
		return &path{Path: claim.ToRemote(c.secrets.Payment, c.toRemote)}
	case roleOurDelayed:
		point, script := c.delayed(o)
		return &path{Path: claim.Delayed(bolt3.DeriveSecret(c.secrets.Delayed, s.Us.Delayed, point), script, s.Us.Delay)}
	case roleTheirDelayed:
		return &path{Path: c.revoked().Delayed(s.Them.Delay, o.At)}
	case roleHTLC:
		if c.state.Close.Kind == Revoked {
			return c.htlcPenaltyPath(o)
		}
		return c.htlcPath(o)
	}
	return c.youngerPath(o)
}

func (c *Monitor) htlcPenaltyPath(o *output) *path {
	p := &path{Path: c.revoked().HTLC(*o.Terms, o.At)}
	// The cheat's HTLC transaction may pay too little to be mined, and enough to keep ours out.
	p.share = max(penaltyPool/c.htlcCount(), feebump.CalmRate.Fee(p.WeightAlone(c.snap.Sweep)))
	if o.HTLC != noHTLC && c.snap.HTLCs[o.HTLC].Offered && !c.conceded(o.HTLC) && !c.state.HTLCs[o.HTLC].Reported {
		p.Deadline = min(p.Deadline, c.snap.HTLCs[o.HTLC].target()) // an incoming HTLC waits for the outcome
	}
	return p
}

func (c *Monitor) htlcPath(o *output) *path {
	h, keys, preimage := &c.snap.HTLCs[o.HTLC], &c.state.Close.Keys, c.state.HTLCs[o.HTLC].Preimage
	switch {
	case h.Offered && !c.conceded(o.HTLC):
		return c.staged(o, claim.HTLCTimeout(c.htlcSecret(), keys, *o.Terms, payersLock(o.Terms).TimeoutTarget(o.At)))
	case !h.Offered && preimage != nil:
		return c.staged(o, claim.HTLCSuccess(c.htlcSecret(), keys.HTLCScript(*o.Terms), *preimage, h.timelock().ClaimTarget(o.At)))
	}
	return nil // the money is the peer's, however long it sleeps or waits for a coin
}

// staged sends the spend of an HTLC output through its second stage, if the commitment is ours and it has one.
func (c *Monitor) staged(o *output, p claim.Path) *path {
	p.Presigned = c.ownCommitment() && o.Terms.HasSecondStage()
	return &path{Path: p}
}

func (c *Monitor) htlcSecret() curve.Scalar {
	return bolt3.DeriveSecret(c.secrets.HTLC, c.snap.Us.HTLC, c.state.Close.Point)
}

func (c *Monitor) htlcCount() (n ln.Sat) {
	for i := range c.state.Outputs {
		if c.state.Outputs[i].Role == roleHTLC {
			n++
		}
	}
	return max(1, n)
}

// revealed returns the per-commitment secret of a Revoked close.
func (c *Monitor) revealed() curve.Scalar {
	secret, _ := c.snap.Revocations.Secret(c.state.Close.Number)
	return secret
}

// revoked is only for a Revoked close.
func (c *Monitor) revoked() claim.Revoked {
	return c.penalties(&c.state.Close.Keys, c.state.Close.Point, c.revealed())
}

// penalties is for the revoked commitment with that per-commitment point and secret.
func (c *Monitor) penalties(keys *bolt3.Keys, point curve.Point, revealed curve.Scalar) claim.Revoked {
	return claim.Revoked{Keys: keys, Secret: bolt3.RevocationSecret(c.secrets.Revocation, c.snap.Us.Revocation, revealed, point), Revealed: revealed}
}
