package simchain

import "github.com/btcsuite/btcd/chainhash/v2"

// scriptIndex lists the transactions that pay a script or spend from it, by the script's SHA-256.
type scriptIndex struct {
	mined, waiting touching
	// tip and pool are the state of the chain that it describes.
	tip  *block
	pool [2]uint64
}

type touching map[chainhash.Hash][]*entry

func (t touching) add(c *Chain, e *entry) {
	note := func(script []byte) {
		hash := chainhash.HashH(script)
		if list := t[hash]; len(list) == 0 || list[len(list)-1] != e {
			t[hash] = append(list, e)
		}
	}
	for _, in := range e.MsgTx().TxIn {
		if parent := c.known[in.PreviousOutPoint.Hash]; parent != nil {
			note(parent.MsgTx().TxOut[in.PreviousOutPoint.Index].PkScript)
		}
	}
	for _, out := range e.MsgTx().TxOut {
		note(out.PkScript)
	}
}

// update needs the chain's lock.
func (x *scriptIndex) update(c *Chain) {
	pool := [2]uint64{c.pool.arrivals, uint64(len(c.pool.byID))}
	if x.tip == c.tip() && x.pool == pool {
		return
	}
	if x.tip == nil || !c.onBest(x.tip) {
		x.mined, x.tip = touching{}, c.best[0]
	}
	for _, b := range c.best[x.tip.Height+1:] {
		for _, e := range b.entries {
			x.mined.add(c, e)
		}
	}
	x.waiting, x.tip, x.pool = touching{}, c.tip(), pool
	for _, e := range c.pool.ordered() {
		x.waiting.add(c, e)
	}
}
