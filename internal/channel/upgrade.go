package channel

import "harborlane.example/spliced/internal/channel/commitments"

// An earlier release let a peer have more outputs than checkOutputs does, and the peer can take back neither those nor
// what it had signed at the upgrade. So it may have twice as many until they have gone, or we take on more that it could steal.

// grace is how far a channel has come since its upgrade.
type grace uint8

const (
	// unheard is what such a release's records give: the peer has signed nothing since.
	unheard grace = iota
	// crowded says that each commitment since has had too many outputs for us to take a payment.
	crowded
	judged
)

// unexcused is what counts toward a refusal. A cheat can send the same, so it is never less than half.
func (c *Channel) unexcused(o outputs) outputs {
	if c.Grace == judged {
		return o
	}
	return outputs{theirs: (o.all() + 1) / 2}
}

// noteCommitment follows each that the peer signs.
func (c *Channel) noteCommitment() {
	if c.Grace == judged {
		return
	}
	c.Grace = judged
	if o := c.outputs().withAllowed(0); c.Allowed == 0 && (c.passesFeeLimit(o) || c.holdsUpClose(o, c.lowestRate())) {
		c.Grace = crowded
	}
}

// noteStake follows each payment that we offer or take. While the peer is unheard, all of its own date from before the upgrade.
func (c *Channel) noteStake(h *commitments.HTLC) {
	if (c.Grace == crowded || c.Grace == unheard && !h.Incoming) && c.HasOutput(h.Amount) && c.muchAtStake() {
		c.Grace = judged
	}
}
