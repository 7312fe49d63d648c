package onchain

import (
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/money/risk"
)

func (h *HTLC) timelock() risk.Timelock { return risk.Timelock{Expiry: h.Expiry, Windowed: h.Windowed} }

// payersLock is for the timeout of an HTLC that we have offered, by its terms in the commitment that was mined.
func payersLock(h *bolt3.HTLC) risk.Timelock {
	return risk.Timelock{Expiry: h.Expiry, Windowed: h.Windowed, RefundDelay: h.RefundDelay}
}

// target is the block by which we would have an HTLC decided if it had no window. The commitment and a
// penalty are priced by it, since a window holds back neither.
func (h *HTLC) target() int32 {
	if h.Offered {
		return int32(h.Expiry) + risk.TimeoutMargin
	}
	return int32(h.Expiry)
}

// upstreamExpiry is that of the incoming HTLC that waits for this one, or its own if there is none.
func (h *HTLC) upstreamExpiry() int32 {
	f := risk.Forward{Timelock: h.timelock()}
	if h.Offered {
		f.Slack = htlc.Slack(h.Origin)
	}
	return f.TimeoutBy()
}

// lostByDelay reports whether a commitment that is mined late can cost us the HTLC.
func (h *HTLC) lostByDelay() bool {
	if h.Offered {
		return !h.Own
	}
	return !h.Windowed
}

// lastSafeBlock is for an output with roleHTLC.
func (o *output) lastSafeBlock() int32 {
	return risk.Timelock{Expiry: o.Terms.Expiry, Windowed: o.Terms.Windowed}.LastSafeBlock(o.At)
}

// minedAt is the height from which windows count: that of the close, or else the earliest that it could have.
func (t *pass) minedAt() int32 {
	switch s := &t.state; {
	case s.Unread != nil: // it may follow a Lost splice
		return s.Unread.At
	case s.Close.Height != 0:
		return s.Close.Height
	}
	return t.Height + 1
}

// timeoutTarget is when an HTLC's payer, whichever end that is, aims to have it back. Dust has no output, and so no window.
func (t *pass) timeoutTarget(h *HTLC) int32 {
	lock := h.timelock()
	lock.Windowed = lock.Windowed && !t.isDust(h)
	if h.Own && t.state.Close.Height == 0 { // it is only reported as undecided, and its sender should not wait for ever
		return lock.TimeoutTarget(int32(h.Expiry) + 1)
	}
	return lock.TimeoutTarget(t.minedAt())
}
