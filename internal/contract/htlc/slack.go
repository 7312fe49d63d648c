package htlc

import (
	"fmt"

	"harborlane.example/spliced/internal/contract/op"
)

// An error crosses shards as its code and its words, so the number is in those.
const shortSlack = "the payment's expiries leave too few blocks: the channel needs %d for its delta and any claim window"

// ErrShortSlack refuses a forward whose Slack is less than a channel needs.
func ErrShortSlack(needed int32) *op.Error { return op.Errorf(op.NoRoute, shortSlack, needed) }

// SlackNeeded returns the number in an ErrShortSlack, or zero for any other error.
func SlackNeeded(refusal *op.Error) (needed uint32) {
	_, _ = fmt.Sscanf(refusal.Message, shortSlack, &needed) // It then stays zero.
	return needed
}
