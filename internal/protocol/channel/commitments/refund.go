package commitments

// RefundDelay is the blocks for which an HTLC's delayed refund waits, or zero if it has two stages.
func (t *Terms) RefundDelay(h *HTLC) uint16 {
	switch {
	case !h.DelayedRefund:
		return 0
	case h.Incoming:
		return t.Remote.RefundDelay()
	}
	return t.Local.RefundDelay()
}

// RefundDelayOn is RefundDelay on our commitment or on the peer's. Only the offerer's has a delayed refund.
func (t *Terms) RefundDelayOn(h *HTLC, local bool) uint16 {
	if h.Incoming == local {
		return 0
	}
	return t.RefundDelay(h)
}
