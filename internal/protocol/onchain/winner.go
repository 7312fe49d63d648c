package onchain

import (
	"bytes"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/protocol/stray"
)

// A signature covers a transaction and not the branch of the script that it takes. So whoever has the preimage can give
// a timeout the witness of a claim, and a commitment's owner can give the other side's spend that of its own. This file
// decides who has an HTLC's money by what is signed.

// wentBack reports whether the spend of an HTLC in an unrevoked commitment has paid the side that offered it.
func (c *Monitor) wentBack(o *output, tx *wire.MsgTx, input int, spend *stray.Spend) bool {
	shown, _ := bolt3.ReadHTLCScript(spend.Script)
	switch own := c.ownsOutput(o); {
	case spend.Preimage != nil && own && shown.Delayed:
		return c.paysOurSweep(o, tx)
	case spend.Preimage != nil && own && shown.Offered:
		return c.paysOurSecondStage(o, tx, input)
	case spend.Preimage != nil && !own && shown.Bonded:
		return c.paysOurSweep(o, tx)
	}
	return c.seemsToGoBack(o, spend)
}

// seemsToGoBack is wentBack without the transaction. It errs only by taking a disguised timeout of ours for the peer's claim.
func (c *Monitor) seemsToGoBack(o *output, spend *stray.Spend) bool {
	shown, isHTLC := bolt3.ReadHTLCScript(spend.Script)
	if isHTLC && !c.ownsOutput(o) && shown.HasSecondStage() {
		return spend.Staged == shown.Offered
	}
	// Our claims have a lock time of zero, which the timeout branch refuses, and our timeouts need our signature.
	return spend.Preimage == nil
}

// ownsOutput reports whether an output is in a commitment of ours. Format 6 kept no Unread for one that the snapshot lacks.
func (c *Monitor) ownsOutput(o *output) bool {
	return c.ownCommitment() || c.state.unread() && c.unreadAt(o) == nil
}

// The peer signs its own claim alone in the cases below, and can have it pay any script. So the amount must be right too.

func (c *Monitor) paysOurSecondStage(o *output, tx *wire.MsgTx, input int) bool {
	fee := bolt3.MaxTimeoutFee(o.Amount.Msat())
	if c.state.Unread == nil && o.Terms != nil {
		fee = o.Terms.Fee
	}
	return input < len(tx.TxOut) && paysAtLeast(tx.TxOut[input], bolt3.ScriptOutput(c.state.Close.Keys.DelayedScript(c.snap.Us.Delay)), o.Amount-fee)
}

func (c *Monitor) paysOurSweep(o *output, tx *wire.MsgTx) bool {
	return len(tx.TxIn) == 1 && paysAtLeast(tx.TxOut[0], c.snap.Sweep, o.Amount-c.state.Bids[claimID{Output: o.OutPoint}].Fee)
}

func paysAtLeast(out *wire.TxOut, script []byte, amount ln.Sat) bool {
	return len(script) > 0 && bytes.Equal(out.PkScript, script) && ln.Sat(out.Value) >= amount
}
