package shard

import (
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
)

// A forward's payer chooses its expiry, and the channel closes if the payee sleeps past that. So a member is sent
// what its own invoices ask for. A keysend has no invoice, and other programs give it less, so a few such
// forwards pass: each only just after the member has answered, and too seldom to catch it falling asleep.
const (
	// maxHasty is how many a member is sent in the blocks that a phone asks for.
	maxHasty = 8
	// tipSlack is how far a payee's view of the chain may trail ours.
	tipSlack = 2
)

// shortExpiries counts the forwards with a short expiry that a peer has been sent since a height.
type shortExpiries struct {
	since int32
	count int
}

// judgeExpiry reports whether an offer has a short expiry, and refuses one that may not be made.
func (s *shard) judgeExpiry(e *entry, o *htlc.Outgoing) (shortExpiry bool, refusal *op.Error) {
	tip := s.blocks.Tip()
	left := int64(o.Expiry) - int64(tip) + tipSlack
	if left >= int64(s.PhoneClaim) || !s.Coordinator || !e.Settles || !htlc.IsForward(o.Origin) {
		return false, nil
	}
	h := &e.remote.shortExpiries
	if tip-h.since >= int32(s.PhoneClaim) {
		*h = shortExpiries{since: tip}
	}
	if left < int64(ServerDeadlines.Claim) || h.count >= maxHasty {
		return false, op.Errorf(op.Unavailable, "the payment leaves the phone of channel %v too few blocks", e.Alias)
	}
	return true, nil
}
