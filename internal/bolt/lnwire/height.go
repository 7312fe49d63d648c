package lnwire

// AskHeight asks the receiver for a Height.
type AskHeight struct{ Extension }

func (*AskHeight) layout(*Coder) {}

// Height is the last block that the sender has read.
type Height struct {
	Height uint32
	// Headers, if any, are the last of the sender's best chain.
	Headers []byte
	// Seal, if any, proves the last block of that chain on a signet.
	Seal []byte
	Extension
}

func (m *Height) layout(c *Coder) {
	c.U32(&m.Height)
	if c.Record(1, len(m.Headers) > 0) {
		c.Rest(&m.Headers)
	}
	if c.Record(3, len(m.Seal) > 0) {
		c.Rest(&m.Seal)
	}
}
