package channel

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/channel/commitments"
	"harborlane.example/spliced/internal/codec"
	"harborlane.example/spliced/internal/group"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/onchain"
)

// historyKey is where the HTLCs begin that left the peer's commitments by that number.
func historyKey(alias ln.ShortID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(aliasKey(historyPrefix, alias), number)
}

// pastHTLC is what punishing a revoked commitment needs to know of an HTLC that it may hold. The
// amount is in the commitment itself.
type pastHTLC struct {
	Hash   ln.Hash
	Expiry uint32
	Since  uint64
}

func (h *pastHTLC) Walk(w *codec.Walker) {
	w.Array(h.Hash[:])
	codec.Number(w, &h.Expiry)
	codec.Number(w, &h.Since)
}

// remember keeps an HTLC that has left the peer's commitments, for punishing those that held it.
func (c *Channel) remember(h *commitments.HTLC) {
	if c.Remote.Trims(h.Amount) {
		return
	}
	direction := byte(0)
	if h.Incoming {
		direction = 1
	}
	key := binary.BigEndian.AppendUint64(c.prefix(historyPrefix), c.commits.AckedNumber())
	c.env.past = pastHTLC{Hash: h.Hash, Expiry: h.Expiry, Since: h.Since()}
	c.env.Store.Put(binary.AppendUvarint(append(key, direction), h.ID), c.env.record.Flatten(&c.env.past))
}

// past lists the finished HTLCs that the peer's commitment with that number may have held.
func (r *resolver) past(number uint64) iter.Seq[onchain.PastHTLC] {
	c := r.c
	return func(yield func(onchain.PastHTLC) bool) {
		from := historyKey(c.Alias, number)
		c.env.Store.Scan(aliasKey(historyPrefix, c.Alias), from, func(key, value []byte) bool {
			h := codec.Stored[pastHTLC](value)
			return h.Since > number || yield(onchain.PastHTLC{Offered: key[len(from)] == 0, Hash: h.Hash, Expiry: h.Expiry})
		})
	}
}

// A Pruner deletes at most pruneBatch records in each pruneGap, so that payments do not wait for it.
const (
	pruneBatch = 512
	pruneGap   = 10 * time.Millisecond
	// allHistory is above every commitment number.
	allHistory = math.MaxUint64
)

// Pruner deletes a shard's penalty history that is no longer needed, a little at a time.
type Pruner struct {
	store  group.Store
	chores []*chore
	due    time.Time
}

// chore is the stored intention to delete a channel's history below a commitment number.
type chore struct {
	Alias ln.ShortID
	Below uint64
	// from spares the next batch a walk over what was just deleted.
	from []byte
}

// LoadPruner reads what a shard's Pruner has left to do.
func LoadPruner(store group.Store) *Pruner {
	return &Pruner{store: store, chores: group.All[chore](store, []byte{chorePrefix})}
}

func (p *Pruner) add(alias ln.ShortID, below uint64) {
	c := &chore{Alias: alias, Below: below}
	p.chores = append(slices.DeleteFunc(p.chores, func(old *chore) bool { return old.Alias == alias }), c)
	p.store.Put(aliasKey(chorePrefix, alias), codec.Marshal(c))
}

// Tick deletes a batch if one is due, and returns when it must be called again, or the zero time.
func (p *Pruner) Tick(now time.Time) (wake time.Time) {
	if len(p.chores) > 0 && !now.Before(p.due) {
		p.due = now.Add(pruneGap)
		p.prune(p.chores[0])
	}
	if len(p.chores) == 0 {
		return wake
	}
	return p.due
}

func (p *Pruner) prune(c *chore) {
	var keys [][]byte
	end := historyKey(c.Alias, c.Below)
	p.store.Scan(aliasKey(historyPrefix, c.Alias), c.from, func(key, _ []byte) bool {
		if bytes.Compare(key, end) >= 0 {
			return false
		}
		keys = append(keys, bytes.Clone(key))
		return len(keys) < pruneBatch
	})
	for _, key := range keys {
		p.store.Delete(key)
		c.from = key
	}
	if len(keys) < pruneBatch {
		p.store.Delete(aliasKey(chorePrefix, c.Alias))
		p.chores = slices.Delete(p.chores, 0, 1)
	}
}
