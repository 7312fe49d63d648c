package channel

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt3"
	"harborlane.example/spliced/internal/curve"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/lnwire"
)

// mutualClose is the negotiation of a cooperative close on one connection. Each starts it afresh.
type mutualClose struct {
	c *Channel
	// shutdown says who has sent that. Fees are offered once both have, and the channel is empty.
	shutdown sides
	phase    closePhase
	// fee is our last offer.
	fee ln.Sat
	// alarm says why the close may never be mined.
	alarm string
}

type closePhase uint8

const (
	noFeeOffered closePhase = iota
	feeOffered
	feeAgreed
)

func (n *mutualClose) advance() {
	c := n.c
	if !n.shutdown.has(byUs) && c.commits.OwnSigned() {
		n.shutdown |= byUs
		c.send(&lnwire.Shutdown{On: c.on(), Script: c.Closing.LocalScript})
	}
	if c.Opener && n.phase == noFeeOffered && n.ready() {
		fee, limits := n.fees()
		n.offer(fee, &limits)
	}
}

func (n *mutualClose) receiveShutdown(m *lnwire.Shutdown) error {
	if !txscript.IsWitnessProgram(m.Script) || m.Script[0] == txscript.OP_0 && len(m.Script) != 22 && len(m.Script) != 34 {
		return errors.New("shutdown must pay to a segwit address")
	}
	c := n.c
	if !c.Closing.Wanted {
		c.wantClose("closed at the peer's request")
	}
	n.shutdown |= byPeer
	c.Closing.RemoteScript = append([]byte{}, m.Script...)
	return nil
}

func (n *mutualClose) ready() bool {
	return n.shutdown == byBoth && len(n.c.commits.HTLCs()) == 0 && n.c.commits.Settled()
}

func (n *mutualClose) weight() ln.Weight {
	scripts := &n.c.Closing
	return bolt3.TxBaseWeight + bolt3.FundingInputWeight + bolt3.OutputWeight(scripts.LocalScript) + bolt3.OutputWeight(scripts.RemoteScript)
}

// leastFee is a little under the minimum rate, for peers that count shorter signatures. It
// still relays: a low S saves each signature a byte, and the size is rounded up.
func (n *mutualClose) leastFee() ln.Sat { return ln.Sat(n.weight()+1) / 4 }

// stall leaves the fee to the next connection, or to a new offer from the peer.
func (n *mutualClose) stall(reason string) {
	n.alarm, n.c.unsaved.view = "the two ends do not agree on a closing fee; "+reason, true
}

// fees returns the market's fee and the range that we accept. Only the opener pays, so only
// it has an upper limit below its whole balance.
func (n *mutualClose) fees() (ln.Sat, lnwire.FeeRange) {
	c, weight := n.c, n.weight()
	rate := max(c.env.FeeRate, ln.MinFeeRate)
	most := c.commits.Folded().Theirs.Sat()
	if c.Opener {
		most = min(c.Balance().Sat(), (3 * rate).Fee(weight))
	}
	return min(rate.Fee(weight), most), lnwire.FeeRange{Min: min(max(n.leastFee(), (rate/5).Fee(weight)), most), Max: most}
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
	return n.c.Funding.spendHash(bolt3.NewHasher(tx), 0)
}

func (n *mutualClose) sign(tx *wire.MsgTx) curve.Signature {
	return n.c.sign(n.c.fundingKey(n.c.Funding), n.hash(tx))
}

func (n *mutualClose) offer(fee ln.Sat, limits *lnwire.FeeRange) {
	c := n.c
	n.phase, n.fee = feeOffered, fee
	c.send(&lnwire.ClosingSigned{On: c.on(), Fee: fee, Signature: n.sign(n.tx(fee, c.Local.DustLimit, false)), FeeRange: limits})
}

func (n *mutualClose) offered(fee ln.Sat) bool { return n.phase == feeOffered && n.fee == fee }

// signedByPeer returns the form of the closing transaction that the peer has signed, or nil.
func (n *mutualClose) signedByPeer(m *lnwire.ClosingSigned) *wire.MsgTx {
	c := n.c
	for _, tx := range []*wire.MsgTx{n.tx(m.Fee, c.Remote.DustLimit, false), n.tx(m.Fee, c.Local.DustLimit, false), n.tx(m.Fee, c.Remote.DustLimit, true)} {
		if c.verify(c.Funding.RemoteKey, n.hash(tx), m.Signature) {
			return tx
		}
	}
	return nil
}

func (n *mutualClose) receiveClosingSigned(m *lnwire.ClosingSigned) error {
	if n.phase == feeAgreed {
		return nil
	}
	if !n.ready() {
		return errors.New("closing_signed before the channel is empty")
	}
	c, tx := n.c, n.signedByPeer(m)
	if tx == nil {
		return errors.New("closing_signed has a bad signature")
	}
	_, limits := n.fees()
	wanted := limits.Min
	if !c.Opener && m.FeeRange != nil {
		// The opener's estimate may be the better one, and a close that is slow is no worse than none.
		limits.Min = min(wanted, max(m.FeeRange.Max, n.leastFee()))
	}
	switch nearest := min(max(m.Fee, limits.Min), limits.Max); {
	case nearest == m.Fee || n.offered(m.Fee):
		n.agree(tx, m, &limits)
		if m.Fee < wanted {
			n.alarm = fmt.Sprintf("the closing transaction pays %d sat, far below our estimate of the market; force-close if it is not mined", m.Fee)
		}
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
	c, sig := n.c, n.sign(tx)
	if !n.offered(m.Fee) {
		c.send(&lnwire.ClosingSigned{On: c.on(), Fee: m.Fee, Signature: sig, FeeRange: limits})
	}
	tx.TxIn[0].Witness = bolt3.FundingWitness(c.Funding.LocalKey, c.Funding.RemoteKey, sig, m.Signature)
	n.phase, n.alarm = feeAgreed, ""
	// The peer can sign another on each connection, so the wallet keeps only the last.
	if last := c.Closing.TxID; last != (chainhash.Hash{}) && last != tx.TxHash() {
		c.raise(&Lost{TxIDs: []chainhash.Hash{last}})
	}
	c.Closing.TxID = tx.TxHash()
	c.raise(&Publish{Tx: tx, Funding: c.Funding.OutPoint})
}
