package onchain

import (
	"harborlane.example/spliced/internal/base/ln"
)

// Resolution is how an HTLC stands against what its payment, invoice or forward was told. The zero value says that
// the chain has not contradicted that.
type Resolution struct {
	// Lost is how much less we have than was booked for it. It is negative for a gain.
	Lost ln.Msat
	// Payer is what the peer makes of a received HTLC that we have claimed.
	Payer PayerView
}

// PayerView is the outcome that the peer has passed on toward the payer, as far as we can tell.
type PayerView uint8

// PayerUnsure follows a preimage that was sent or published, for which the peer has neither paid nor answered.
const (
	PayerPaid PayerView = iota
	PayerUnsure
	PayerRefunded
)

// Revision is a change in the Resolution of one HTLC.
type Revision struct {
	Offered  bool
	ID       uint64
	Was, Now Resolution
}

// resolution is that of the HTLC at an index of the snapshot.
func (c *Monitor) resolution(index int) (r Resolution) {
	h, s := &c.snap.HTLCs[index], &c.state
	switch {
	case !h.Offered && s.HTLCs[index].Reported:
		r.Payer = PayerRefunded
	case s.Unsure.has(index):
		r.Payer = PayerUnsure
	}
	switch {
	case s.Kept.has(index):
		r.Lost = -h.Amount
	case s.Forfeited.has(index) || s.WrittenOff.has(index) || r.Payer == PayerRefunded:
		r.Lost = h.Amount
	}
	return r
}
