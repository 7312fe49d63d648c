package payer

import (
	"slices"

	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/ledger"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/op"
)

// A relay's one incoming HTLC is collected whole at the first preimage. Its payee may claim only some of the parts,
// as when it has joined them to another payer's. What it did not take is no fee of ours, and goes back to the payer
// as a keysend. The books have it as a gain when the relay ends, and as a loss when it has been returned.

// maxRefunds bounds those that wait on a shard for their payees.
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
	if p.Relay != nil && format.Active() >= 8 {
		p.Relay.Unsure = true
	}
}

// returnSurplus takes a paid relay that has ended.
func (py *Payer) returnSurplus(p *payment) {
	surplus := p.undelivered()
	if surplus == 0 {
		return
	}
	py.cfg.Feed.Post(ledger.Lost(py.env.Now(), p.ID.Channel, p.To.Hash, -surplus))
	peer, open := py.host.PeerOf(p.ID.Channel)
	if !open || p.Relay.Unsure || format.Active() < 8 || len(py.refunds) >= maxRefunds {
		py.warnKept(p.To.Hash, surplus)
		return
	}
	to := Recipient{Payee: peer, Total: surplus, Metadata: slices.Clone(p.To.Hash[:])}
	for to.Keysend == nil || !py.cfg.Slots.OwnsKey(to.Hash[:]) { // A payment of ours lives on the shard of its hash.
		to.Keysend = new(ln.Preimage(curve.NewSecret(py.env.Rand())))
		to.Hash = to.Keysend.Hash()
	}
	py.begin(newRefund(to))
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

// retryRefund takes a refund that has ended, and begins it again unless it was paid or never can be.
func (py *Payer) retryRefund(ended *payment) {
	switch {
	case ended.Preimage != nil:
	case ended.Failure.Code.Retryable() || ended.Failure.Code == op.InsufficientFunds:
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
