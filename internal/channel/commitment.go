package channel

import (
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/lnwire"
)

// maxBatch is BOLT 2's limit on start_batch.
const maxBatch = 20

// fundingSigs are the peer's signatures for our commitment on one funding.
type fundingSigs struct {
	TxID chainhash.Hash
	Sigs commit.Sigs
}

// batch collects the messages that follow start_batch.
type batch struct {
	size int
	sigs []fundingSigs
}

func (c *Channel) sigsOn(f *funding) *commit.Sigs { return findSigs(c.sigs, f) }

func findSigs(list []fundingSigs, f *funding) *commit.Sigs {
	for i := range list {
		if list[i].TxID == f.OutPoint.Hash {
			return &list[i].Sigs
		}
	}
	return nil
}

// template prepares our commitment or the peer's for the given fundings.
func (c *Channel) template(local bool, at commitment, fundings []*funding) (*commit.Template, []commit.Funding) {
	v := c.view(at.Cut)
	spec := commit.Spec{
		Owner: &c.Remote.Party, Other: &c.Local.Party, OwnerOpened: c.Opener == local,
		Number: at.Number, Point: at.Point, FeeRate: v.rate, HTLCs: make([]commit.HTLC, len(v.htlcs)),
	}
	if local {
		secret := c.secret(at.Number)
		spec.Owner, spec.Other, spec.PointSecret = spec.Other, spec.Owner, &secret
	} else {
		spec.RevocationSecret = &c.secrets().Revocation
	}
	for i, h := range v.htlcs {
		spec.HTLCs[i] = commit.HTLC{Offered: h.Incoming != local, Amount: h.Amount, Hash: h.Hash, Expiry: h.Expiry, Fee: h.feeOn(local)}
	}
	on := make([]commit.Funding, len(fundings))
	for i, f := range fundings {
		o := commit.Funding{
			OutPoint: f.OutPoint, Capacity: f.Capacity, OwnerKey: f.LocalKey, OtherKey: f.RemoteKey,
			ToOwner: v.ours + f.Stake.LocalDelta.Msat(), ToOther: v.theirs + f.Stake.RemoteDelta.Msat(),
		}
		if !local {
			o.OwnerKey, o.OtherKey, o.ToOwner, o.ToOther = o.OtherKey, o.OwnerKey, o.ToOther, o.ToOwner
		}
		on[i] = o
	}
	return commit.NewTemplate(c.env.Curve, spec), on
}

// signRemote signs one of the peer's commitments on each of the fundings.
func (c *Channel) signRemote(at commitment, fundings ...*funding) []commit.Sigs {
	t, on := c.template(false, at, fundings)
	keys := make([]curve.Scalar, len(fundings))
	for i, f := range fundings {
		keys[i] = c.fundingKey(f)
	}
	return t.Sign(c.env.Curve, on, keys, c.secrets().HTLC)
}

// verifyFirst checks and keeps the peer's first signatures on a funding, for the commitment that we hold.
func (c *Channel) verifyFirst(f *funding, sig curve.Signature, htlcs []curve.Signature) error {
	sigs := commit.Sigs{Commit: sig, HTLCs: htlcs}
	t, on := c.template(true, c.Held, []*funding{f})
	if err := t.Verify(c.env.Curve, on, []commit.Sigs{sigs}); err != nil {
		return err
	}
	c.sigs, c.unsaved.sigs = append(c.sigs, fundingSigs{TxID: f.OutPoint.Hash, Sigs: sigs}), true
	return nil
}

// nextSigned is what our next signature covers: all our updates, and the peer's that we have acknowledged.
func (c *Channel) nextSigned() cut { return cut{Own: c.Next.Own, Peer: c.Held.Cut.Peer} }

// canSign reports whether updates are waiting, and no revocation is outstanding.
func (c *Channel) canSign() bool { return c.Signed == nil && c.nextSigned() != c.Acked.Cut }

// signNext signs all waiting updates in one commitment.
func (c *Channel) signNext() {
	if !c.canSign() {
		return
	}
	c.Signed = &commitment{Number: c.Acked.Number + 1, Cut: c.nextSigned(), Point: c.NextRemotePoint}
	c.RevokedLast, c.unsaved.round = false, true
	c.sendSigned()
}

// sendSigned sends the signatures for Signed, on the fundings that are open now.
func (c *Channel) sendSigned() {
	fundings := c.fundings(func(k *candidate) bool { return k.Sent })
	sigs := c.signRemote(*c.Signed, fundings...)
	if len(fundings) > 1 {
		c.send(&lnwire.StartBatch{On: c.on(), Size: uint16(len(fundings)), MessageType: new(lnwire.TypeCommitmentSigned)})
	}
	for i, f := range fundings {
		c.send(c.signedMessage(f, sigs[i]))
	}
}

func (c *Channel) signedMessage(f *funding, sigs commit.Sigs) lnwire.Message {
	return &lnwire.CommitmentSigned{On: c.on(), Signature: sigs.Commit, HTLCSignatures: sigs.HTLCs, FundingTxID: new(f.OutPoint.Hash)}
}

func (c *Channel) receiveStartBatch(m *lnwire.StartBatch) error {
	if m.Size > maxBatch {
		return fmt.Errorf("batch of %d messages", m.Size)
	}
	if m.Size > 1 && m.MessageType != nil && *m.MessageType == lnwire.TypeCommitmentSigned {
		c.session.batch = &batch{size: int(m.Size)}
	}
	return nil
}

func (c *Channel) receiveCommitmentSigned(m *lnwire.CommitmentSigned) error {
	got := fundingSigs{TxID: c.Funding.OutPoint.Hash, Sigs: commit.Sigs{Commit: m.Signature, HTLCs: m.HTLCSignatures}}
	if m.FundingTxID != nil {
		got.TxID = *m.FundingTxID
	}
	b := c.session.batch
	if b == nil {
		if k := c.unfinished(); k != nil && (m.FundingTxID == nil || got.TxID == k.OutPoint.Hash) {
			return c.receiveSpliceSignature(k, m)
		}
		if got.TxID != c.Funding.OutPoint.Hash && c.session.abortSent {
			return nil // for the splice that we have just aborted
		}
		return c.acceptCommitment([]fundingSigs{got})
	}
	if m.FundingTxID == nil {
		return errors.New("batched commitment_signed without funding_txid")
	}
	if b.sigs = append(b.sigs, got); len(b.sigs) < b.size {
		return nil
	}
	c.session.batch = nil
	return c.acceptCommitment(b.sigs)
}

// acceptCommitment revokes our commitment only if its successor is signed on every funding that
// could still confirm. Signatures for others crossed a lock, a death or an abort, and are ignored.
func (c *Channel) acceptCommitment(offered []fundingSigs) error {
	fundings := c.fundings(func(k *candidate) bool { return k.Got && !k.DeadSent })
	if k := c.unfinished(); k != nil && !k.Got {
		return errors.New("a new commitment before the splice is signed")
	}
	sigs, kept := make([]commit.Sigs, len(fundings)), make([]fundingSigs, len(fundings))
	for i, f := range fundings {
		found := findSigs(offered, f)
		if found == nil {
			return fmt.Errorf("no commitment signature for funding %v", f.OutPoint)
		}
		sigs[i], kept[i] = *found, fundingSigs{TxID: f.OutPoint.Hash, Sigs: *found}
	}
	next := commitment{Number: c.Held.Number + 1, Cut: c.nextHeld(), Point: c.NextLocalPoint}
	if err := c.checkRelays(c.view(next.Cut), fundings); err != nil {
		return err
	}
	var following curve.Point
	c.env.Curve.Public(c.secret(next.Number+1), &following)
	t, on := c.template(true, next, fundings)
	if err := t.Verify(c.env.Curve, on, sigs); err != nil {
		return fmt.Errorf("commitment %d: %w", next.Number, err)
	}
	c.Held, c.NextLocalPoint, c.sigs, c.RevokedLast = next, following, kept, true
	c.unsaved.round, c.unsaved.sigs = true, true
	c.dormant = false
	c.sendRevocation()
	c.fold()
	c.raiseFeeFloor()
	return nil
}

func (c *Channel) sendRevocation() {
	c.send(&lnwire.RevokeAndAck{On: c.on(), Secret: c.secret(c.Held.Number - 1), NextPoint: c.NextLocalPoint})
}

func (c *Channel) receiveRevocation(m *lnwire.RevokeAndAck) error {
	if c.Signed == nil {
		return errors.New("revoke_and_ack without a new commitment")
	}
	var valid bool
	c.env.Curve.Valid(m.NextPoint, &valid)
	switch revealed := c.public(m.Secret); {
	case !valid:
		return errors.New("the next per-commitment point is not on the curve")
	case revealed != c.Acked.Point:
		return fmt.Errorf("wrong secret for commitment %d", c.Acked.Number)
	}
	slot, err := c.revocations.Add(c.Acked.Number, m.Secret)
	if err != nil {
		return err
	}
	before := c.Acked.Cut
	c.Acked, c.Signed, c.NextRemotePoint = *c.Signed, nil, m.NextPoint
	c.unsaved.round = true
	if !slices.Contains(c.unsaved.slots, slot) {
		c.unsaved.slots = append(c.unsaved.slots, slot)
	}
	c.fold()
	c.passOn(before)
	return nil
}
