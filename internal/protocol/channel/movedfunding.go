package channel

import (
	"harborlane.example/spliced/internal/bolt/lnwire"
)

// lnd fixes a channel's short channel id when it sends channel_ready, which for a small channel is at one confirmation. If a reorg
// then moves the funding, lnd can never pay over the channel, and no message changes that. So we close it by agreement.

// movedFunding is the reason for that close, and the channel's alarm until then.
const movedFunding = "a reorg has moved the funding since lnd took the channel as open, so lnd cannot pay over it; it closes cooperatively, and another must be opened"

// notePeerReady follows the peer's channel_ready. After a reorg of our own we cannot tell which block the peer means.
func (o *opening) notePeerReady() {
	reorged := o.Height == 0 && o.ShortID != 0
	o.PeerFixedID = o.c.session.conn.Init.Has(lnwire.LNDLeases) && o.ZeroConf == nil && !reorged
}

// noteFundingMoved follows a block that has the funding in another place than an earlier one had.
func (o *opening) noteFundingMoved() {
	if c := o.c; o.PeerFixedID && c.offChain() && !c.Closing.Wanted {
		c.wantClose(movedFunding)
	}
}
