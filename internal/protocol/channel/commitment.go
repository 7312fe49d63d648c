package channel

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// maxBatch is BOLT 2's limit on start_batch.
const maxBatch = 20

// batch collects the messages that follow start_batch.
type batch struct {
	size int
	sigs []commitments.Signatures
}

// MidRound reports whether we can sign nothing until the peer has revoked.
func (c *Channel) MidRound() bool { return c.commits.AwaitsRevocation() }

// signNext signs all waiting updates in one commitment. No revocation may be outstanding.
func (s *session) signNext() {
	s.c.pacer.BeginRound()
	s.sendSigned(true)
}

// sendSigned sends a commitment_signed for each funding, on the peer's next commitment or again on its latest. The
// messages hold their signatures only after the curve's next Wait, which the Step must end with.
func (s *session) sendSigned(next bool) {
	c, slabs := s.c, &s.c.env.slabs
	var patient, stays bool
	place := func(i, n int, funding chainhash.Hash, htlcs []curve.Signature) *curve.Signature {
		if i == 0 {
			if n > 1 {
				c.send(&lnwire.StartBatch{On: c.on(), Size: uint16(n), MessageType: new(lnwire.TypeCommitmentSigned)})
			}
			patient, stays = c.pacer.GiveLeave()
		}
		m := slabs.signatures.New(lnwire.CommitmentSigned{
			On: c.on(), HTLCSignatures: htlcs, FundingTxID: slabs.txids.New(funding), Patient: patient, Stays: stays,
		})
		c.send(m)
		return &m.Signature
	}
	if next {
		c.commits.SignNext(place)
	} else {
		c.commits.SignLatest(place)
	}
}

func (s *session) receiveStartBatch(m *lnwire.StartBatch) error {
	if m.Size > maxBatch {
		return fmt.Errorf("batch of %d messages", m.Size)
	}
	if m.Size > 1 && m.MessageType != nil && *m.MessageType == lnwire.TypeCommitmentSigned {
		s.batch = &batch{size: int(m.Size), sigs: make([]commitments.Signatures, 0, m.Size)}
	}
	return nil
}

func (s *session) receiveCommitmentSigned(m *lnwire.CommitmentSigned) error {
	c := s.c
	got := commitments.Signatures{TxID: c.Funding.OutPoint.Hash, Sigs: bolt3.Sigs{Commit: m.Signature, HTLCs: m.HTLCSignatures}}
	if m.FundingTxID != nil {
		got.TxID = *m.FundingTxID
	}
	c.pacer.ReceiveLeave(m)
	b := s.batch
	if b == nil {
		if c.Splicer.TakeCommitment(m, got.TxID) {
			return nil
		}
		return s.checkCommitment([]commitments.Signatures{got})
	}
	if m.FundingTxID == nil {
		return errors.New("batched commitment_signed without funding_txid")
	}
	b.sigs = append(b.sigs, got)
	if len(b.sigs) < b.size {
		return nil
	}
	s.batch = nil
	return s.checkCommitment(b.sigs)
}

func (s *session) checkCommitment(offered []commitments.Signatures) error {
	if err := s.c.Splicer.BeforeCommitment(offered); err != nil {
		return err
	}
	return s.c.commits.Check(offered)
}

// Checking reports whether BeginReceive has left a commitment's signatures with the curve. Its Wait and then EndCheck must follow, before
// anything else is done with the channel. So the commonest wait needs no coroutine, whose stack would be as cold as the channel and as large.
func (c *Channel) Checking() bool { return c.commits.Checking() }

// EndCheck ends the handling of that message, and returns what Receive would have.
func (c *Channel) EndCheck() error {
	err := c.session.acceptCommitment()
	if err != nil {
		c.object(err.Error())
	}
	return err
}

func (s *session) acceptCommitment() error {
	c := s.c
	if err := c.commits.Accept(); err != nil {
		return err
	}
	c.Guard.Revoked()
	s.repeating, c.PlainBelow = false, min(c.PlainBelow, c.commits.NextIncoming())
	s.sendRevocation()
	c.rates.RaiseFeeFloor()
	c.allowance.ShrinkAllowed()
	c.allowance.NoteCommitment()
	return nil
}

func (s *session) sendRevocation() {
	c := s.c
	secret, next := c.commits.Revocation()
	c.send(c.env.slabs.revocations.New(lnwire.RevokeAndAck{On: c.on(), Secret: secret, NextPoint: next}))
}

// repeatSigned sends our last signatures again, after the updates that they cover.
func (s *session) repeatSigned() {
	c := s.c
	for _, u := range c.commits.Unacknowledged() {
		switch {
		case u.HTLC == nil:
			c.send(&lnwire.UpdateFee{On: c.on(), FeeRate: u.Rate})
		case u.HTLC.Incoming:
			s.sendRemoval(u.HTLC)
		default:
			s.sendAdd(u.HTLC)
		}
	}
	s.sendSigned(false)
}
