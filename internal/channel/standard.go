package channel

import (
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/splice"
	"harborlane.example/spliced/internal/wallet"
)

// standard is what a candidate of a standard splice needs until both sides' input signatures are in.
type standard struct {
	splice.Result
	Coins []wallet.Coin
	// Complete says that we have the peer's input signatures, or that the chain has.
	Complete bool
}

// unfinished returns the standard candidate whose signing a disconnection would interrupt, if any.
func (c *Channel) unfinished() *candidate {
	if k := c.lastStandard(); k != nil && !k.Standard.Complete {
		return k
	}
	return nil
}

// signSplice turns a finished construction into a candidate. From our signature on, it is stored, and
// only the peer can abort it.
func (c *Channel) signSplice(n *negotiation) error {
	self := c.env.Ring.NodeID()
	terms := splice.Terms{
		FeeRate: n.rate, LockTime: n.lockTime, Funding: n.funding.output(), PeerDelta: n.funding.Stake.RemoteDelta,
		LowerID: string(self[:]) < string(c.Peer[:]),
	}
	if last := c.lastStandard(); last != nil {
		terms.MinFee = last.Standard.Fee
	}
	tx, result, err := n.builder.Finish(terms)
	if err != nil {
		return err
	}
	k := &candidate{funding: n.funding, Request: n.request, Fee: n.share.Fee, Standard: &standard{Result: *result, Coins: n.share.Coins}}
	k.OutPoint = wire.OutPoint{Hash: c.env.Ledger.Watch(tx), Index: result.FundingIndex}
	if c.candidate(k.OutPoint.Hash) != nil {
		return errors.New("that transaction is a candidate already")
	}
	c.session.negotiation = nil
	c.addCandidate(k)
	c.sendSpliceSignature(k)
	return nil
}

func (c *Channel) sendSpliceSignature(k *candidate) {
	c.send(c.signedMessage(k.OutPoint.Hash, c.commits.SignFirst(&k.Funding)))
}

func (c *Channel) receiveSpliceSignature(k *candidate, m *lnwire.CommitmentSigned) error {
	if k.Got {
		return nil
	}
	if k.Standard.SignFirst && c.beaten(k) {
		c.abortUnsigned(k, overtaken)
		return nil
	}
	if err := c.commits.AcceptFirst(&k.Funding, commit.Sigs{Commit: m.Signature, HTLCs: m.HTLCSignatures}); err != nil {
		c.abortUnsigned(k, "commitment_signed for the splice: "+err.Error())
		return nil //nolint:nilerr // the abort answers it, and the connection stays
	}
	c.changed()
	if k.Standard.SignFirst {
		c.sendTxSignatures(k)
	}
	return nil
}

// abortUnsigned drops a candidate whose inputs we have not signed. The peer may have signed its own,
// but without ours the transaction can never confirm.
func (c *Channel) abortUnsigned(k *candidate, reason string) {
	c.drop(func(other *candidate) bool { return other == k })
	c.sendAbort(reason)
}

func (s *standard) sharedInput() int {
	return slices.IndexFunc(s.Inputs, func(in splice.Input) bool { return in.Shared })
}

// ourInputs lists where our coins are. They were added, and so are sorted, in their own order.
func (s *standard) ourInputs() (inputs []int) {
	for i, in := range s.Inputs {
		if in.Ours && !in.Shared {
			inputs = append(inputs, i)
		}
	}
	return inputs
}

func (c *Channel) sendTxSignatures(k *candidate) {
	if s := k.Standard; k.Signatures == nil {
		k.Signatures = c.signInputs(k, s.sharedInput(), s.ourInputs(), s.Coins)
	}
	c.send(k.Signatures)
}

func (c *Channel) receiveTxSignatures(m *lnwire.TxSignatures) error {
	k := c.unfinished()
	if k == nil || k.OutPoint.Hash != m.TxID {
		return nil // a repeat, or for a splice that was aborted
	}
	if !c.signable(k) {
		return errors.New("tx_signatures before commitment_signed")
	}
	if !k.Signed && c.beaten(k) {
		return nil // the peer has signed and cannot abort, so the lock must end this round
	}
	s, tx := k.Standard, c.env.Ledger.Tx(m.TxID).Copy()
	err := c.verifyShared(m, s.sharedInput())
	if err == nil {
		err = s.AttachPeer(tx, m.Witnesses)
	}
	if err != nil && k.Signed {
		return fmt.Errorf("the splice stays open, since we have signed it: %w", err)
	} else if err != nil {
		c.abortUnsigned(k, err.Error())
		return nil
	}
	if !k.Signed {
		c.sendTxSignatures(k)
	}
	ours := k.Signatures
	tx.TxIn[s.sharedInput()].Witness = commit.FundingWitness(c.Funding.LocalKey, c.Funding.RemoteKey, *ours.SharedSignature, *m.SharedSignature)
	for n, i := range s.ourInputs() {
		tx.TxIn[i].Witness = ours.Witnesses[n]
	}
	c.raise(&Publish{Tx: tx, Funding: c.Funding.OutPoint})
	c.completeSplice(k)
	return nil
}

func (c *Channel) completeSplice(k *candidate) {
	k.Standard.Complete = true
	c.changed()
	c.resume()
	if c.bump != nil && c.bump.rate <= k.Standard.FeeRate {
		c.endBump(nil)
	}
}

// resumeSplice carries on with the signing that a disconnection cut, as next_funding directs.
func (c *Channel) resumeSplice(m *lnwire.ChannelReestablish) {
	if c.unfinished() != nil {
		// No update may come between the two sides' signatures. The peer, though, may have finished.
		c.beginPause().quiet = true
	}
	asked := m.NextFunding
	if asked == nil {
		return
	}
	switch k := c.candidate(asked.TxID); {
	case k != nil && k.Standard != nil:
		wanted := asked.Retransmit&lnwire.RetransmitCommitment != 0 || m.NextCommitment == c.commits.AckedNumber()
		if wanted && !k.Standard.Complete {
			c.sendSpliceSignature(k)
		}
		if k.Signed {
			c.sendTxSignatures(k)
		}
	case asked.TxID == c.Funding.OutPoint.Hash:
		if c.Funding.Signatures != nil {
			c.send(c.Funding.Signatures)
		}
	default:
		c.send(&lnwire.TxAbort{On: c.on(), Data: []byte("we have no such transaction")})
		c.session.abortSent = true
	}
}
