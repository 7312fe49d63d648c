package bolt3

import "harborlane.example/spliced/internal/crypto/hashes"

// ClaimWindow is how many confirmations a commitment needs before a windowed HTLC in it can time out. On the payer's
// commitment the payee's signature enforces that, and on the payee's the script does. See docs/internals/protocol.md.
const ClaimWindow = 144

// TimeoutSequence is the sequence of the input that times the HTLC out, on either side's commitment.
func (h HTLC) TimeoutSequence() uint32 {
	switch {
	case h.Delayed():
		return uint32(h.RefundDelay)
	case h.Windowed:
		return ClaimWindow
	}
	return HTLCSequence
}

// sequence is that of the input of the owner's HTLC transaction.
func (h *HTLC) sequence() uint32 {
	if h.Offered {
		return h.TimeoutSequence()
	}
	return HTLCSequence
}

var (
	plainSequenceHash  = hashes.Double(le.AppendUint32(nil, HTLCSequence))
	windowSequenceHash = hashes.Double(le.AppendUint32(nil, ClaimWindow))
)

// sequenceHash is BIP 143's hashSequence for an HTLC transaction with no other input.
func (h *htlcOutput) sequenceHash() [32]byte {
	if h.sequence == ClaimWindow {
		return windowSequenceHash
	}
	return plainSequenceHash
}
