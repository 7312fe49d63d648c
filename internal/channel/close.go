package channel

import (
	"errors"
	"fmt"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/commit"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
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

// Close asks for a cooperative close. It waits for HTLCs to end, and for a signed splice to lock.
func (c *Channel) Close() {
	if c.Stage < onChain && !c.Closing.Wanted {
		c.wantClose("closed at our request")
	}
}

func (c *Channel) wantClose(reason string) {
	c.Closing.Wanted, c.Closing.Reason = true, reason
	c.changed()
	if c.Part != nil {
		c.leave("the channel is closing", true)
	}
}

func (c *Channel) receiveShutdown(m *lnwire.Shutdown) error {
	if !txscript.IsWitnessProgram(m.Script) || m.Script[0] == txscript.OP_0 && len(m.Script) != 22 && len(m.Script) != 34 {
		return errors.New("shutdown must pay to a segwit address")
	}
	if !c.Closing.Wanted {
		c.wantClose("closed at the peer's request")
	}
	c.session.shutdownGot, c.Closing.RemoteScript = true, append([]byte{}, m.Script...)
	c.changed()
	return nil
}

func (c *Channel) advanceClosing() {
	if !c.Closing.Wanted {
		return
	}
	if c.Request != nil && !c.carries(anyCandidate) {
		c.abortNegotiation("the channel is closing")
		c.finishRequest(op.SpliceFailed, "the channel is closing")
	}
	// Until it is mined, a peer's funding is only a claim, and could name a coin of our own wallet.
	if len(c.Candidates) > 0 || !c.Opener && c.Unfunded() || !c.haveScript() {
		return
	}
	s := c.session
	if !c.Online() || s.pause.on() {
		return
	}
	if !s.shutdownSent && c.commits.OwnSigned() {
		s.shutdownSent = true
		c.send(&lnwire.Shutdown{On: c.on(), Script: c.Closing.LocalScript})
	}
	if c.Opener && s.closeOffer == 0 && c.readyToClose() {
		fee, limits := c.closingFees()
		c.offerClose(fee, &limits)
	}
}

// haveScript reports whether the close has somewhere to pay us, and asks the wallet if it has not.
func (c *Channel) haveScript() bool {
	if c.Closing.LocalScript == nil {
		if c.Purse.Script == nil {
			c.ask(wallet.Need{})
			return false
		}
		c.Closing.LocalScript = c.Purse.Script
		c.changed()
	}
	return true
}

func (c *Channel) readyToClose() bool {
	return c.session.shutdownSent && c.session.shutdownGot && len(c.commits.HTLCs()) == 0 && c.commits.Settled()
}

func (c *Channel) closingWeight() ln.Weight {
	return commit.TxBaseWeight + commit.FundingInputWeight + commit.OutputWeight(c.Closing.LocalScript) + commit.OutputWeight(c.Closing.RemoteScript)
}

// leastClosingFee is a little under the minimum rate, for peers that count shorter signatures. It
// still relays: a low S saves each signature a byte, and the size is rounded up.
func (c *Channel) leastClosingFee() ln.Sat { return ln.Sat(c.closingWeight()+1) / 4 }

// stallClose leaves the fee to the next connection, or to a new offer from the peer.
func (c *Channel) stallClose(reason string) {
	c.session.closeAlarm, c.unsaved.view = "the two ends do not agree on a closing fee; "+reason, true
}

// closingFees returns the market's fee and the range that we accept. Only the opener pays, so only
// it has an upper limit below its whole balance.
func (c *Channel) closingFees() (ln.Sat, lnwire.FeeRange) {
	weight := c.closingWeight()
	rate := max(c.env.FeeRate, ln.MinFeeRate)
	most := c.commits.Folded().Theirs.Sat()
	if c.Opener {
		most = min(c.Balance().Sat(), (3 * rate).Fee(weight))
	}
	return min(rate.Fee(weight), most), lnwire.FeeRange{Min: min(max(c.leastClosingFee(), (rate/5).Fee(weight)), most), Max: most}
}

// closingTx leaves out outputs below dust, and the peer's if it gives that up.
func (c *Channel) closingTx(fee, dust ln.Sat, withoutPeer bool) *wire.MsgTx {
	ours, theirs := c.Balance().Sat(), c.commits.Folded().Theirs.Sat()
	if c.Opener {
		ours -= fee
	} else {
		theirs -= fee
	}
	var outputs []*wire.TxOut
	if ours >= dust {
		outputs = append(outputs, wire.NewTxOut(int64(ours), c.Closing.LocalScript))
	}
	if theirs >= dust && !withoutPeer {
		outputs = append(outputs, wire.NewTxOut(int64(theirs), c.Closing.RemoteScript))
	}
	return commit.ClosingTx(c.Funding.OutPoint, outputs...)
}

func (c *Channel) closingHash(tx *wire.MsgTx) [32]byte {
	return c.Funding.spendHash(commit.NewHasher(tx), 0)
}

func (c *Channel) offerClose(fee ln.Sat, limits *lnwire.FeeRange) {
	c.session.closeOffer = fee
	sig := c.sign(c.fundingKey(c.Funding), c.closingHash(c.closingTx(fee, c.Local.DustLimit, false)))
	c.send(&lnwire.ClosingSigned{On: c.on(), Fee: fee, Signature: sig, FeeRange: limits})
}

func (c *Channel) receiveClosingSigned(m *lnwire.ClosingSigned) error {
	s := c.session
	if s.closeAgreed {
		return nil
	}
	if !c.readyToClose() {
		return errors.New("closing_signed before the channel is empty")
	}
	var tx *wire.MsgTx
	for _, variant := range []*wire.MsgTx{
		c.closingTx(m.Fee, c.Remote.DustLimit, false), c.closingTx(m.Fee, c.Local.DustLimit, false), c.closingTx(m.Fee, c.Remote.DustLimit, true),
	} {
		if tx == nil && c.verify(c.Funding.RemoteKey, c.closingHash(variant), m.Signature) {
			tx = variant
		}
	}
	if tx == nil {
		return errors.New("closing_signed has a bad signature")
	}
	_, limits := c.closingFees()
	wanted := limits.Min
	if !c.Opener && m.FeeRange != nil {
		// The opener's estimate may be the better one, and a close that is slow is no worse than none.
		limits.Min = min(wanted, max(m.FeeRange.Max, c.leastClosingFee()))
	}
	echo := s.closeOffer != 0 && m.Fee == s.closeOffer
	if nearest := min(max(m.Fee, limits.Min), limits.Max); nearest != m.Fee && !echo {
		if nearest == s.closeOffer && m.FeeRange != nil || m.FeeRange != nil && (nearest < m.FeeRange.Min || nearest > m.FeeRange.Max) {
			reason := fmt.Sprintf("we accept a closing fee from %d to %d sat", limits.Min, limits.Max)
			c.send(&lnwire.Warning{On: c.on(), Data: []byte(reason)})
			c.stallClose(reason)
			return nil
		}
		c.offerClose(nearest, &limits)
		return nil
	}
	sig := c.sign(c.fundingKey(c.Funding), c.closingHash(tx))
	if s.closeOffer != m.Fee {
		s.closeOffer = m.Fee
		c.send(&lnwire.ClosingSigned{On: c.on(), Fee: m.Fee, Signature: sig, FeeRange: &limits})
	}
	tx.TxIn[0].Witness = commit.FundingWitness(c.Funding.LocalKey, c.Funding.RemoteKey, sig, m.Signature)
	s.closeAgreed, s.closeAlarm = true, ""
	if m.Fee < wanted {
		s.closeAlarm = fmt.Sprintf("the closing transaction pays %d sat, far below our estimate of the market; force-close if it is not mined", m.Fee)
	}
	// The peer can sign another on each connection, so the wallet keeps only the last.
	if last := c.Closing.TxID; last != (chainhash.Hash{}) && last != tx.TxHash() {
		c.raise(&Lost{TxIDs: []chainhash.Hash{last}})
	}
	c.Closing.TxID = tx.TxHash()
	c.changed()
	c.raise(&Publish{Tx: tx, Funding: c.Funding.OutPoint})
	return nil
}
