package lnwire

import "harborlane.example/spliced/internal/base/ln"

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
	// Next is zero unless the onion asks the hub to forward the payment.
	Next NextHop
	Extension
}

// NextHop is the channel over which a payment is to be forwarded, and the amount.
type NextHop struct {
	Channel ln.ShortID
	Amount  ln.Msat
}

func (m *AdmissionRequest) layout(c *Coder) {
	c.U64(&m.Request)
	c.U32(&m.AgeMs)
	c.ShortID(&m.Next.Channel)
	c.Msat("amount_msat", &m.Next.Amount)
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
