package sim

import (
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// forgetForwards has one phone's shard forget a preimage for that phone and an offer to it, after their senders have dropped
// those letters. relays.go judges these plain forwards as it does relays: the hub collects what it has paid, and every payment ends.
func (w *network) forgetForwards() {
	i := w.rand.IntN(2)
	near, far := w.phones[i], w.phones[1-i]
	index := w.hub.shardOfPeer(near)
	if index == w.hub.shardOfPeer(far) {
		return
	}
	w.sleep(20 * time.Second)
	settled, held := w.forward(near, far, holdThenSettle), w.forward(far, near, holdThenSettle)
	w.sleep(3 * time.Second)

	const unnoticed, span = 20 * time.Second, 40 * time.Second
	takeBack := w.cutOffShard(index, nil, unnoticed, span)
	w.forward(far, near, accept)
	w.sleep(unnoticed + time.Second)
	w.endHold(settled)
	w.sleep(span - unnoticed - time.Second)
	takeBack()
	w.count("forwards forgotten by one shard")
	w.sleep(15 * time.Second)
	w.endHold(held)
}

func (w *network) forward(from, to *node, intent intent) *outsidePayment {
	hint := w.endsOf(to)[0].stored.Channel.Hint
	return w.payTo(from, to, ln.Msat(15_000_000+w.rand.Int64N(15_000_000)), intent, [][]ln.Hop{{hint}})
}
