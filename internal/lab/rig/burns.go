package rig

import (
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/protocol/channel"
)

// maxBurn is the most that a penalty may fall short of the victim's balance.
const maxBurn ln.Sat = 100_000

// holding names the commitments that one node has held on one funding.
type holding struct {
	owner   ln.NodeID
	funding wire.OutPoint
}

// checkBurns holds a node to the rule that it takes no payment which a revoked commitment of the payer's would burn.
func (n *Node) checkBurns(c *channel.Channel) {
	if !c.Online() || !c.Stored() {
		return
	}
	v, w := c.View(), n.world
	if bolt3.Cost(v.CommitFeeRate, v.HTLCs) > maxBurn {
		for _, k := range c.Commitments().Commitments {
			left := ln.Sat(0)
			for _, out := range k.Tx.TxOut {
				left += ln.Sat(out.Value)
			}
			if least, ok := w.leastLeft[holding{n.ID, k.Funding}]; !ok || left < least {
				w.leastLeft[holding{n.ID, k.Funding}] = left
			}
		}
	}
	if left, ok := w.leastLeft[holding{c.Peer, v.Funding}]; ok {
		ours := holding{n.ID, v.Funding}
		had, seen := w.owned[ours]
		if c.Opener { // it may raise the fee after it has taken the payment, within the limit on fees
			left += max(0, v.Capacity*15/100-maxBurn)
		}
		if w.owned[ours] = c.Balance(); seen && c.Balance() > had && c.Balance().Sat() > left+maxBurn {
			w.T.Errorf("%s has been paid up to %d sat, and its peer holds a commitment that leaves %d", n.Name, c.Balance().Sat(), left)
		}
	}
}
