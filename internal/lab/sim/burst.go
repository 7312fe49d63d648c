package sim

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// openBurst has the hub open several channels within moments, each by its own request, so that they share
// transactions and spend each other's change. Some are then bumped.
func (w *world) openBurst() {
	for range 2 + w.rand.IntN(4) {
		w.after(w.upTo(pick(w, 20*ms, 600*ms)), func() {
			if w.storming {
				w.hub.call(group.Control, &op.Open{Key: w.newKey(), FeeLimit: ln.MaxMoney, Channels: []op.NewChannel{w.newChannel(pick(w, w.peers()...))}}, w.bumpOpened)
			}
		})
	}
}

func (w *world) bumpOpened(answer any) {
	opened, ok := answer.(*op.Opened)
	if !ok {
		return
	}
	w.count("channels opened in bursts")
	if w.storming && w.oneIn(4) {
		w.hub.call(group.Control, &op.BumpTx{TxID: opened.TxID, FeeRate: w.chain.FeeRate() + 300}, nil)
	}
}
