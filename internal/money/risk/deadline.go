package risk

import "harborlane.example/spliced/internal/bolt/bolt3"

// Times, in blocks.
const (
	// TimeoutMargin is how soon we aim to have a timeout mined, once it is valid.
	TimeoutMargin = 12
	// ClaimMargin is what we allow a claim on chain, as BOLT 2 suggests.
	ClaimMargin = 18
	// MinExpiryDelta is the least that a node may keep for a forward, as BOLT 2 recommends.
	MinExpiryDelta = 34
	// DefaultExpiryDelta gives a forwarder a day to get the outgoing channel's close mined.
	DefaultExpiryDelta = 144
)

// Timelock is what decides when an HTLC's payer can take it back. The methods that take mined want the height of the
// block that holds the commitment.
type Timelock struct {
	Expiry uint32
	// Windowed says that a timeout also needs bolt3.ClaimWindow confirmations of the commitment.
	Windowed bool
	// RefundDelay is set only for the payer's own view of a delayed refund. A payee's deadlines never count on that delay.
	RefundDelay uint16
}

// Window returns the blocks for which a mined commitment holds back an HTLC's timeout. A forwarder adds them to its expiry delta.
func Window(windowed bool) int32 {
	if windowed {
		return bolt3.ClaimWindow
	}
	return 0
}

// LastSafeBlock is the last block in which only the payee can spend the HTLC. A timeout is valid in the next.
func (t Timelock) LastSafeBlock(mined int32) int32 {
	switch {
	case t.RefundDelay != 0:
		return max(int32(t.Expiry), mined+int32(t.RefundDelay)-1)
	case t.Windowed:
		return max(int32(t.Expiry), mined+bolt3.ClaimWindow-1)
	}
	return int32(t.Expiry)
}

// ClaimTarget is the block by which the payee aims to have its claim mined. It does not use up the window, which is
// there for what the payee cannot help: a phone may not be running when the window ends.
func (t Timelock) ClaimTarget(mined int32) int32 {
	return min(t.LastSafeBlock(mined), max(int32(t.Expiry), mined+ClaimMargin))
}

// TimeoutTarget is the block by which the payer aims to have its timeout mined. Before it, the payer must not
// treat the HTLC as failed, however small it is.
func (t Timelock) TimeoutTarget(mined int32) int32 { return t.LastSafeBlock(mined) + TimeoutMargin }

// Forward is an outgoing HTLC for which an incoming one waits. Its two deadlines are fixed heights. They allow
// nothing for a window of the incoming HTLC, whose payer can use that up by closing early.
type Forward struct {
	Timelock
	// Slack is the blocks by which the incoming HTLC expires later.
	Slack int32
}

// TimeoutBy is the last block in which the outgoing HTLC can be decided without risking the incoming one.
func (f Forward) TimeoutBy() int32 { return int32(f.Expiry) + f.Slack }

// CommitmentBy is the last block in which the outgoing channel's commitment can be mined, for a timeout to meet TimeoutBy.
func (f Forward) CommitmentBy() int32 { return f.TimeoutBy() - Window(f.Windowed) }

// UnrecordedForward describes a forward that only a lost state may have signed. Whether it had a window was lost
// too, so it counts as having one if its slack allowed for that.
func UnrecordedForward(expiry uint32, slack int32) Forward {
	return Forward{Timelock{Expiry: expiry, Windowed: slack >= MinExpiryDelta+bolt3.ClaimWindow}, slack}
}

// GiveUpAt is the TimeoutTarget of a forward that we cannot put on chain, as if its close were mined at its expiry.
func (f Forward) GiveUpAt() int32 { return f.TimeoutTarget(int32(f.Expiry) + 1) }
