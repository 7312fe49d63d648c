package sim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/txscript/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	lnchannel "harborlane.example/spliced/internal/protocol/channel"
)

// checkSaved finds a change that a channel has made and not stored.
func (l *life) checkSaved(c *lnchannel.Channel) {
	l.checkImpostor(c)
	if err := c.CompareWithStore(); err != nil {
		l.fail("%v: %v", l, err)
	}
}

// checkSkipped finds a block that a channel was not given, and needed.
func (l *life) checkSkipped(c *lnchannel.Channel, b *chain.Block) {
	if err := lnchannel.CheckSkipped(c, b); err != nil {
		l.fail("%v: %v", l, err)
	}
}

// checkStored judges a channel as a node's disks now hold it. stored is nil if they no longer do.
func (n *node) checkStored(alias ln.ShortID, stored *op.Commitments) {
	if stored != nil && n.isImpostor(stored.Channel.Peer) {
		return
	}
	var e *end
	for _, c := range n.channels {
		if own := c.endOf(n); own != nil && (own.alias == alias || stored != nil && stored.Channel.ID == c.id) {
			e = own
		}
	}
	if e == nil {
		return
	}
	before := e.stored
	e.alias, e.stored = alias, stored
	if stored != nil {
		e.latest = max(e.latest, stored.Channel.LocalNumber)
		e.describeStored(before)
		e.noteFundings(before)
		e.checkStatus()
		for i := range stored.Commitments {
			e.checkCommitment(&stored.Commitments[i])
		}
	}
	e.checkOwed()
}

// noteFundings learns of candidates, and checks that a splice counts only once it is locked.
func (e *end) noteFundings(before *op.Commitments) {
	v := &e.stored.Channel
	current := e.fundings[v.Funding.Hash]
	if current == nil {
		e.fail("%v rests on %v, which was never a candidate", e, v.Funding)
		return
	}
	if before != nil && before.Channel.Funding != v.Funding && e.node.sound() && v.Status != op.ChannelClosed && v.Status != op.ChannelForceClosing {
		e.count("locks")
		if depth := e.depth(v.Funding.Hash); depth < chain.FinalDepth || !e.heard[v.Funding.Hash] {
			e.fail("%v counts splice %v at depth %d, and has heard the peer's lock: %t", e, v.Funding.Hash, depth, e.heard[v.Funding.Hash])
		}
	}
	pending := v.Pending == 0
	for _, k := range v.Candidates {
		f := &funding{at: k.Funding, parent: current, balances: current.balances, coins: e.added}
		f.balances[e.side] += k.LocalDelta.Msat()
		f.balances[1-e.side] += k.RemoteDelta.Msat()
		known := e.fundings[k.Funding.Hash]
		switch {
		case known == nil:
			known, e.fundings[k.Funding.Hash], e.byFunding[k.Funding] = f, f, e.channel
		case known.balances == f.balances && known.at == f.at:
		case e.sound():
			e.fail("the ends of %v disagree on candidate %v", e.channel, k.Funding)
		case e.node.sound():
			known.at, known.balances = f.at, f.balances
		}
		if k.Signed {
			e.owe(known)
		}
		if k.Dead && !known.dead {
			known.dead = true
			e.checkDeath(known)
			e.count("dead candidates")
		}
		pending = pending || v.Pending == k.LocalDelta
	}
	if len(v.Candidates) >= 3 && len(v.Candidates) > len(before.Channel.Candidates) {
		e.count("third or later candidates")
	}
	if capacity := (current.balances[0] + current.balances[1]).Sat(); e.node.sound() && (v.Capacity != capacity || !pending) {
		e.fail("%v shows a capacity of %d sat with %d pending, on a funding of %d", e, v.Capacity, v.Pending, capacity)
	}
}

func (e *end) checkStatus() {
	e.noteUnpaid()
	switch status := e.status(); {
	case !e.sound() || e.forcing:
	case status == op.ChannelOpen && e.depth(e.first.at.Hash) < chain.FinalDepth && !e.onTrust():
		e.fail("%v is open before its funding is final", e)
	case status == op.ChannelForceClosing:
		e.checkNeed()
	case status != op.ChannelOpen && status != op.ChannelOpening && !e.closing:
		e.fail("%v is %s, and nobody asked for that: %s", e, status, e.stored.Channel.CloseReason)
	}
}

// checkCommitment holds a stored commitment against the transcript, the real funding and its signatures.
func (e *end) checkCommitment(c *op.Commitment) {
	id, number, f := c.Tx.TxHash(), e.stored.Channel.LocalNumber, e.fundings[c.Funding.Hash]
	if _, checked := e.numbers[id]; checked || f == nil {
		return
	}
	e.numbers[id], e.old, e.held[f] = number, append(e.old, c.Tx), true
	if !e.node.sound() {
		return
	}
	e.count("commitments checked")
	if err := e.verify(c, f); err != nil {
		e.fail("%v stored commitment %d on %v, but %v", e, number, c.Funding, err)
	}
	content, signed := e.contents[number]
	if !signed {
		if e.sound() {
			e.fail("%v stored commitment %d, which its peer never sent", e, number)
		}
		return
	}
	money := content.sheet(f.balances, e.proposal.FeeRate)
	e.checkBonded(f, money)
	want, own := e.outputs(money, e.side)
	var got []ln.Sat
	for _, out := range c.Tx.TxOut {
		got = append(got, ln.Sat(out.Value))
	}
	slices.Sort(got)
	if !e.other().node.amnesiac && (!slices.Equal(got, want) || c.ToLocal != own) {
		e.fail("%v stored commitment %d on %v with outputs %v and %d its own, not %v and %d", e, number, c.Funding, got, c.ToLocal, want, own)
	}
}

// verify does what the script engine would for a 2-of-2, at a tenth of the cost.
func (e *end) verify(c *op.Commitment, f *funding) error {
	in, spent := c.Tx.TxIn[0], c.FundingOutput
	if len(c.Tx.TxIn) != 1 || in.PreviousOutPoint != f.at || len(in.Witness) != 4 || len(in.Witness[3]) != 71 {
		return errors.New("it is no spend of that funding")
	}
	script := in.Witness[3]
	if hash := sha256.Sum256(script); !bytes.Equal(hash[:], spent.PkScript[2:]) || ln.Sat(spent.Value).Msat() != f.balances[0]+f.balances[1] {
		return errors.New("it is for another script or amount")
	}
	hashes := txscript.NewTxSigHashes(c.Tx, txscript.NewCannedPrevOutputFetcher(spent.PkScript, spent.Value))
	hash, err := txscript.CalcWitnessSigHash(script, hashes, txscript.SigHashAll, c.Tx, 0, spent.Value)
	if err != nil {
		return err
	}
	for i, key := range [][]byte{script[2:35], script[36:69]} {
		der := in.Witness[1+i]
		if sig, err := curve.ParseDER(der[:len(der)-1]); err != nil || !curve.Verify(curve.Point(key), [32]byte(hash), sig) {
			return fmt.Errorf("signature %d is not valid", i)
		}
	}
	return nil
}

func (e *end) owe(f *funding) {
	if !slices.Contains(e.owed, f) {
		e.owed = append(e.owed, f)
	}
}

// checkOwed is the first promise, and the fourth's "never forgotten": the disks hold a commitment on
// every funding that this end has signed for, until the chain has finally ruled that funding out.
func (e *end) checkOwed() {
	if !e.node.sound() {
		return
	}
	e.owed = slices.DeleteFunc(e.owed, func(f *funding) bool {
		if c := e.commitmentOn(f); c != nil {
			if tx := e.txs[f.at.Hash]; tx != nil && !hasOutput(tx, f.at.Index, c.FundingOutput) {
				e.fail("%v holds a commitment on %v, but the transaction has another output there", e, f.at)
			}
			return false
		}
		if !e.over(f) && !e.mayForget(f) {
			e.fail("%v holds no commitment on %v, which can still be the channel's funding", e, f.at)
		}
		return true
	})
}

// mayForget is BOLT 2's leave for the side that did not open: the funding has stayed unmined for 2,016 blocks.
func (e *end) mayForget(f *funding) bool {
	return e.side == 1 && f == e.first && e.depth(f.at.Hash) == 0 && e.chain.Tip().Height > e.since+2016
}

func hasOutput(tx *wire.MsgTx, index uint32, want wire.TxOut) bool {
	return int(index) < len(tx.TxOut) && tx.TxOut[index].Value == want.Value && bytes.Equal(tx.TxOut[index].PkScript, want.PkScript)
}

func (e *end) commitmentOn(f *funding) *op.Commitment {
	if e.stored != nil {
		for i, c := range e.stored.Commitments {
			if c.Funding == f.at {
				return &e.stored.Commitments[i]
			}
		}
	}
	return nil
}
