// Package closing runs BOLT 2's cooperative close: shutdown, the negotiation of the fee, and the care of the signed
// transaction until it is mined for good. A force-close is package onchain's.
package closing

import (
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/money/recovery"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/quiesce"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// Host is what a cooperative close asks of its channel.
type Host interface {
	base.Host
	Standing() Standing
	// Fundings lists every output that a close could spend.
	Fundings() []*base.FundingOutput
	// WantClose starts the close at the peer's request.
	WantClose(reason string)
	// FailQueuedSplice ends a splice that has not begun. The close waits for one that HasCandidates.
	FailQueuedSplice()
	HasCandidates() bool
	// RepeatSigned retransmits our last commitment_signed.
	RepeatSigned()
	// Object warns the peer and re-establishes the channel. PeerObjects counts a refusal of the peer's, which slows the next try.
	Object(reason string)
	PeerObjects(reason string)
	// Renegotiate re-establishes the channel, if the peer can do that and keep its connection.
	Renegotiate(reason string)
	// Fail force-closes the channel.
	Fail(reason string)
}

// Standing is where the channel is in its life, as far as a cooperative close goes by that.
type Standing struct {
	// Opening says that a channel_ready is still missing, OnChain that it signs no more, and Gone that it has ended.
	Opening, OnChain, Gone bool
	// Mined says that a block has its funding, and Spent that a block has closed it.
	Mined, Spent bool
	// HasHTLCs says that a payment has yet to be finished off chain.
	HasHTLCs bool
}

// Cooperative runs a channel's cooperative close, from shutdown until a block holds it for good.
type Cooperative struct {
	*State
	negotiation
	staleWatch staleWatch
	// ignored counts the connections in a row on which the peer has left our shutdown unanswered.
	ignored int

	host    Host
	node    *base.Node
	terms   *commitments.Terms
	commits *commitments.State
	pause   *quiesce.Quiescer
	purse   *base.Purse
	guard   *recovery.Guard
}

// NewCooperative returns that of one channel.
func NewCooperative(host Host, p base.Parts, state *State) Cooperative {
	return Cooperative{State: state, host: host, node: p.Node, terms: p.Terms, commits: p.Commits, pause: p.Pause, purse: p.Purse, guard: p.Guard}
}

// BeginSession starts the negotiation afresh, as BOLT 2 asks on each connection.
func (c *Cooperative) BeginSession() { c.negotiation = negotiation{} }

// PeerShutDown reports whether the peer has sent shutdown on this connection.
func (c *Cooperative) PeerShutDown() bool { return c.shutdown.Has(base.ByPeer) && c.host.Conn() != nil }

// ChannelReady follows the second channel_ready.
func (c *Cooperative) ChannelReady() {
	if c.Wanted {
		c.notBefore = c.node.Now.Add(readyWait)
	}
}

// Warned takes a warning in answer to our offer as its refusal.
func (c *Cooperative) Warned(reason string) {
	if c.phase == feeOffered {
		c.stall(reason)
	}
}

// DefersRepeat reports whether our lost commitment_signed must wait. HoldsSignature then has it repeated.
func (c *Cooperative) DefersRepeat() bool {
	c.owesRepeat = c.peerMaySkipFee()
	return c.owesRepeat
}

// FeeAlarm says why no closing fee is agreed on this connection, or returns "".
func (c *Cooperative) FeeAlarm() string { return c.alarm }

// InWallet reports whether the wallet has the closing transaction, and so counts what that pays us.
func (c *Cooperative) InWallet() bool {
	return c.Agreed != (chainhash.Hash{}) || !c.Forced && c.Signed() && !c.staleWatch.mislaid
}

// Advance sends shutdown and the first offer when they are due. It returns when to call it again, or the zero time.
func (c *Cooperative) Advance() (wake time.Time) {
	if !c.Wanted {
		return wake
	}
	defer c.noteAgreed()
	if c.Signed() && c.SignedAt == 0 {
		c.SignedAt = c.node.Height
	}
	c.host.FailQueuedSplice()
	// Until it is mined, a peer's funding is only a claim, and could name a coin of our own wallet.
	if c.host.HasCandidates() || !c.terms.Opener && !c.host.Standing().Mined || !c.HaveScript() {
		return wake
	}
	if c.host.Online() && !c.pause.Paused() && !c.forbidden() {
		wake = c.negotiate()
	}
	return wake
}

func (c *Cooperative) noteAgreed() {
	if !c.Forced && !c.host.Standing().Spent {
		c.Agreed = c.TxID
	}
}

// SlowCloseAlarm says why a cooperative close may never be agreed or mined, or returns "".
func (c *Cooperative) SlowCloseAlarm() string {
	switch {
	case c.Forced || c.host.Standing().Spent:
	case c.forbidden():
		return "the close's address is not in wallet.allowed_addresses; list it, or force-close to the wallet"
	case !c.Signed() && c.ignored > 1:
		return "the peer does not answer our shutdown, and may be keeping a splice that was never signed; if that lasts, force-close"
	case !c.Signed():
	case c.Fee != 0 && c.Fee < (c.node.Surely()/slowShare).Fee(c.weight()):
		return fmt.Sprintf("the closing transaction pays %d sat, far below our estimate of the market; force-close if it is not mined", c.Fee)
	case c.SignedAt != 0 && c.node.Height >= c.SignedAt+base.StuckBlocks:
		return fmt.Sprintf("the closing transaction has not been mined in %d blocks; force-close to replace it", base.StuckBlocks)
	}
	return ""
}

// forbidden reports whether the settings have come to bar the close's address. The peer may have been told it, so it cannot change.
func (c *Cooperative) forbidden() bool { return !c.Signed() && c.node.Allowed.Check(c.Payout) != nil }

// HaveScript reports whether the close has somewhere to pay us, and asks the wallet if it has not.
func (c *Cooperative) HaveScript() bool {
	if c.LocalScript == nil {
		if c.purse.Script == nil {
			c.purse.Ask(c.host, wallet.Need{})
			return false
		}
		c.LocalScript, c.Guarded = c.purse.Script, true
	}
	return true
}
