package lnwire

// Overload says whether the receiver should ask before it sends a payment.
type Overload struct {
	Active bool
	Extension
}

func (m *Overload) layout(c *Coder) { c.Bool(&m.Active) }

// AdmissionRequest asks an overloaded hub to take one payment.
type AdmissionRequest struct {
	Request uint64
	// AgeMs is the time since the payment's first attempt, and zero for that attempt.
	AgeMs uint32
	Extension
}

func (m *AdmissionRequest) layout(c *Coder) {
	c.U64(&m.Request)
	c.U32(&m.AgeMs)
}

// AdmissionReply answers an AdmissionRequest.
type AdmissionReply struct {
	Request uint64
	// RetryAfterMs is zero if the payment may be sent now.
	RetryAfterMs uint16
	Extension
}

func (m *AdmissionReply) layout(c *Coder) {
	c.U64(&m.Request)
	c.U16(&m.RetryAfterMs)
}
