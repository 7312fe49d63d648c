package lnwire

import "harborlane.example/spliced/internal/base/ln"

// The TLV types of option PrepaidClaims.
const (
	successFeeRecord = 41051
	timeoutFeeRecord = 41053
	estimateRecord   = 41055
)

// ClaimFees are what an HTLC's prepaid transactions take from it as their fee, in satoshis: Success on
// its receiver's commitments, and Timeout on its offerer's. Zero means that there is no such transaction.
type ClaimFees struct{ Success, Timeout uint32 }

func (f *ClaimFees) code(c *Coder) {
	nonZero(c, successFeeRecord, &f.Success)
	nonZero(c, timeoutFeeRecord, &f.Timeout)
}

// nonZero codes a record that holds a number of up to 32 bits, and is left out for zero.
func nonZero[T integer](c *Coder, t uint64, v *T) {
	if !c.Record(t, *v != 0) {
		return
	}
	truncated(c, v, 4)
	if *v == 0 {
		c.Fail(errNotCanonical)
	}
}

// FeeEstimate replaces the Estimate of the sender's ChannelReady or ChannelReestablish.
type FeeEstimate struct {
	On
	Estimate ln.FeeRate
	Extension
}

// Type implements Message.
func (*FeeEstimate) Type() Type { return TypeFeeEstimate }

func (m *FeeEstimate) layout(c *Coder) {
	m.code(c)
	c.FeeRate(&m.Estimate)
}
