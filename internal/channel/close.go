package channel

import (
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/wallet"
)

// closing is the stored state of a channel's end.
type closing struct {
	// Wanted says that one side has asked to close. No new HTLC is offered from then on.
	Wanted                    bool
	LocalScript, RemoteScript []byte
	// Forced says that a commitment is closing the channel.
	Forced bool
	// Behind says that the peer has proved our state old, so that publishing it would forfeit everything.
	Behind bool
	Reason string
	// AskUntil, if not zero, is the height up to which our commitment waits for the peer to confirm it.
	AskUntil int32
	// LeftToPeer says that the peer asked for the close while our disk was unproven, so its word does not end that wait.
	LeftToPeer bool
	// TxID is the closing transaction or commitment.
	TxID chainhash.Hash
	// Progress is the Closer's last word.
	Progress onchain.Status
	// SettledAt is zero unless that is Settled.
	SettledAt time.Time
	// Rescan is the block after which a channel from Recover began to follow the shard's. Others have none.
	Rescan *chain.Cursor
}

// sealed reports whether we may have signed a closing transaction, an offer included. That signature pays out the
// balances of its day and cannot be revoked, so they must never change again, on any connection.
func (cl *closing) sealed() bool { return cl.LocalScript != nil }

// Close asks for a cooperative close. It waits for HTLCs to end, and for a signed splice to lock.
func (c *Channel) Close() {
	if c.Stage < onChain && !c.Closing.Wanted {
		c.wantClose("closed at our request")
	}
}

func (c *Channel) wantClose(reason string) {
	c.Closing.Wanted, c.Closing.Reason = true, reason
	if p := c.part(); p != nil {
		p.leave("the channel is closing")
	}
}

func (c *Channel) advanceClosing() {
	if !c.Closing.Wanted {
		return
	}
	if r := c.Request; r != nil && !r.carried() {
		as[*standardSplice](c).abortNegotiation("the channel is closing")
		r.finish(op.SpliceFailed, "the channel is closing")
	}
	// Until it is mined, a peer's funding is only a claim, and could name a coin of our own wallet.
	if c.splice.candidateCount() > 0 || !c.Opener && c.Opening.Height == 0 || !c.haveScript() {
		return
	}
	if c.Online() && !c.pause.Paused() {
		c.session.close.advance()
	}
}

// haveScript reports whether the close has somewhere to pay us, and asks the wallet if it has not.
func (c *Channel) haveScript() bool {
	if c.Closing.LocalScript == nil {
		if c.Purse.Script == nil {
			c.askWallet(wallet.Need{})
			return false
		}
		c.Closing.LocalScript = c.Purse.Script
	}
	return true
}
