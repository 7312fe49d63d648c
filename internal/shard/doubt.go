package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/htlc"
	"harborlane.example/spliced/internal/op"
)

// On a disk that may be old, an offer that was waiting may have been made since, or refused. So it is never made,
// and is refused only once its channel's peer has confirmed that disk.

var errInterrupted = op.Errorf(op.PeerOffline, "the payment was waiting for its channel when the node stopped")

// quickRestart is less than it takes to put a snapshot back.
const quickRestart = time.Minute

// epoch changes with each sign that the shard's records have gone back.
func (s *shard) epoch() uint64 { return s.Imprint + uint64(s.env.Overrides()) }

// doubt reports whether one of the channels has taken the offer into its care.
func (s *shard) doubt(choices []*entry, o htlc.Offer) bool {
	for _, e := range choices {
		if e.Doubt(o) {
			s.touch(e)
			return true
		}
	}
	return false
}

// doubtsMail reports whether an offer that an earlier leader left in the mail may have ended in a state that we lack.
func (s *shard) doubtsMail(choices []*entry) bool {
	return s.Alone || slices.ContainsFunc(choices, (*entry).Restored)
}

// doubtParked is doubt for a payment that was loaded. Its payee may sleep for a day, so a restart that
// is quick, and gives no sign of a restore, lets it wait for its time and no longer.
func (s *shard) doubtParked(choices []*entry, p *parked) bool {
	plain := s.shared.Now.Before(p.until.Add(quickRestart)) && !slices.ContainsFunc(choices, (*entry).Restored)
	return !plain && s.doubt(choices, p.offer)
}

// doubtLoaded is doubt for a forward that doubtParked let wait, if its channel has closed without confirming the disk.
func (s *shard) doubtLoaded(e *entry, p *parked) bool {
	taken := p.loaded && p.offer.Channel == e.Alias && e.ClosesUnsure() && s.doubt([]*entry{e}, p.offer)
	if taken {
		s.unpark(p)
	}
	return taken
}

// cleared takes an offer back from a channel that never carried it. A payment of ours may have gone by any of the peer's.
func (s *shard) cleared(e *entry, o htlc.Offer) {
	own, others := !htlc.IsForward(o.Origin), e.remote.channels
	switch {
	case own && s.doubt(others, o):
	case own && slices.ContainsFunc(others, func(e *entry) bool { return e.Closing.Behind && !e.Closing.Progress.Settled }):
		why := op.Errorf(op.OutcomeUnknown, "a channel's state was lost, and this payment may have been made in that state")
		s.htlcSwitch.Resolved(o.Origin, htlc.Outcome{OnChain: true, Local: why})
	default:
		s.htlcSwitch.Resolved(o.Origin, htlc.Outcome{Local: errInterrupted})
	}
}
