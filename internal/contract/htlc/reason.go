package htlc

import "bytes"

const (
	// MaxReason holds a failure message of 1,024 bytes, with its MAC and its two lengths. No node is known to write more.
	MaxReason = 32 + 2 + 1024 + 2
	// usualReason is the same for the 256 bytes to which BOLT 4 pads.
	usualReason = 32 + 2 + 256 + 2
)

// BoundReason cuts a failure's reason that is past MaxReason. No signature covers it, and its payer then
// learns only that the payment failed.
func BoundReason(reason []byte) []byte {
	if len(reason) > MaxReason {
		return bytes.Clone(reason[:usualReason])
	}
	return reason
}
