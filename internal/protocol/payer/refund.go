package payer

import (
	"crypto/sha256"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

// A relay's one incoming HTLC is collected whole at the first preimage. Its payee may claim only some of the parts,
// as when it has joined them to another payer's. What it did not take is no fee of ours, and goes back to the payer
// as a keysend. The books have it as a gain when the relay ends, and as a loss when it has been returned.

// A refund is a debt: it outlasts the payer's channel, and is paid over any later one. It opens none, since a payer and a
// payee in league would then get channels for free.

// maxRefunds bounds those that wait on a shard. The smallest gives way, so that only real money can crowd one out.
const maxRefunds = 1024

// isRefund tells by the metadata, which is the hash of the relay. No other keysend of ours has any.
func (p *payment) isRefund() bool { return p.To.Keysend != nil && len(p.To.Metadata) > 0 }

// undelivered is what the payee has not taken. A part that only a lost state knew counts with its fees.
func (s *partSet) undelivered() ln.Msat {
	rest := s.Deliver
	for _, p := range s.Parts {
		if p.State == paid && p.Delivered > 0 {
			rest -= p.Delivered
		} else if p.State == paid {
			rest -= p.Sent
		}
	}
	return max(0, rest)
}

// distrust notes that more may have left than a relay's paid parts say.
func (p *payment) distrust() {
	if p.Relay != nil {
		p.Relay.Unsure = true
	}
}

// chainSkew is how many blocks another shard may be ahead of this one.
const chainSkew = 6

// mayBePaid reports whether a part that its channel has given up may have been paid all the same. A lost state may have
// settled a part of a doubted payment, unless the peer has confirmed the channel before that closed or the part expired.
func (py *Payer) mayBePaid(p *payment, origin htlc.Part, o htlc.Outcome) bool {
	expired := int64(py.host.Height())+chainSkew >= int64(origin.Expiry)
	return o.Local != nil && (o.Local.Code == op.OutcomeUnknown || p.Doubted && (o.OnChain || expired))
}

// returnSurplus takes a paid relay that has ended.
func (py *Payer) returnSurplus(p *payment) {
	surplus := p.undelivered()
	if surplus == 0 {
		return
	}
	py.cfg.Feed.Post(ledger.Lost(py.cfg.Feed.Date(py.env.Now()), p.ID.Channel, p.To.Hash, -surplus))
	peer := py.host.PeerOf(p.ID.Channel)
	if peer == (ln.NodeID{}) || p.Relay.Unsure || !py.makeRoomForRefund(surplus) {
		py.warnKept(p.To.Hash, surplus)
		return
	}
	// A lost state that made this refund derived the same preimage, and a payee takes a keysend once.
	preimage := ln.Preimage(sha256.Sum256(slices.Concat([]byte("refund"), p.Relay.Secrets.Outer[:])))
	hash := preimage.Hash()
	for !py.cfg.Slots.OwnsKey(hash[:]) { // A payment of ours lives on the shard of its hash.
		preimage = sha256.Sum256(slices.Concat(preimage[:], p.Relay.Secrets.Outer[:]))
		hash = preimage.Hash()
	}
	if refund := newRefund(Recipient{Payee: peer, Hash: hash, Keysend: &preimage, Total: surplus, Metadata: slices.Clone(p.To.Hash[:])}); py.payments[refund.ID] == nil {
		py.begin(refund)
	}
}

// makeRoomForRefund reports whether another may wait.
func (py *Payer) makeRoomForRefund(amount ln.Msat) bool {
	if len(py.refunds) < maxRefunds {
		return true
	}
	var smallest *payment
	for _, p := range py.refunds {
		if len(p.Parts) == 0 && !p.Doubted && p.Deliver < amount {
			smallest, amount = p, p.Deliver
		}
	}
	if smallest != nil {
		py.forget(smallest)
		py.warnKept(ln.Hash(smallest.To.Metadata), smallest.Deliver)
	}
	return smallest != nil
}

func newRefund(to Recipient) *payment {
	return &payment{ID: htlc.PaymentID{Hash: to.Hash}, To: to, partSet: partSet{Deliver: to.Total, Budget: to.Total}}
}

func (py *Payer) warnKept(hash ln.Hash, amount ln.Msat) {
	py.cfg.Log.Warn("a payee took only a part of a trampoline payment, and the rest cannot be returned to its payer; it is booked as a gain",
		"hash", hash, "amount_msat", amount)
}

// advanceRefund makes one try. After the backoffs, the next waits for a block or for the payee to connect.
func (py *Payer) advanceRefund(p *payment) {
	switch {
	case p.Failure != nil:
		py.stop(p, p.Failure)
	case p.backoffs < maxBackoffs && py.host.Unable() == nil:
		p.To.FinalDelta, p.To.Expiry = py.host.KeysendTerms()
		p.Horizon = p.To.Expiry
		py.send(p, py.wrap(p, []leg{{route: Route{Payee: p.To.Payee}, amount: p.Deliver}}))
	}
}

// retryRefund takes a refund that has ended, and begins it again unless it was paid, may have been, or its payee has refused it.
func (py *Payer) retryRefund(ended *payment) {
	switch {
	case ended.Preimage != nil:
	case ended.Failure.Code.Retryable() || !ended.refusedByPayee && ended.Failure.Code != op.OutcomeUnknown:
		p := newRefund(ended.To)
		py.begin(p)
		if p.backoffs = ended.backoffs; p.backoffs < maxBackoffs {
			py.backOff(p, nil)
		}
	default:
		py.warnKept(ln.Hash(ended.To.Metadata), ended.Deliver)
	}
}

// Connected has the refunds that wait for a peer tried again.
func (py *Payer) Connected(peer ln.NodeID) {
	py.wakeRefunds(0, func(p *payment) bool { return p.To.Payee == peer })
}

func (py *Payer) wakeRefunds(backoffs int, match func(*payment) bool) {
	for _, p := range py.refunds {
		if match(p) {
			p.backoffs = min(p.backoffs, backoffs)
			py.queue(p)
		}
	}
}
