package onchain

import (
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/crypto/curve"
)

// forgotten is a commitment of ours on a funding that the snapshot lacks. Only one is real, but the
// peer knows our points and can pay a lookalike, so none takes the place of another.
type forgotten struct {
	At    int32       `cbor:"1,keyasint"`
	Point curve.Point `cbor:"2,keyasint"`
	// Script is the witness script of Outputs: our balance, and what its HTLC transactions made.
	Script  []byte          `cbor:"3,keyasint"`
	Outputs []wire.OutPoint `cbor:"4,keyasint"`
}

// lostSplice reports whether the channel lives on, on a funding that we do not know.
func (c *Monitor) lostSplice() bool { return c.state.Close.Kind == Lost && len(c.snap.Fundings) > 0 }

// findTheirs looks in a block for the peer's commitment on such a funding. Other channels may have
// our payment key, and those with one peer that go by keys.ByPeer also have the hint that both keys make.
func (c *Monitor) findTheirs(b *chain.Block) {
	for _, at := range b.Paying(bolt3.ScriptOutput(c.toRemote)) {
		tx := b.Tx(at.Hash)
		number, ok := bolt3.ObscuredNumber(tx.MsgTx)
		if !ok || number.Hint() != bolt3.First(&c.snap.Us, &c.snap.Them, c.snap.WeOpened).Hint() {
			continue
		}
		if c.snap.PaymentKey != keys.ByPeer || c.spendsLostFunding(tx.TxIn[0], farKeys) {
			c.watch(tx, int(at.Index), b.Height, roleToRemote)
		}
	}
}

// findForgotten looks in a block for what we published before our disk went back to before a splice.
// A splice changes no basepoint, so the number in a commitment is enough to derive its to_local.
func (c *Monitor) findForgotten(b *chain.Block) {
	s, found := c.snap, &c.state.Forgotten
	for _, tx := range b.Txs {
		number, isCommitment := bolt3.Number(tx.MsgTx, &s.Us, &s.Them, s.WeOpened)
		if !isCommitment {
			continue
		}
		for _, scheme := range bolt3.Schemes {
			point := c.ourPoint(scheme, number)
			keys := c.ourKeys(point)
			script := keys.DelayedScript(s.Us.Delay)
			// A commitment with no balance of ours may still have HTLCs.
			ours := paying(tx.MsgTx, script) >= 0 || paying(tx.MsgTx, bolt3.RemoteScript(s.Them.Payment)) >= 0
			if ours && !slices.ContainsFunc(*found, func(f forgotten) bool { return f.Point == point }) {
				*found = append(*found, forgotten{At: b.Height, Point: point, Script: script})
			}
		}
	}
	for i := range *found {
		f := &(*found)[i]
		for _, at := range b.Paying(bolt3.ScriptOutput(f.Script)) {
			c.watch(b.Tx(at.Hash), int(at.Index), b.Height, roleOurDelayed)
			if !slices.Contains(f.Outputs, at) {
				f.Outputs = append(f.Outputs, at)
			}
		}
	}
}

// delayed returns the per-commitment point and the witness script of an output with roleOurDelayed.
func (c *Monitor) delayed(o *output) (curve.Point, []byte) {
	for _, f := range c.state.Forgotten {
		if slices.Contains(f.Outputs, o.OutPoint) {
			return f.Point, f.Script
		}
	}
	return c.state.Close.Point, c.state.Close.Keys.DelayedScript(c.snap.Us.Delay)
}
