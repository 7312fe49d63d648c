package channel

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/lnwire"
)

// maxBatch is BOLT 2's limit on start_batch.
const maxBatch = 20

// batch collects the messages that follow start_batch.
type batch struct {
	size int
	sigs []commitments.Signatures
}

// host is a Channel as its commitments see it.
type host Channel

func (h *host) Curve() *curve.Batch                  { return h.env.Curve }
func (h *host) Secrets() *bolt3.Secrets              { return (*Channel)(h).secrets() }
func (h *host) FundingKey(index uint64) curve.Scalar { return h.env.Ring.Funding(h.Salt, index) }

func (h *host) Committed(list []*commitments.HTLC) { (*Channel)(h).passOn(list) }
func (h *host) Withdrawn(x *commitments.HTLC)      { (*Channel)(h).takeBack(x) }

func (h *host) Removed(list []*commitments.HTLC) {
	for _, x := range list {
		(*Channel)(h).retire(x)
	}
	(*Channel)(h).remember(list)
	(*Channel)(h).keepReceipts(list)
}

// signNext signs all waiting updates in one commitment. It needs CanSign.
func (c *Channel) signNext() {
	c.session.rounds.began = c.env.Now
	c.sendSigned(c.commits.SignNext(make([]commitments.Signatures, 0, 4))) // on the stack, with three candidates too
}

func (c *Channel) sendSigned(list []commitments.Signatures) {
	if len(list) > 1 {
		c.send(&lnwire.StartBatch{On: c.on(), Size: uint16(len(list)), MessageType: new(lnwire.TypeCommitmentSigned)})
	}
	given := c.giveLeave()
	for i := range list {
		m := c.signedMessage(list[i].TxID, list[i].Sigs)
		m.Patient, m.Stays = given.patient, given.stays
		c.send(m)
	}
}

func (c *Channel) signedMessage(funding chainhash.Hash, sigs bolt3.Sigs) *lnwire.CommitmentSigned {
	s := &c.env.slabs
	return s.signatures.New(lnwire.CommitmentSigned{On: c.on(), Signature: sigs.Commit, HTLCSignatures: sigs.HTLCs, FundingTxID: s.txids.New(funding)})
}

func (c *Channel) receiveStartBatch(m *lnwire.StartBatch) error {
	if m.Size > maxBatch {
		return fmt.Errorf("batch of %d messages", m.Size)
	}
	if m.Size > 1 && m.MessageType != nil && *m.MessageType == lnwire.TypeCommitmentSigned {
		c.session.batch = &batch{size: int(m.Size), sigs: make([]commitments.Signatures, 0, m.Size)}
	}
	return nil
}

func (c *Channel) receiveCommitmentSigned(m *lnwire.CommitmentSigned) error {
	got := commitments.Signatures{TxID: c.Funding.OutPoint.Hash, Sigs: bolt3.Sigs{Commit: m.Signature, HTLCs: m.HTLCSignatures}}
	if m.FundingTxID != nil {
		got.TxID = *m.FundingTxID
	}
	c.session.traffic.hear(m)
	b := c.session.batch
	if b == nil {
		if k := as[*standardSplice](c).unfinished(); k != nil && (m.FundingTxID == nil || got.TxID == k.OutPoint.Hash) {
			as[*standardSplice](c).receiveCommitment(k, m)
			return nil
		}
		if got.TxID != c.Funding.OutPoint.Hash && c.session.negotiator.abortSent {
			return nil // for the splice that we have just aborted
		}
		return c.acceptCommitment([]commitments.Signatures{got})
	}
	if m.FundingTxID == nil {
		return errors.New("batched commitment_signed without funding_txid")
	}
	b.sigs = append(b.sigs, got)
	if len(b.sigs) < b.size {
		return nil
	}
	c.session.batch = nil
	return c.acceptCommitment(b.sigs)
}

func (c *Channel) acceptCommitment(offered []commitments.Signatures) error {
	if k := as[*standardSplice](c).unfinished(); k != nil && !k.Got {
		return errors.New("a new commitment before the splice is signed")
	}
	as[*standardSplice](c).dropForgotten(offered)
	if err := c.commits.Accept(offered); err != nil {
		return err
	}
	c.Guard.Revoked()
	c.session.repeating, c.PlainBelow = false, min(c.PlainBelow, c.commits.NextIncoming())
	c.sendRevocation()
	c.raiseFeeFloor()
	c.shrinkAllowed()
	c.noteCommitment()
	return nil
}

func (c *Channel) sendRevocation() {
	secret, next := c.commits.Revocation()
	c.send(c.env.slabs.revocations.New(lnwire.RevokeAndAck{On: c.on(), Secret: secret, NextPoint: next}))
}

// repeatSigned sends our last signatures again, after the updates that they cover.
func (c *Channel) repeatSigned() {
	for _, u := range c.commits.Unacknowledged() {
		switch {
		case u.HTLC == nil:
			c.send(&lnwire.UpdateFee{On: c.on(), FeeRate: u.Rate})
		case u.HTLC.Incoming:
			c.sendRemoval(u.HTLC)
		default:
			c.sendAdd(u.HTLC)
		}
	}
	c.sendSigned(c.commits.Signatures(nil))
}
