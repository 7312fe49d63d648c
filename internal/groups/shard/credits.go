package shard

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/protocol/channel"
)

// This file is the other end of debts.go: the operator's rules must not refuse the channel that repays us. A proposal is answered
// at once, and its invoice may be another shard's. That shard is then asked, in time for the peer's next try.

// repaymentsRead bounds the invoices that one proposal has us read.
const repaymentsRead = 16

// credit asks an invoice's shard what it Lacks, and By which channel it was paid. It comes back only if it lacks something.
type credit struct {
	Hash  ln.Hash    `cbor:"1,keyasint"`
	Peer  ln.NodeID  `cbor:"2,keyasint"`
	Lacks ln.Msat    `cbor:"3,keyasint,omitzero"`
	By    ln.ShortID `cbor:"4,keyasint,omitzero"`
}

func (c *credit) Addressee(d *slot.Directory) (slot.Slot, bool) {
	if c.Lacks > 0 {
		return d.OfKey(c.Peer[:]), true
	}
	return d.OfKey(c.Hash[:]), true
}

func init() { codec.Register(codec.Messages{874: &credit{}}) }

func (s *shard) sendCredit(c *credit) {
	if at, _ := c.Addressee(s.slots); !s.slots.Owns(at) {
		s.post(s.slots.Owner(at), c)
	}
}

func (s *shard) receiveCredit(c *credit) {
	if c.Lacks == 0 {
		if lacks, by := s.htlcSwitch.Invoices.Lacks(c.Hash); lacks > 0 {
			s.sendCredit(&credit{c.Hash, c.Peer, lacks, by})
		}
	} else if r := s.peers[c.Peer]; r != nil && s.paidBy(r, c.By) {
		r.owes = c
	}
}

func (s *shard) paidBy(r *remote, by ln.ShortID) bool {
	return slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Alias == by }) || channel.PeerOfClosed(s.env, by) == r.id
}

func namedRepayments(m *lnwire.OpenChannel) []lnwire.Repayment {
	return m.Repays[:min(len(m.Repays), repaymentsRead)]
}

// askForCredits follows the refusal of a proposal.
func (s *shard) askForCredits(r *remote, m *lnwire.OpenChannel) {
	for _, part := range namedRepayments(m) {
		s.sendCredit(&credit{Hash: part.Hash, Peer: r.id})
		s.charge(r, openPrice)
	}
}

// bringsWhatIsOwed reports whether a proposal's push is all that an invoice lacks from this peer, or comes from
// a peer whose unconfirmed channel has failed. Another shard's answer counts once.
func (s *shard) bringsWhatIsOwed(r *remote, m *lnwire.OpenChannel) bool {
	repaid := func(part lnwire.Repayment) bool {
		if c := r.owes; c != nil && c.Hash == part.Hash {
			r.owes = nil
			return m.Push >= c.Lacks
		}
		lacks, by := s.htlcSwitch.Invoices.Lacks(part.Hash)
		return lacks > 0 && m.Push >= lacks && s.paidBy(r, by)
	}
	return m.Push > 0 && (slices.ContainsFunc(namedRepayments(m), repaid) || s.lostChannelOf(r))
}

func neverFunded(c *op.Channel) bool { return !c.Opener && c.ClosingTx == (chainhash.Hash{}) }

// findDebtors tells a wallet's buyer, at a start, which peers may owe it a channel.
func (s *shard) findDebtors() {
	if s.Coordinator {
		return
	}
	peers, anyClosed := map[ln.ShortID]ln.NodeID{}, false
	for c := range channel.Closed(s.env, 0) {
		peers[c.Alias], anyClosed = c.Peer, true
		if neverFunded(c) && s.buyer.HasOrderedFrom(c.Peer) {
			s.buyer.ExpectLostBalance(c.Peer)
		}
	}
	for e := range s.table.All() {
		s.noteLostFunding(e)
		peers[e.Alias], anyClosed = e.Peer, anyClosed || e.Status() != op.ChannelOpen
	}
	if !anyClosed { // Only a close reverses an invoice.
		return
	}
	for _, r := range s.htlcSwitch.Invoices.Reversed() {
		if peer, ok := peers[r.Channel]; ok {
			s.buyer.ExpectRepayment(peer, r.Hash)
		}
	}
}

func (s *shard) noteLostFunding(e *entry) {
	if e.Opening.MayBeLost() {
		s.buyer.ExpectLostBalance(e.Peer)
	}
}

func (s *shard) lostChannelOf(r *remote) bool {
	if !s.buyer.HasOrderedFrom(r.id) {
		return false
	}
	for c := range channel.Closed(s.env, 0) {
		if c.Peer == r.id && neverFunded(c) {
			return true
		}
	}
	return slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Opening.MayBeLost() })
}
