package breach

import (
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A forward can be paid after its payer's shard has stopped. Its preimage then waits in a letter of the payee's shard, or is on the
// chain. Each names the incoming HTLC. The hash alone would not do, since the hub may not have passed another HTLC of that hash on.

// passOnPreimages gives the closes that have asked for preimages those which this machine has.
func (w *Watcher) passOnPreimages() {
	var watches []*watch
	asking := map[ln.ShortID]*closing{}
	for _, s := range w.shards {
		if s.watch == nil {
			continue
		}
		watches = append(watches, s.watch)
		for alias, c := range s.watch.closes {
			if c.asks {
				asking[alias], c.asks = c, false
			}
		}
	}
	if len(asking) == 0 {
		return
	}
	offer := func(incoming htlc.PaymentID, preimage *ln.Preimage) {
		if c := asking[incoming.Channel]; c != nil && preimage != nil && slices.Contains(c.LackedPreimages(), incoming.HTLC) && c.Fulfil(incoming.HTLC, *preimage) {
			c.due = true
			w.Wake()
		}
	}
	for _, watch := range watches {
		for _, c := range watch.closes {
			_ = contain(func() { c.EachPaidForward(offer) }) // Its own watch reports a channel that panics.
		}
	}
	for _, shard := range w.Replicas.Shards() {
		w.Replicas.Read(shard, func(rows Rows, _ uint64) {
			if err := contain(func() { eachMailedPreimage(rows, offer) }); err != nil {
				w.Log.Error("a shard's letters cannot be searched for preimages", "group", shard, "error", err)
			}
		})
	}
}

func eachMailedPreimage(rows group.Reader, offer func(incoming htlc.PaymentID, preimage *ln.Preimage)) {
	mail.EachStored(rows, func(letter any) {
		switch l := letter.(type) {
		case *switchkit.Resolution:
			offer(htlc.PaymentID{Channel: l.HTLC.Channel, HTLC: l.HTLC.ID}, l.Outcome.Preimage)
		case *switchkit.PartResult:
			offer(htlc.Upstream(l.Origin), l.Outcome.Preimage)
		}
	})
}
