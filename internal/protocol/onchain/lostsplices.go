package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// The funding that a lost splice made is known only once it is spent, by our key in the witness. Our funding
// keys are numbered, and a splice uses a few numbers. These say how far past the snapshot's to search.
const (
	nearKeys = 256
	farKeys  = 4096
)

// lostSpend is a transaction that spent a funding which the snapshot lacks.
type lostSpend struct {
	TxID chainhash.Hash `cbor:"1,keyasint"`
	At   int32          `cbor:"2,keyasint"`
	// Closes says that it is no splice.
	Closes bool `cbor:"3,keyasint"`
}

// lostEnd returns the close that followed the lost splices, or nil.
func (s *state) lostEnd() *lostSpend {
	if n := len(s.Trail); n > 0 && s.Trail[n-1].Closes {
		return &s.Trail[n-1]
	}
	return nil
}

// LostSplices lists the splices that the snapshot lacks, as far as they have been followed.
func (c *Monitor) LostSplices() (ids []chainhash.Hash) {
	if !c.lostSplice() {
		return nil
	}
	for _, l := range c.state.Trail {
		if !l.Closes {
			ids = append(ids, l.TxID)
		}
	}
	return append(ids, c.state.Close.TxID)
}

// ClosedFunding returns the txid of the funding that the channel's last transaction spends, if that is final at a height.
func (c *Monitor) ClosedFunding(height int32) (id chainhash.Hash) {
	s := &c.state
	switch end, n := s.lostEnd(), len(s.Trail); {
	case c.snap.Found != nil && chain.Depth(s.Close.Height, height) >= chain.FinalDepth && s.Close.TxID == c.snap.Found.TxID:
		return c.snap.Found.Funding.Hash
	case s.Close.Kind != Lost && len(c.snap.Fundings) > 0 && chain.Depth(s.Close.Height, height) >= chain.FinalDepth:
		return c.snap.Fundings[s.Close.Funding].OutPoint.Hash
	case end == nil || chain.Depth(end.At, height) < chain.FinalDepth:
		return id
	case n > 1:
		return s.Trail[n-2].TxID
	}
	return s.Close.TxID
}

// followTrail looks in a block for the next spend of the channel's funding.
func (c *Monitor) followTrail(b *chain.Block) {
	s := &c.state
	for _, tx := range b.Txs {
		last := s.Close.TxID
		if n := len(s.Trail); n > 0 {
			last = s.Trail[n-1].TxID
		}
		if s.lostEnd() != nil || !slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool {
			return in.PreviousOutPoint.Hash == last && c.spendsLostFunding(in, nearKeys*(1+len(s.Trail)))
		}) {
			continue
		}
		_, isCommitment := bolt3.ObscuredNumber(tx.MsgTx)
		s.Trail = append(s.Trail, lostSpend{TxID: tx.ID, At: b.Height, Closes: isCommitment || isMutual(tx.MsgTx)})
		if isCommitment {
			c.watchLostCommitment(tx, b.Height)
		}
	}
}

// watchLostCommitment watches what may be HTLCs in the commitment that ends the trail. Our balance is watched already.
func (c *Monitor) watchLostCommitment(tx *chain.Tx, height int32) {
	r := &reading{Monitor: c, tx: tx, taken: make([]bool, len(tx.TxOut))}
	toPeer := paying(tx.MsgTx, bolt3.RemoteScript(c.snap.Them.Payment))
	ours := toPeer >= 0
	if ours {
		r.taken[toPeer] = true
	}
	for _, o := range c.state.Outputs {
		if o.OutPoint.Hash == tx.ID {
			r.taken[o.OutPoint.Index], ours = true, ours || o.Role == roleOurDelayed
		}
	}
	for _, i := range r.rest() {
		c.watch(tx, i, height, roleOther)
	}
	if s := c.snap; ours {
		number, _ := bolt3.Number(tx.MsgTx, &s.Us, &s.Them, s.WeOpened)
		c.deriveOurs(tx.MsgTx, number)
	}
	c.keepUnread(tx, height, ours)
}

// spendsLostFunding reports whether an input spends a funding output with one of the channel's next keys.
func (c *Monitor) spendsLostFunding(in *wire.TxIn, reach int) bool {
	return c.fundingKeys.include(c.cfg, c.snap.Salt, c.snap.Fundings[len(c.snap.Fundings)-1].OurKey, reach, stray.Signers(in))
}
