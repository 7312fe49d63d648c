package sim

import (
	"strings"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// swapIn pays a member's swap-in address.
func (w *world) swapIn() {
	n := pick(w, where(w.peers(), func(n *node) bool { return !n.standard })...)
	if n == nil {
		return
	}
	n.call(group.Control, &op.NewAddress{SwapIn: true}, func(answer any) {
		if address, ok := answer.(*op.Address); ok && w.storming {
			amount := ln.Sat(5000 + w.rand.IntN(300_000))
			_, err := w.chain.Fund(wire.NewTxOut(int64(amount), address.Script))
			w.must(err)
			n.deposited, n.swappedIn = n.deposited+amount, n.swappedIn+amount
		}
	})
}

// checkSwapIns holds what a node has spliced in unasked to its deposits for that, and each fee to 3%.
func (w *world) checkSwapIns() {
	for _, n := range where(w.peers(), func(n *node) bool { return n.sound() && n.swappedIn > 0 }) {
		left := n.swappedIn
		for _, s := range ask[op.Splices](n, group.Shard(0), &op.ListSplices{}).Splices {
			if !strings.HasPrefix(s.Key, "swap-in") || s.Status != op.SpliceLocked {
				continue
			}
			w.count("swap-ins locked")
			left -= s.Amount + s.Fee
			if left < 0 || 100*s.Fee > 3*(s.Amount+s.Fee) {
				w.fail("%v has swapped in %d sat at a fee of %d, which leaves %d of its deposits", n, s.Amount, s.Fee, left)
			}
		}
	}
}
