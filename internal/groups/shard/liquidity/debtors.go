package liquidity

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel"
)

// A hub pays a debt by opening a channel, which it can do only while we are connected. So one that owes us gets a turn in each run.

// ExpectRepayment says that a close has given a peer back some of what an invoice was paid.
func (s *Buyer) ExpectRepayment(peer ln.NodeID, hash ln.Hash) {
	if s.acceptor == nil {
		return
	}
	if p := s.acceptor.seller(peer); s.acceptor.lacks(hash) && !slices.Contains(p.reversed, hash) {
		p.reversed = append(p.reversed, hash)
		s.acceptor.loadSeller(peer)
	}
}

// ExpectLostBalance says that the funding of a channel which we took on trust from a peer may never be mined.
func (s *Buyer) ExpectLostBalance(peer ln.NodeID) {
	if s.acceptor == nil {
		return
	}
	if p := s.acceptor.seller(peer); !p.lostFunding {
		p.lostFunding = true
		s.acceptor.loadSeller(peer)
	}
}

func (s *acceptor) lacks(hash ln.Hash) bool {
	lacks, _ := s.invoices.Lacks(hash)
	return lacks > 0
}

// owes reports whether a seller may have a debt to us.
func (s *acceptor) owes(p *seller) bool {
	unpaid := func(a *acceptance) bool { return a.Peer == p.id && s.lacks(a.Hash) }
	return p.lostFunding || slices.ContainsFunc(p.reversed, s.lacks) || slices.ContainsFunc(s.accepted, unpaid)
}

// unsigned reports whether a peer's opening still needs us.
func unsigned(e *channel.Channel) bool {
	return !e.Opener && !e.Listed() && e.Status() == op.ChannelOpening
}
