package channel

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/channel/base"
	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/channel/events"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
	"harborlane.example/spliced/internal/wallet"
)

// mutualClose is the negotiation of a cooperative close on one connection. Each starts it afresh.
type mutualClose struct {
	c *Channel
	// shutdown says who has sent that. Fees are offered once both have, and the channel is empty.
	shutdown base.Sides
	phase    closePhase
	// fee is our last offer.
	fee ln.Sat
	// alarm says why no fee is agreed.
	alarm string

	// The rest is for peers of other implementations. notBefore is the first time for our shutdown, and
	// answerBy the last for the peer's.
	notBefore, answerBy time.Time
	// signAt is when we stop waiting for the peer to skip a fee update. owesRepeat says that we have signed for it before.
	signAt     time.Time
	owesRepeat bool
}

const (
	// A closing fee under one part in slowShare of the market's may never be mined.
	slowShare = 5
	// Past maxCommitRate a close pays at most one part in closingShare of the opener's balance, since it has no deadline.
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

func (n *mutualClose) advance() (wake time.Time) {
	c, now := n.c, n.c.env.Now
	switch first := c.Profile().Has(commitments.IgnoresEarlyShutdown) && n.shutdown == 0; {
	case first && c.Stage < active:
	case first && now.Before(n.notBefore):
		return n.notBefore
	case !n.shutdown.Has(base.ByUs) && c.commits.OwnSigned():
		n.shutdown, n.answerBy = n.shutdown|base.ByUs, now.Add(shutdownWait)
		c.send(&lnwire.Shutdown{On: c.on(), Script: c.Closing.LocalScript})
	}
	if c.Profile().Has(commitments.MayIgnoreShutdown) && n.shutdown == base.ByUs {
		if c.HasHTLCs() { // some answer only when those have ended
			n.answerBy = now.Add(shutdownWait)
		}
		if now.Before(n.answerBy) {
			return n.answerBy
		}
		c.object("our shutdown has had no answer") // it is repeated on the next connection
		return wake
	}
	if c.Opener && n.phase == noFeeOffered && n.ready() {
		if c.env.Unpriced {
			return now.Add(base.PriceRetry)
		}
		fee, limits := n.fees()
		n.offer(fee, &limits)
	}
	return wake
}

// peerMaySkipFee reports whether all that is unsettled is a fee update, which changes nothing in a closing transaction.
// Core Lightning then goes on to that at once, and our signature would end its negotiation. lnd waits for the signature.
func (n *mutualClose) peerMaySkipFee() bool {
	c := n.c
	return c.Profile().Has(commitments.ClosesOverFeeUpdate) && !c.Opener && c.Closing.sealed() && !c.HasHTLCs() && c.commits.RateMoving()
}

// holdsSignature reports whether we keep back the signature for such an update, and until when if not for good.
func (n *mutualClose) holdsSignature() (waits bool, until time.Time) {
	c := n.c
	if n.peerMaySkipFee() {
		if n.signAt.IsZero() {
			n.signAt = c.env.Now.Add(skipWait)
		}
		if n.phase != noFeeOffered {
			return true, until
		}
		if c.env.Now.Before(n.signAt) {
			return true, n.signAt
		}
	}
	if n.owesRepeat {
		n.owesRepeat = false
		c.repeatSigned()
	}
	return false, until
}

func (n *mutualClose) receiveShutdown(m *lnwire.Shutdown) error {
	segwit := txscript.IsWitnessProgram(m.Script) && (m.Script[0] != txscript.OP_0 || len(m.Script) == 22 || len(m.Script) == 34)
	// BOLT 2 no longer has the older kinds, but lnd takes them from its user, and cannot take one back.
	if !segwit && !txscript.IsPayToScriptHash(m.Script) && !txscript.IsPayToPubKeyHash(m.Script) {
		return errors.New("shutdown must pay to an address")
	}
	c := n.c
	if !c.Closing.Wanted {
		c.wantClose("closed at the peer's request")
	}
	n.shutdown |= base.ByPeer
	c.Closing.RemoteScript = append([]byte{}, m.Script...)
	return nil
}

func (n *mutualClose) ready() bool {
	return n.shutdown == base.ByBoth && !n.c.HasHTLCs() && (n.c.commits.Settled() || n.peerMaySkipFee())
}

// dust is the higher of the two limits, since a peer may take no closing transaction with an output under its own.
func (n *mutualClose) dust() ln.Sat { return max(n.c.Local.DustLimit, n.c.Remote.DustLimit) }

// leastFee is a little under the minimum rate, for peers that count shorter signatures. It
// still relays: a low S saves each signature a byte, and the size is rounded up.
func (n *mutualClose) leastFee() ln.Sat { return ln.Sat(n.c.Closing.weight()+1) / 4 }

// stall leaves the fee to the next connection, or to a new offer from the peer.
func (n *mutualClose) stall(reason string) {
	n.alarm, n.c.unsaved.view = "the two ends do not agree on a closing fee; "+reason, true
}

// fees returns the market's fee and the range that we accept. Only the opener pays, so only
// it has a limit of its own. The other side sees only to it that the transaction has an output.
func (n *mutualClose) fees() (ln.Sat, lnwire.FeeRange) {
	c := n.c
	rate, weight := c.env.Surely(), c.Closing.weight()
	ours, most := c.Balance().Sat(), c.commits.Folded().Theirs.Sat()
	switch {
	case c.Opener:
		modest := min(max(maxCommitRate.Fee(weight), ours/closingShare), max(ours/2, n.leastFee()))
		most = min(ours, modest, (3 * rate).Fee(weight))
	case ours < n.dust():
		most /= 2
	}
	return min(rate.Fee(weight), most), lnwire.FeeRange{Min: min(max(n.leastFee(), (rate/slowShare).Fee(weight)), most), Max: most}
}

// tx leaves out outputs below dust, and the peer's if it gives that up.
func (n *mutualClose) tx(fee, dust ln.Sat, withoutPeer bool) *wire.MsgTx {
	c := n.c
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
	return bolt3.ClosingTx(c.Funding.OutPoint, outputs...)
}

func (n *mutualClose) hash(tx *wire.MsgTx) [32]byte {
	return n.c.Funding.SpendHash(bolt3.NewHasher(tx), 0)
}

func (n *mutualClose) sign(tx *wire.MsgTx) curve.Signature {
	return n.c.env.Sign(n.c.commits.FundingKey(&n.c.Funding.Funding), n.hash(tx))
}

func (n *mutualClose) offer(fee ln.Sat, limits *lnwire.FeeRange) {
	c, tx := n.c, n.tx(fee, n.dust(), false)
	if n.failOnDust(tx) {
		return
	}
	n.phase, n.fee = feeOffered, fee
	c.send(&lnwire.ClosingSigned{On: c.on(), Fee: fee, Signature: n.sign(tx), FeeRange: limits})
}

// failOnDust fails the channel, as BOLT 2 asks, if an output is too small for its kind of address. Such a transaction
// would not relay, and lnd signs no other. A close that is signed already stands.
func (n *mutualClose) failOnDust(tx *wire.MsgTx) (dusty bool) {
	dusty = slices.ContainsFunc(tx.TxOut, func(out *wire.TxOut) bool { return ln.Sat(out.Value) < bolt3.DustLimit(out.PkScript) })
	if c := n.c; dusty && !c.closeSigned() {
		c.Guard.LeaveToPeer()
		c.fail("the peer's balance is too small for its closing address")
	}
	return dusty
}

// hungUp counts a connection that ends with our offer unanswered as a refusal, since lnd gives no other sign of one.
func (n *mutualClose) hungUp() {
	if c := n.c; c.Profile().Has(commitments.HangsUpOnClosingFee) && n.phase == feeOffered && n.alarm == "" && !c.closeSigned() {
		c.noteDispute("the peer hangs up on our closing offer; force-close if that lasts").theirs++
	}
}

func (n *mutualClose) offered(fee ln.Sat) bool { return n.phase == feeOffered && n.fee == fee }

// signedByPeer returns the form of the closing transaction that the peer has signed, or nil.
func (n *mutualClose) signedByPeer(m *lnwire.ClosingSigned) *wire.MsgTx {
	c := n.c
	for _, tx := range []*wire.MsgTx{n.tx(m.Fee, c.Remote.DustLimit, false), n.tx(m.Fee, c.Local.DustLimit, false), n.tx(m.Fee, c.Remote.DustLimit, true)} {
		if c.env.Verify(c.Funding.RemoteKey, n.hash(tx), m.Signature) {
			return tx
		}
	}
	return nil
}

func (n *mutualClose) receiveClosingSigned(m *lnwire.ClosingSigned) error {
	if n.phase == feeAgreed {
		return nil
	}
	// Core Lightning does not wait for us to repeat our shutdown, so this can come in the Step that re-establishes.
	if n.shutdown == base.ByPeer && n.c.Closing.sealed() {
		if n.c.advanceClosing(); n.c.Closing.Forced {
			return nil
		}
	}
	if !n.ready() {
		return errors.New("closing_signed before the channel is empty")
	}
	c, tx := n.c, n.signedByPeer(m)
	if tx == nil {
		return errors.New("closing_signed has a bad signature")
	}
	_, limits := n.fees()
	if !c.Opener && m.FeeRange != nil {
		// The opener's estimate may be the better one, and a close that is slow is no worse than none.
		limits.Min = min(limits.Min, max(m.FeeRange.Max, n.leastFee()))
	}
	switch nearest := min(max(m.Fee, limits.Min), limits.Max); {
	case nearest == m.Fee || n.offered(m.Fee):
		n.agree(tx, m, &limits)
	case m.FeeRange != nil && (n.offered(nearest) || nearest < m.FeeRange.Min || nearest > m.FeeRange.Max):
		reason := fmt.Sprintf("we accept a closing fee from %d to %d sat", limits.Min, limits.Max)
		c.send(&lnwire.Warning{On: c.on(), Data: []byte(reason)})
		n.stall(reason)
	default:
		n.offer(nearest, &limits)
	}
	return nil
}

// agree takes the peer's offer, and publishes the transaction.
func (n *mutualClose) agree(tx *wire.MsgTx, m *lnwire.ClosingSigned, limits *lnwire.FeeRange) {
	if n.failOnDust(tx) {
		return
	}
	c, sig := n.c, n.sign(tx)
	if !n.offered(m.Fee) {
		c.send(&lnwire.ClosingSigned{On: c.on(), Fee: m.Fee, Signature: sig, FeeRange: limits})
	}
	tx.TxIn[0].Witness = bolt3.FundingWitness(c.Funding.LocalKey, c.Funding.RemoteKey, sig, m.Signature)
	n.phase, n.alarm = feeAgreed, ""
	// The peer can sign another on each connection. The wallet is given only one that could replace the last.
	if c.closeSigned() && c.Closing.TxID != tx.TxHash() && m.Fee < c.Closing.Fee+n.leastFee() {
		return
	}
	c.Closing.TxID, c.Closing.Fee = tx.TxHash(), m.Fee
	c.publishClose(tx, c.Funding)
}

func (c *Channel) publishClose(tx *wire.MsgTx, spent *base.FundingOutput) (paid ln.Sat) {
	paid = spent.Capacity // which counts what is too small for an output
	for _, out := range tx.TxOut {
		paid -= ln.Sat(out.Value)
	}
	c.raise(&events.Publish{Tx: tx, Funding: spent.OutPoint, Close: &wallet.Close{Fee: paid, Opener: c.Opener, FirstAt: c.Closing.SignedAt}})
	return paid
}
