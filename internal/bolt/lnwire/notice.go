package lnwire

import "harborlane.example/spliced/internal/base/ln"

// PreimageNotice gives the sender of an HTLC its preimage ahead of update_fulfill_htlc. It is no update: it changes no
// commitment, may overtake other messages, and may be lost.
type PreimageNotice struct {
	On
	HTLC     uint64
	Preimage ln.Preimage
	Extension
}

// Type implements Message.
func (*PreimageNotice) Type() Type { return TypePreimageNotice }

func (m *PreimageNotice) layout(c *Coder) {
	m.code(c)
	c.U64(&m.HTLC)
	c.Fixed(m.Preimage[:])
}
