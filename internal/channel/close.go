package channel

import (
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
	"harborlane.example/spliced/internal/op"
	"harborlane.example/spliced/internal/wallet"
)

// closing is the stored state of a channel's end.
type closing struct {
	// Wanted says that one side has asked to close. No new HTLC is offered from then on.
	Wanted       bool   `cbor:"1,keyasint"`
	LocalScript  []byte `cbor:"2,keyasint"`
	RemoteScript []byte `cbor:"3,keyasint"`
	// Guarded says that no payment has been taken since LocalScript was set. Earlier releases did not see to that.
	Guarded bool `cbor:"4,keyasint,omitzero"`
	// Forced says that a commitment is closing the channel.
	Forced bool   `cbor:"5,keyasint"`
	Reason string `cbor:"7,keyasint"`
	// TxID is the closing transaction or commitment.
	TxID chainhash.Hash `cbor:"10,keyasint"`
	// Agreed is the closing transaction that the wallet broadcasts and counts, also once the close is Forced.
	Agreed chainhash.Hash `cbor:"11,keyasint,omitzero"`
	// Fee is that of the last closing transaction that both ends signed, and SignedAt the height of the first.
	Fee      ln.Sat `cbor:"12,keyasint,omitzero"`
	SignedAt int32  `cbor:"13,keyasint,omitzero"`
	// Forfeited adds up what the peer has been paid outside our commitments: forwards that we failed, and doubted offers.
	Forfeited ln.Msat `cbor:"14,keyasint,omitzero"`
	// WrittenOff has the incoming HTLCs that are a loss in the books even if they count as paid.
	WrittenOff []uint64 `cbor:"15,keyasint,omitempty"`
	// Shortfalls are in the order of their blocks.
	Shortfalls []shortfall `cbor:"16,keyasint,omitempty"`
	// Expected is our share, less all splices and a penalty's offers, from when a close was mined that may pay more. It stays as it was, and so do the rows that rest on it.
	Expected *ln.Msat `cbor:"17,keyasint,omitempty"`
	// Progress is the Closer's last word.
	Progress onchain.Status `cbor:"18,keyasint"`
	// SettledAt is zero unless that is Settled.
	SettledAt time.Time `cbor:"19,keyasint"`
	// Closures outlasts Settled, so that money which is claimed after all changes no row of the past.
	Closures []op.Closure `cbor:"20,keyasint,omitempty"`
	// Rescan is the block after which a channel from Recover began to follow the shard's. Others have none.
	Rescan *chain.Cursor `cbor:"21,keyasint"`
	// Mined is the cooperative close that a block has shown, until a reorg takes it out.
	Mined []byte `cbor:"22,keyasint,omitempty"`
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
	c.Splicer.LeaveSettlement()
}

func (c *Channel) advanceClosing() (wake time.Time) {
	if !c.Closing.Wanted {
		return wake
	}
	defer c.noteAgreed()
	if c.closeSigned() && c.Closing.SignedAt == 0 {
		c.Closing.SignedAt = c.env.Height
	}
	c.Splicer.FailQueued()
	// Until it is mined, a peer's funding is only a claim, and could name a coin of our own wallet.
	if c.Splicer.CandidateCount() > 0 || !c.Opener && c.Opening.Height == 0 || !c.haveScript() {
		return wake
	}
	if c.Online() && !c.pause.Paused() {
		wake = c.session.close.advance()
	}
	return wake
}

func (c *Channel) noteAgreed() {
	if cl := &c.Closing; !cl.Forced && cl.Progress.Kind == onchain.Unspent {
		cl.Agreed = cl.TxID
	}
}

// slowCloseAlarm says why a cooperative close that both ends have signed may never be mined, or returns "".
func (c *Channel) slowCloseAlarm() string {
	switch cl := &c.Closing; {
	case !c.closeSigned() || cl.Forced || cl.Progress.Kind != onchain.Unspent:
	case cl.Fee != 0 && cl.Fee < (c.env.Surely()/slowShare).Fee(cl.weight()):
		return fmt.Sprintf("the closing transaction pays %d sat, far below our estimate of the market; force-close if it is not mined", cl.Fee)
	case cl.SignedAt != 0 && c.env.Height >= cl.SignedAt+base.StuckBlocks:
		return fmt.Sprintf("the closing transaction has not been mined in %d blocks; force-close to replace it", base.StuckBlocks)
	}
	return ""
}

func (cl *closing) weight() ln.Weight {
	return bolt3.TxBaseWeight + bolt3.FundingInputWeight + bolt3.OutputWeight(cl.LocalScript) + bolt3.OutputWeight(cl.RemoteScript)
}

// haveScript reports whether the close has somewhere to pay us, and asks the wallet if it has not.
func (c *Channel) haveScript() bool {
	if c.Closing.LocalScript == nil {
		if c.Purse.Script == nil {
			c.Purse.Ask((*host)(c), wallet.Need{})
			return false
		}
		c.Closing.LocalScript, c.Closing.Guarded = c.Purse.Script, true
	}
	return true
}

// forcedInVain reports whether a commitment has failed to replace a cooperative close that is long overdue.
func (c *Channel) forcedInVain() bool {
	cl := &c.Closing
	return cl.Forced && c.Guard.MayPublish() && cl.SignedAt != 0 && cl.Progress.Kind == onchain.Unspent && c.env.Height >= cl.SignedAt+base.StuckBlocks
}
