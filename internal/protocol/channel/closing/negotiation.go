package closing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/money/feebump"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/channel/events"
	"harborlane.example/spliced/internal/protocol/channel/fees"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// negotiation is the negotiation of a cooperative close on one connection. Each starts it afresh.
type negotiation struct {
	// shutdown says who has sent that. Fees are offered once both have, and the channel is empty.
	shutdown base.Sides
	phase    closePhase
	// fee is our last offer.
	fee ln.Sat
	// agreedAt is the height at which phase became feeAgreed.
	agreedAt int32
	// alarm says why no fee is agreed.
	alarm string

	// The rest is for peers of other implementations. notBefore is the first time for our shutdown, and
	// answerBy the last for what is awaited.
	notBefore, answerBy time.Time
	awaited             answer
	// signAt is when we stop waiting for the peer to skip a fee update. owesRepeat says that we have signed for it before.
	signAt     time.Time
	owesRepeat bool
}

const (
	// A closing fee under one part in slowShare of the market's may never be mined.
	slowShare = 5
	// Past MaxCommitRate a close pays at most one part in closingShare of the opener's balance, since it has no deadline.
	closingShare = 20

	// lnd ignores a shutdown that comes before its channel is in use, which is a moment after channel_ready.
	readyWait, shutdownWait = 3 * time.Second, time.Minute
	// skipWait is how long Core Lightning is given to begin on the closing fee.
	skipWait = 5 * time.Second
)

type closePhase uint8

const (
	noFeeOffered closePhase = iota
	feeOffered
	feeAgreed
)

func (c *Cooperative) negotiate() (wake time.Time) {
	if c.Outpriced() {
		c.host.Renegotiate("the close pays less than the market")
		return wake
	}
	now := c.node.Now
	switch first := c.terms.Profile().Has(commitments.IgnoresEarlyShutdown) && c.shutdown == 0; {
	case first && c.host.Standing().Opening:
	case first && now.Before(c.notBefore):
		return c.notBefore
	case c.terms.Profile().Has(commitments.ShutdownOvertakesAdds) && c.commits.HasUnackedOffer():
	case !c.shutdown.Has(base.ByUs) && c.commits.OwnSigned():
		c.shutdown |= base.ByUs
		c.host.Conn().Send(&lnwire.Shutdown{On: c.host.On(), Script: c.ownScript()})
	}
	if due := c.dueAnswer(); due != c.awaited {
		c.awaited, c.answerBy = due, now.Add(shutdownWait)
	}
	if c.awaited != (answer{}) {
		if now.Before(c.answerBy) {
			return c.answerBy
		}
		if c.shutdown == base.ByUs {
			c.ignored++
		}
		c.host.Object("our " + c.awaited.to + " has had no answer") // it is repeated on the next connection
		return wake
	}
	if c.terms.Opener && c.phase == noFeeOffered && c.ready() {
		if c.node.Unpriced && !c.node.NoEstimate() {
			return now.Add(base.PriceRetry)
		}
		fee, limits := c.fees()
		c.offer(fee, &limits)
	}
	return wake
}

// answer is what a peer owes for one message of ours. The zero value is nothing.
type answer struct {
	to         string
	commitment uint64
}

// dueAnswer is what a close waits for from a peer that may have stopped the channel while it still answers pings.
func (c *Cooperative) dueAnswer() answer {
	switch {
	case !c.terms.Profile().Has(commitments.MayIgnoreShutdown):
	case c.commits.AwaitsRevocation() && !c.peerMaySkipFee():
		return answer{to: "commitment_signed", commitment: c.commits.AckedNumber()}
	case c.shutdown == base.ByUs && !c.host.Standing().HasHTLCs: // some answer only when those have ended
		return answer{to: "shutdown"}
	}
	return answer{}
}

// peerMaySkipFee reports whether all that is unsettled is a fee update, which changes nothing in a closing transaction.
// Core Lightning then goes on to that at once, and our signature would end its negotiation. lnd waits for the signature.
func (c *Cooperative) peerMaySkipFee() bool {
	return c.terms.Profile().Has(commitments.ClosesOverFeeUpdate) && !c.terms.Opener && c.Sealed() && !c.host.Standing().HasHTLCs && c.commits.RateMoving()
}

// HoldsSignature reports whether we keep back the signature for such an update, and until when if not for good.
func (c *Cooperative) HoldsSignature() (waits bool, until time.Time) {
	if c.peerMaySkipFee() {
		if c.signAt.IsZero() {
			c.signAt = c.node.Now.Add(skipWait)
		}
		if c.phase != noFeeOffered {
			return true, until
		}
		if c.node.Now.Before(c.signAt) {
			return true, c.signAt
		}
	}
	if c.owesRepeat {
		c.owesRepeat = false
		c.host.RepeatSigned()
	}
	return false, until
}

// ReceiveShutdown takes the peer's closing address, and starts the close if we have not.
func (c *Cooperative) ReceiveShutdown(m *lnwire.Shutdown) error {
	segwit := txscript.IsWitnessProgram(m.Script) && (m.Script[0] != txscript.OP_0 || len(m.Script) == 22 || len(m.Script) == 34)
	// BOLT 2 no longer has the older kinds, but lnd takes them from its user, and cannot take one back.
	if !segwit && !txscript.IsPayToScriptHash(m.Script) && !txscript.IsPayToPubKeyHash(m.Script) {
		return errors.New("shutdown must pay to an address")
	}
	if !c.Wanted {
		c.host.WantClose("closed at the peer's request")
	}
	c.shutdown, c.ignored = c.shutdown|base.ByPeer, 0
	c.RemoteScript = append([]byte{}, m.Script...)
	return nil
}

func (c *Cooperative) ready() bool {
	return c.shutdown == base.ByBoth && !c.host.Standing().HasHTLCs && (c.commits.Settled() || c.peerMaySkipFee())
}

// dust is the higher of the two limits, since a peer may take no closing transaction with an output under its own.
func (c *Cooperative) dust() ln.Sat { return max(c.terms.Local.DustLimit, c.terms.Remote.DustLimit) }

// leastFee is a little under the minimum rate, for peers that count shorter signatures. It
// still relays: a low S saves each signature a byte, and the size is rounded up.
func (c *Cooperative) leastFee() ln.Sat { return ln.Sat(c.weight()+1) / 4 }

// stall leaves the fee to the next connection, or to a new offer from the peer.
func (c *Cooperative) stall(reason string) {
	c.alarm = "the two ends do not agree on a closing fee; " + reason
	c.host.ViewChanged()
}

// fees returns the market's fee and the range that we accept. Only the opener pays, so only
// it has a limit of its own. The other side sees only to it that the transaction has an output.
func (c *Cooperative) fees() (ln.Sat, lnwire.FeeRange) {
	rate, weight := c.node.Surely(), c.weight()
	if c.terms.Opener && c.node.NoEstimate() { // Waiting might never end, and the last rate may be a spike's.
		rate = min(c.node.Market(), feebump.CalmRate)
	}
	ours, most := c.commits.Folded().Ours.Sat(), c.commits.Folded().Theirs.Sat()
	switch {
	case c.terms.Opener:
		modest := min(max(fees.MaxCommitRate.Fee(weight), ours/closingShare), max(ours/2, c.leastFee()))
		most = min(ours, modest, (3 * rate).Fee(weight))
	case ours < c.dust():
		most /= 2
	}
	return min(rate.Fee(weight), most), lnwire.FeeRange{Min: min(max(c.leastFee(), (rate/slowShare).Fee(weight)), most), Max: most}
}

// tx leaves out outputs below dust, and the peer's if it gives that up.
func (c *Cooperative) tx(fee, dust ln.Sat, withoutPeer bool) *wire.MsgTx {
	ours, theirs := c.commits.Folded().Ours.Sat(), c.commits.Folded().Theirs.Sat()
	if c.terms.Opener {
		ours -= fee
	} else {
		theirs -= fee
	}
	var outputs []*wire.TxOut
	if ours >= dust {
		outputs = append(outputs, wire.NewTxOut(int64(ours), c.ownScript()))
	}
	if theirs >= dust && !withoutPeer {
		outputs = append(outputs, wire.NewTxOut(int64(theirs), c.RemoteScript))
	}
	return bolt3.ClosingTx(c.host.Funding().OutPoint, outputs...)
}

func (c *Cooperative) hash(tx *wire.MsgTx) [32]byte {
	return c.host.Funding().SpendHash(bolt3.NewHasher(tx), 0)
}

func (c *Cooperative) sign(tx *wire.MsgTx) curve.Signature {
	return c.node.Sign(c.commits.FundingKey(&c.host.Funding().Funding), c.hash(tx))
}

func (c *Cooperative) offer(fee ln.Sat, limits *lnwire.FeeRange) {
	tx := c.tx(fee, c.dust(), false)
	if c.failOnDust(tx) {
		return
	}
	c.phase, c.fee = feeOffered, fee
	c.host.Conn().Send(&lnwire.ClosingSigned{On: c.host.On(), Fee: fee, Signature: c.sign(tx), FeeRange: limits})
}

// failOnDust fails the channel, as BOLT 2 asks, if an output is too small for its kind of address. Such a transaction
// would not relay, and lnd signs no other. A close that is signed already stands.
func (c *Cooperative) failOnDust(tx *wire.MsgTx) (dusty bool) {
	dusty = slices.ContainsFunc(tx.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value) < bolt3.DustLimit(out.PkScript) })
	if dusty && !c.Signed() {
		c.guard.LeaveToPeer()
		c.host.Fail("the peer's balance is too small for its closing address")
	}
	return dusty
}

// HungUp counts a connection that ends with our offer unanswered as a refusal, since lnd gives no other sign of one.
func (c *Cooperative) HungUp() {
	if c.terms.Profile().Has(commitments.HangsUpOnClosingFee) && c.phase == feeOffered && c.alarm == "" && !c.Signed() {
		c.host.PeerObjects("the peer hangs up on our closing offer; force-close if that lasts")
	}
}

func (c *Cooperative) offered(fee ln.Sat) bool { return c.phase == feeOffered && c.fee == fee }

// signedByPeer returns the form of the closing transaction that the peer has signed, or nil.
func (c *Cooperative) signedByPeer(m *lnwire.ClosingSigned) *wire.MsgTx {
	for _, tx := range []*wire.MsgTx{c.tx(m.Fee, c.terms.Remote.DustLimit, false), c.tx(m.Fee, c.terms.Local.DustLimit, false), c.tx(m.Fee, c.terms.Remote.DustLimit, true)} {
		if c.node.Verify(c.host.Funding().RemoteKey, c.hash(tx), m.Signature) {
			return tx
		}
	}
	return nil
}

// ReceiveClosingSigned agrees to the peer's fee, or offers the nearest that we accept.
func (c *Cooperative) ReceiveClosingSigned(m *lnwire.ClosingSigned) error {
	if c.phase == feeAgreed {
		return nil
	}
	// Core Lightning does not wait for us to repeat our shutdown, so this can come in the Step that re-establishes.
	if c.shutdown == base.ByPeer && c.Sealed() {
		if c.Advance(); c.Forced {
			return nil
		}
	}
	if !c.ready() {
		return errors.New("closing_signed before the channel is empty")
	}
	tx := c.signedByPeer(m)
	if tx == nil {
		return errors.New("closing_signed has a bad signature")
	}
	_, limits := c.fees()
	if !c.terms.Opener && m.FeeRange != nil {
		// The opener's estimate may be the better one, and a close that is slow is no worse than none.
		limits.Min = min(limits.Min, max(m.FeeRange.Max, c.leastFee()))
	}
	switch nearest := min(max(m.Fee, limits.Min), limits.Max); {
	case nearest == m.Fee || c.offered(m.Fee):
		c.agree(tx, m, &limits)
	case m.FeeRange != nil && (c.offered(nearest) || nearest < m.FeeRange.Min || nearest > m.FeeRange.Max):
		reason := fmt.Sprintf("we accept a closing fee from %d to %d sat", limits.Min, limits.Max)
		c.host.Conn().Send(&lnwire.Warning{On: c.host.On(), Data: []byte(reason)})
		c.stall(reason)
	default:
		c.offer(nearest, &limits)
	}
	return nil
}

// agree takes the peer's offer, and publishes the transaction.
func (c *Cooperative) agree(tx *wire.MsgTx, m *lnwire.ClosingSigned, limits *lnwire.FeeRange) {
	if c.failOnDust(tx) {
		return
	}
	sig := c.sign(tx)
	if !c.offered(m.Fee) {
		c.host.Conn().Send(&lnwire.ClosingSigned{On: c.host.On(), Fee: m.Fee, Signature: sig, FeeRange: limits})
	}
	tx.TxIn[0].Witness = bolt3.FundingWitness(c.host.Funding().LocalKey, c.host.Funding().RemoteKey, sig, m.Signature)
	c.phase, c.agreedAt, c.alarm = feeAgreed, c.node.Height, ""
	// The peer can sign another on each connection. The wallet is given only one that could replace the last.
	if c.Signed() && c.TxID != tx.TxHash() && m.Fee < c.Fee+c.leastFee() {
		return
	}
	c.TxID, c.Fee = tx.TxHash(), m.Fee
	c.publishClose(tx, c.host.Funding())
}

func (c *Cooperative) publishClose(tx *wire.MsgTx, spent *base.FundingOutput) (paid ln.Sat) {
	paid = spent.Capacity // which counts what is too small for an output
	for _, out := range tx.TxOut {
		paid -= ln.Sat(out.Value)
	}
	c.host.Raise(&events.Publish{Tx: tx, Funding: spent.OutPoint, Close: &wallet.Close{Fee: paid, Opener: c.terms.Opener, FirstAt: c.SignedAt}})
	return paid
}
