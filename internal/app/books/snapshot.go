package books

import "harborlane.example/spliced/internal/contract/op"

// snapshot reads the balances of all shards, each at its own moment, with the money that was between them.
func (x *export) snapshot() {
	askShards[op.Done](x, &op.LogTransit{})
	x.shards = askShards[op.ShardBooks](x, &op.GetBooks{})
	request := new(op.GetTransit)
	for from, sender := range x.shards {
		x.summary.Channels += sender.Others + sender.Unbooked
		x.clearings.Add(sender.Clearings...)
		for to, sent := range sender.Sent {
			if to >= len(x.shards) || from >= len(x.shards[to].Received) {
				continue // A shard without slots is sent no money.
			}
			if received := x.shards[to].Received[from]; received != sent {
				request.Gaps = append(request.Gaps, op.Gap{From: from, To: to, Sent: sent, Received: received})
			}
		}
	}
	for _, transit := range askShards[op.Transit](x, request) {
		x.summary.Channels += transit.Amount
		x.clearings.Add(transit.Clearings...)
		if transit.Unknown {
			x.err = ErrApart
		}
	}
}
