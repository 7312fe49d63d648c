package onchain

import (
	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/feebump"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

// path is how we spend one output.
type path struct {
	secret curve.Scalar
	// witness is what follows the signatures. It ends with the script.
	witness            [][]byte
	sequence, lockTime uint32
	// presigned means through an HTLC transaction, which needs a wallet coin for its fee.
	presigned bool
	deadline  int32
	// share is what a penalty on an HTLC may pay with no deadline, to keep up with the market or replace a spend of the peer's.
	share ln.Sat
}

// The cheat chooses how many HTLCs we punish, in what market, and what its own claims cost to replace. So those penalties
// share penaltyPool. Above the market, each takes at most 1/contestShare of its HTLC.
const (
	penaltyPool  = ln.Sat(50_000)
	contestShare = 10
)

// bondedPenaltyTarget is how many blocks we allow the penalty on a bonded HTLC.
const bondedPenaltyTarget = 6

// path returns how to spend an output, now or later, or nil if it is not ours to spend.
func (c *Closer) path(o *output) *path {
	s, closed := c.snap, &c.state.Close
	p := &path{sequence: bolt3.HTLCSequence, deadline: noDeadline}
	switch o.Role {
	case roleToRemote:
		p.secret, p.witness = c.secrets.Payment, [][]byte{c.toRemote}
	case roleOurDelayed:
		point, script := c.delayed(o)
		p.secret, p.witness = bolt3.DeriveSecret(c.secrets.Delayed, s.Us.Delayed, point), [][]byte{nil, script}
		p.sequence = uint32(s.Us.Delay)
	case roleTheirDelayed:
		p.secret = c.revocationSecret()
		p.witness = closed.Keys.DelayedPenalty(c.revealed(), s.Them.Delay)
		p.deadline = o.At + int32(s.Them.Delay) - 1
	case roleHTLC:
		return c.htlcPath(o, p)
	case roleOther:
		return c.youngerPath(o, p)
	}
	return p
}

func (c *Closer) htlcPath(o *output, p *path) *path {
	closed := &c.state.Close
	if closed.Kind == Revoked {
		p.secret, p.witness = c.revocationSecret(), closed.Keys.HTLCPenalty(c.revealed(), *o.Terms)
		// The peer can only move it to an output that we also punish, so the one hurry is upstream's. But its
		// transaction may pay too little to be mined, and enough to keep ours out.
		p.share = max(penaltyPool/c.htlcCount(), feebump.CalmRate.Fee(p.weightAlone(c.snap.Sweep)))
		if o.HTLC != noHTLC && c.snap.HTLCs[o.HTLC].Offered && !c.conceded(o.HTLC) && !c.state.HTLCs[o.HTLC].Reported {
			p.deadline = c.snap.HTLCs[o.HTLC].target()
		}
		if !o.Terms.HasSecondStage() { // this one the peer can take for good
			p.deadline = min(p.deadline, o.At+bondedPenaltyTarget)
		}
		return p
	}
	h, script := &c.snap.HTLCs[o.HTLC], closed.Keys.HTLCScript(*o.Terms)
	preimage := c.state.HTLCs[o.HTLC].Preimage
	switch {
	case h.Offered && !c.conceded(o.HTLC):
		p.witness, p.lockTime = [][]byte{nil, script}, h.Expiry
		p.sequence, p.deadline = o.Terms.TimeoutSequence(), h.timelock().TimeoutTarget(o.At)
	case !h.Offered && preimage != nil:
		p.witness, p.deadline = [][]byte{preimage[:], script}, h.timelock().ClaimTarget(o.At)
	default: // the money is the peer's, however long it sleeps or waits for a coin
		return nil
	}
	p.secret = bolt3.DeriveSecret(c.secrets.HTLC, c.snap.Us.HTLC, closed.Point)
	p.presigned = c.ownCommitment() && o.Terms.HasSecondStage()
	return p
}

func (c *Closer) htlcCount() (n ln.Sat) {
	for i := range c.state.Outputs {
		if c.state.Outputs[i].Role == roleHTLC {
			n++
		}
	}
	return max(1, n)
}

// revealed returns the per-commitment secret of a Revoked close.
func (c *Closer) revealed() curve.Scalar {
	secret, _ := c.snap.Revocations.Secret(c.state.Close.Number)
	return secret
}

func (c *Closer) revocationSecret() curve.Scalar {
	return bolt3.RevocationSecret(c.secrets.Revocation, c.snap.Us.Revocation, c.revealed(), c.state.Close.Point)
}

func (p *path) script() []byte { return p.witness[len(p.witness)-1] }

// from is the first height of the tip at which the next block may hold the spend.
func (p *path) from(o *output) int32 {
	return max(o.At+int32(p.sequence)-1, int32(p.lockTime))
}

// weight is what the spend adds to a transaction.
func (p *path) weight() ln.Weight {
	if p.presigned {
		return inputWeight(2, p.witness...) + 1 + bolt3.FundingOutputWeight // 1 for CHECKMULTISIG's spare item
	}
	return inputWeight(1, p.witness...)
}

// weightAlone is the weight of a transaction that claims nothing else.
func (p *path) weightAlone(sweep []byte) ln.Weight {
	if p.presigned {
		return risk.ClaimWeight
	}
	return bolt3.TxBaseWeight + p.weight() + bolt3.OutputWeight(sweep)
}
