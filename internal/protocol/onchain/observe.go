package onchain

import (
	"bytes"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/protocol/stray"
)

// Connect takes in the next block from a chain.Source, first undoing any that it displaces.
func (c *Monitor) Connect(b *chain.Block) {
	s := &c.state
	s.undo(b.Height)
	c.offerAgain()
	clear(c.takes)
	c.gathers = false
	clear(c.parked)
	clear(c.neighbours)
	c.watching, c.pooled = false, false
	for i, f := range c.snap.Fundings {
		if b.Tx(f.OutPoint.Hash) != nil {
			s.ConfirmedAt[i] = b.Height
		}
		if tx := b.Spender(f.OutPoint); tx != nil && !c.isFunding(tx.ID) && !c.onlyNamed() {
			c.recognise(i, tx, b.Height)
		}
	}
	if c.snap.Found != nil {
		c.followFound(b)
	} else if c.lostSplice() {
		c.findTheirs(b)
		c.findForgotten(b)
		c.followTrail(b)
	}
	for i := 0; i < len(s.Outputs); i++ { // the list grows as HTLC transactions are found
		if tx := b.Spender(s.Outputs[i].OutPoint); tx != nil {
			c.spent(&s.Outputs[i], tx, b.Height)
		}
	}
	c.followChild(b)
	for i := range s.Coins {
		if b.Spender(s.Coins[i].Coin.OutPoint) != nil {
			s.Coins[i].SpentAt = b.Height
			if p := s.Coins[i].Lease; p.whole().Use == forTimeouts { // any that the batch left out replace nothing
				delete(s.Bids, c.batchID(p))
			}
		}
	}
}

func (c *Monitor) onlyNamed() bool { return c.cfg.OnlyNamed != nil && c.cfg.OnlyNamed() }

func (c *Monitor) isFunding(id chainhash.Hash) bool {
	return slices.ContainsFunc(c.snap.Fundings, func(f Funding) bool { return f.OutPoint.Hash == id })
}

// watch adds an output to the state. The result is valid until the next call.
func (c *Monitor) watch(tx *chain.Tx, index int, height int32, r role) *output {
	c.state.Outputs = append(c.state.Outputs, output{
		OutPoint: wire.OutPoint{Hash: tx.ID, Index: uint32(index)},
		Amount:   ln.Sat(tx.TxOut[index].Value),
		Role:     r,
		At:       height,
		HTLC:     noHTLC,
	})
	return &c.state.Outputs[len(c.state.Outputs)-1]
}

// ClosedBy returns the transaction that spent the funding, or zero.
func (c *Monitor) ClosedBy() chainhash.Hash { return c.state.Close.TxID }

// Claimed lists the transactions that have outputs to resolve: the commitment, and any second stages.
func (c *Monitor) Claimed() (ids []chainhash.Hash) {
	for i := range c.state.Outputs {
		if id := c.state.Outputs[i].OutPoint.Hash; !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Outputs lists those that are watched.
func (c *Monitor) Outputs() (all []wire.OutPoint) {
	for i := range c.state.Outputs {
		all = append(all, c.state.Outputs[i].OutPoint)
	}
	return all
}

// spent records the spend of a watched output, and learns what it can from it.
func (c *Monitor) spent(o *output, tx *chain.Tx, height int32) {
	o.SpentAt, o.Swept = height, 0
	// The first input of a shared penalty stands for all.
	sharedPenalty := c.cheatRefunds(o) && tx.TxIn[0].PreviousOutPoint == o.OutPoint && bolt3.IsPenalty(tx.TxIn[0].Witness)
	if (len(tx.TxIn) == 1 || sharedPenalty) && c.sweepsTo(tx.TxOut[0].PkScript) {
		o.Swept = ln.Sat(tx.TxOut[0].Value)
	}
	if o.Role != roleHTLC && o.Role != roleOther {
		return
	}
	input := slices.IndexFunc(tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == o.OutPoint })
	witness, spend := tx.TxIn[input].Witness, stray.ReadSpend(tx.MsgTx, input)
	shown, isHTLC := bolt3.ReadHTLCScript(bolt3.WitnessScript(witness))
	if isHTLC {
		c.tryFixedKeys(func(k *bolt3.Keys) bool { return c.keyedAsOurs() && k.Scheme == shown.Scheme })
	}
	o.TimedOut = spend.Preimage == nil
	if c.state.Close.Kind != Revoked { // whose second stages we punish, whatever they show
		o.TimedOut = c.wentBack(o, tx.MsgTx, input, &spend)
	}
	switch {
	case !o.TimedOut:
		c.readSpend(o, witness, c.accept)
	case c.timesOut(o):
		c.state.TimingOut.add(o.HTLC) // our disk may be from before we sent it
		if spend.Preimage != nil {
			c.acceptUnmined(o.HTLC, *spend.Preimage) // in case of a reorg
		}
	}
	c.forgetBid(o, tx)
	if isHTLC {
		c.nameUnread(o, shown.ShortHash)
	}
	c.readYounger(o, spend)

	// However many HTLC transactions were merged, SIGHASH_SINGLE keeps each output beside its input.
	var next role
	var delay uint16
	switch closed := &c.state.Close; {
	case c.snap.Found != nil: // followFound has them
		return
	case closed.Kind == Ours || closed.Kind == Unknown && !closed.Named:
		next, delay = roleOurDelayed, c.snap.Us.Delay
	case closed.Kind == Revoked:
		next, delay = roleTheirDelayed, c.snap.Them.Delay
	default:
		return
	}
	if input < len(tx.TxOut) && bytes.Equal(tx.TxOut[input].PkScript, bolt3.ScriptOutput(c.state.Close.Keys.DelayedScript(delay))) {
		left := slices.Contains(c.state.Left, o.OutPoint)
		if second := c.watch(tx, input, height, next); left {
			c.state.leave(second)
		}
	}
}
