package breach

import (
	"maps"
	"slices"
	"sync"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/htlc"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// A forward can be paid after its payer's shard has stopped. Its preimage then waits in a letter of the payee's shard, or is on the
// chain. Each names the incoming HTLC. The hash alone would not do, since the hub may not have passed another HTLC of that hash on.

// inbox has what other machines' shards have answered since the last Step.
type inbox struct {
	mu    sync.Mutex
	found []op.FoundPreimage
}

func (b *inbox) take() (found []op.FoundPreimage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	found, b.found = b.found, nil
	return found
}

// passOnPreimages gives the closes that lack preimages those which this machine has or has been sent.
func (w *Watcher) passOnPreimages() {
	closes := map[ln.ShortID]*closing{}
	for _, s := range w.shards {
		if s.watch != nil {
			maps.Copy(closes, s.watch.closes)
		}
	}
	offer := func(incoming htlc.PaymentID, preimage *ln.Preimage) {
		c := closes[incoming.Channel]
		if c == nil || preimage == nil {
			return
		}
		_ = contain(func() { // Its own watch reports a channel that panics.
			if slices.Contains(c.LackedPreimages(), incoming.HTLC) && c.Fulfil(incoming.HTLC, *preimage) {
				c.due = true
				w.Wake()
			}
		})
	}
	for _, f := range w.inbox.take() {
		offer(htlc.PaymentID{Channel: f.Channel, HTLC: f.HTLC}, &f.Preimage)
	}
	request := &op.FindPreimages{}
	for alias, c := range closes {
		if c.asks {
			request.Channels, c.asks = append(request.Channels, alias), false
		}
	}
	if len(request.Channels) == 0 {
		return
	}
	slices.Sort(request.Channels)
	for _, c := range closes {
		_ = contain(func() { c.EachPaidForward(offer) })
	}
	for _, shard := range w.Replicas.Shards() {
		held := false
		w.Replicas.Read(shard, func(rows Rows, _ uint64) {
			held = true
			if err := contain(func() { eachMailedPreimage(rows, offer) }); err != nil {
				w.Log.Error("a shard's letters cannot be searched for preimages", "group", shard, "error", err)
			}
		})
		if !held && w.Ask != nil && w.Replicas.HasLeader(shard) && format.Has(format.FoundPreimages) {
			w.Ask(shard, request, w.hear)
		}
	}
}

func (w *Watcher) hear(answer *op.Preimages) {
	w.inbox.mu.Lock()
	w.inbox.found = append(w.inbox.found, answer.Found...)
	w.inbox.mu.Unlock()
	w.Wake()
}

// FindPreimages answers from a shard's rows. The request's channels are in order.
func FindPreimages(rows group.Reader, r *op.FindPreimages) *op.Preimages {
	answer := &op.Preimages{}
	add := func(incoming htlc.PaymentID, preimage *ln.Preimage) {
		if _, asked := slices.BinarySearch(r.Channels, incoming.Channel); asked && preimage != nil {
			answer.Found = append(answer.Found, op.FoundPreimage{Channel: incoming.Channel, HTLC: incoming.HTLC, Preimage: *preimage})
		}
	}
	eachMailedPreimage(rows, add)
	return answer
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
