package shard

import (
	"slices"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/groups/shard/admission"
)

// An HTLC that comes without a grant waits for one, unread. Its sender can sign nothing more on that channel
// meanwhile, so the queue forms at the payers and costs the hub nothing.

// newHTLC returns the message if it offers an HTLC, and nil otherwise.
func newHTLC(message lnwire.Message) *lnwire.UpdateAddHTLC {
	switch m := message.(type) {
	case *lnwire.UpdateAddHTLC:
		return m
	case *lnwire.UpdateAddShort:
		return &m.UpdateAddHTLC
	}
	return nil
}

// awaited reports whether a splice or someone else's payment is waiting for a peer, which must then be read.
func (r *remote) awaited() bool {
	return r.negotiating() || slices.ContainsFunc(r.channels, func(e *entry) bool { return e.HasHTLCs() && e.Offering() })
}

func (r *remote) arriving() bool {
	return slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Arriving() })
}

// hold follows a read that has left some of a peer's input. If that lacked a grant, it asks for all the unread
// HTLCs at once, because they share the signature that follows them.
func (s *admitter) hold(r *remote) {
	p, from := &r.payer, r.readTo
	if !p.stopped {
		return
	}
	p.stopped = false
	for _, e := range r.unread {
		for _, m := range e.Messages[from:] {
			if newHTLC(m) != nil {
				p.waited++
			}
		}
		from = 0
	}
	payments := s.allowed(r, p.waited)
	if payments < p.waited && !s.status.Asking {
		s.tellToAsk(r)
	}
	switch {
	case payments == 0:
	case s.Named.Has(r.id) || r.awaited():
		s.grant(r, payments)
	case !s.status.Asking && p.active > 0 && r.arriving(): // They have waited with those whose revocation is behind them.
		s.grant(r, payments)
	case s.status.Asking && p.active > 0 && s.status.Queueing: // Its payments in flight may need a revocation that comes after these.
	default:
		p.waiting = &admission.Request{Payments: payments, Sent: true}
		s.request(r, p.waiting)
	}
}

func (s *admitter) resume(r *remote) {
	r.payer.waiting = nil
	s.intake.add(r, s.shared.Now)
}

// review ends a peer's wait if older work has come to depend on it.
func (s *admitter) review(r *remote) {
	if request := r.payer.waiting; request != nil && r.awaited() {
		s.leaveLine(r)
		s.grant(r, request.Payments)
		s.resume(r)
	}
}

// leaveLine withdraws a peer's request, which would otherwise lengthen the line, and use up the peer's share until its turn came.
func (s *admitter) leaveLine(r *remote) {
	if request := r.payer.waiting; request != nil {
		s.report.Withdrawn = append(s.report.Withdrawn, request)
	}
}
