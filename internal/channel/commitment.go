package channel

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/lnwire"
)

// maxBatch is BOLT 2's limit on start_batch.
const maxBatch = 20

// batch collects the messages that follow start_batch.
type batch struct {
	size int
	sigs []commitments.Signatures
}

// signNext signs all waiting updates in one commitment. It needs CanSign.
func (c *Channel) signNext() {
	c.pacer.BeginRound()
	c.sendSigned(c.commits.SignNext(make([]commitments.Signatures, 0, 4))) // on the stack, with three candidates too
}

func (c *Channel) sendSigned(list []commitments.Signatures) {
	if len(list) > 1 {
		c.send(&lnwire.StartBatch{On: c.on(), Size: uint16(len(list)), MessageType: new(lnwire.TypeCommitmentSigned)})
	}
	patient, stays := c.pacer.GiveLeave()
	for i := range list {
		m := c.signedMessage(list[i].TxID, list[i].Sigs)
		m.Patient, m.Stays = patient, stays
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
	c.pacer.ReceiveLeave(m)
	b := c.session.batch
	if b == nil {
		if c.Splicer.TakeCommitment(m, got.TxID) {
			return nil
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
	if err := c.Splicer.BeforeCommitment(offered); err != nil {
		return err
	}
	if err := c.commits.Accept(offered); err != nil {
		return err
	}
	c.Guard.Revoked()
	c.session.repeating, c.PlainBelow = false, min(c.PlainBelow, c.commits.NextIncoming())
	c.sendRevocation()
	c.rates.RaiseFeeFloor()
	c.allowance.ShrinkAllowed()
	c.allowance.NoteCommitment()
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
