package channel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/crypto/hashes"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// historyKey is where the HTLCs begin that left the peer's commitments by that number.
func historyKey(alias ln.ShortID, number uint64) []byte {
	return numberKey(keyspace.PenaltyHistory, alias, number)
}

func numberKey(prefix string, alias ln.ShortID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(aliasKey(prefix, alias), number)
}

// The byte after a key's number says who offered the row's HTLCs, and in which format it is. Format 4 had a
// row for each, and went on with its id.
const (
	oldOfferedRow = iota
	oldReceivedRow
	offeredRow
	receivedRow
)

// pastRow is what punishing a revoked commitment needs to know of HTLCs that left it together: the parts of
// their scripts that differ. The amounts are in the commitment itself.
type pastRow struct {
	offered bool // the key says
	// age is how many commitments before the row's the first could hold one of them.
	age   uint64
	htlcs []onchain.PastHTLC
}

func (r *pastRow) Walk(w *codec.Walker) {
	codec.Number(w, &r.age)
	var expiry uint32
	for i := 0; w.More(i < len(r.htlcs)); i++ {
		if w.Reading() {
			r.htlcs = append(r.htlcs, onchain.PastHTLC{Offered: r.offered})
		}
		h := &r.htlcs[i]
		w.Array(h.ShortHash[:])
		if r.offered {
			change := h.Expiry ^ expiry // one byte, for expiries that are close
			codec.Number(w, &change)
			expiry ^= change
			h.Expiry = expiry
		}
	}
}

// remember keeps the HTLCs that have left the peer's commitments, for punishing those that held them. Each
// direction has one list at most for a number: ours go with the peer's revocation, and its own with the next signature.
func (c *Channel) remember(list []*commitments.HTLC) {
	row, number := &c.env.past, c.commits.AckedNumber()
	for _, kind := range [...]byte{offeredRow, receivedRow} {
		*row = pastRow{offered: kind == offeredRow, htlcs: row.htlcs[:0]}
		for _, h := range list {
			if h.Incoming != row.offered && !c.Remote.Trims(h.Amount) {
				row.htlcs = append(row.htlcs, onchain.PastHTLC{ShortHash: *h.ShortHash(), Expiry: h.Expiry})
				row.age = max(row.age, number-h.Since())
			}
		}
		if len(row.htlcs) > 0 {
			key := binary.BigEndian.AppendUint64(c.prefix(keyspace.PenaltyHistory), number)
			c.env.Store.Create(append(key, kind), c.env.record.Flatten(row))
		}
	}
}

// HTLCsOnFunding counts the HTLCs since the last lock, whose history only another splice or a close can free. It is
// an upper bound, since dust has no history.
func HTLCsOnFunding(c *Channel) uint64 {
	return max(c.commits.Offered(), c.EarlierHTLCs) - c.EarlierHTLCs
}

// readPast returns a row's HTLCs, and the first commitment that could hold one. name is its key after the alias.
func readPast(name, value []byte) (list []onchain.PastHTLC, since uint64) {
	if kind := name[8]; kind == oldOfferedRow || kind == oldReceivedRow {
		r := codec.Stored[migrate.PastHTLC4](value)
		return []onchain.PastHTLC{{Offered: kind == oldOfferedRow, ShortHash: hashes.RIPEMD160(r.Hash), Expiry: r.Expiry}}, r.Since
	}
	r := pastRow{offered: name[8] == offeredRow}
	codec.StoredIn(value, &r)
	return r.htlcs, binary.BigEndian.Uint64(name) - r.age
}

// A penalty reads pastSlice bytes of history in each pastGap. A row counts for rowCost more than its own.
const (
	pastSlice = 512 << 10
	rowCost   = 64
	pastGap   = 10 * time.Millisecond
)

// past is the Monitor's Past: the finished HTLCs that the peer's commitment with that number may have held.
func (r *resolver) past(number uint64, from []byte, visit func(onchain.PastHTLC) bool) (next []byte) {
	c := r.c
	prefix, left := aliasKey(keyspace.PenaltyHistory, c.Alias), pastSlice
	if from == nil {
		from = historyKey(c.Alias, number)
	}
	c.env.Store.Scan(prefix, from, func(key, value []byte) bool {
		if left <= 0 {
			next = bytes.Clone(key)
			return false
		}
		left -= rowCost + len(value)
		list, since := readPast(key[len(prefix):], value)
		return since > number || !slices.ContainsFunc(list, func(h onchain.PastHTLC) bool { return !visit(h) })
	})
	return next
}

// A Pruner deletes at most pruneBatch records in each pruneGap, so that payments do not wait for it.
const (
	pruneBatch = 512
	pruneGap   = 10 * time.Millisecond
	// allHistory is above every commitment number.
	allHistory = math.MaxUint64
)

// Pruner deletes a shard's penalty history and receipts that are no longer needed, a little at a time.
type Pruner struct {
	store  group.Store
	chores []*chore
	// later has the chores that wait for a height, in that order.
	later []*chore
	due   time.Time
}

// chore is the stored intention to delete a channel's history below a commitment number.
type chore struct {
	Alias ln.ShortID `cbor:"1,keyasint"`
	Below uint64     `cbor:"2,keyasint"`
	// KeepsReceipts leaves the receipts and forks to another chore, which has the height At.
	KeepsReceipts bool  `cbor:"3,keyasint,omitzero"`
	At            int32 `cbor:"4,keyasint,omitzero"`
	// from spares the next batch a walk over what was just deleted.
	from []byte
}

func (c *chore) key() []byte {
	if c.At != 0 {
		return numberKey(keyspace.HistoryPruning, c.Alias, c.Below)
	}
	return aliasKey(keyspace.HistoryPruning, c.Alias)
}

// LoadPruner reads what a shard's Pruner has left to do.
func LoadPruner(store group.Store) *Pruner {
	p := &Pruner{store: store}
	for _, c := range group.All[chore](store, []byte(keyspace.HistoryPruning)) {
		p.list(c)
	}
	return p
}

func (p *Pruner) list(c *chore) {
	if c.At == 0 {
		p.chores = append(p.chores, c)
		return
	}
	i, _ := slices.BinarySearchFunc(p.later, c.At, func(other *chore, at int32) int { return cmp.Compare(other.At, at) })
	p.later = slices.Insert(p.later, i, c)
}

// Keep drops the chores of the channels whose slots have moved to another shard.
func (p *Pruner) Keep(owns func(ln.ShortID) bool) {
	moved := func(c *chore) bool { return !owns(c.Alias) }
	p.chores, p.later = slices.DeleteFunc(p.chores, moved), slices.DeleteFunc(p.later, moved)
}

func (p *Pruner) add(c *chore) {
	if c.At == 0 {
		p.chores = slices.DeleteFunc(p.chores, func(old *chore) bool { return old.Alias == c.Alias && old.At == 0 })
	}
	p.list(c)
	p.store.Put(c.key(), codec.Marshal(c))
}

// addKeeping spares the receipts until a height.
func (p *Pruner) addKeeping(alias ln.ShortID, below uint64, receiptsAt int32) {
	keep := receiptBook{p.store, alias}.hasBelow(below)
	p.add(&chore{Alias: alias, Below: below, KeepsReceipts: keep})
	if keep {
		p.add(&chore{Alias: alias, Below: below, At: receiptsAt})
	}
}

// Tick deletes a batch if one is due, and returns when it must be called again, or the zero time.
func (p *Pruner) Tick(now time.Time, height int32) (wake time.Time) {
	for len(p.later) > 0 && p.later[0].At <= height {
		p.chores, p.later = append(p.chores, p.later[0]), p.later[1:]
	}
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
	for _, prefix := range [...]string{keyspace.PenaltyHistory, keyspace.Receipts, keyspace.Forks} { // in the order of their keys
		if len(c.from) > 0 && c.from[0] > prefix[0] || c.KeepsReceipts && prefix != keyspace.PenaltyHistory {
			continue
		}
		all, end := aliasKey(prefix, c.Alias), numberKey(prefix, c.Alias, c.Below)
		p.store.Scan(all, slices.MaxFunc([][]byte{all, c.from}, bytes.Compare), func(key, _ []byte) bool {
			more := len(keys) < pruneBatch && bytes.Compare(key, end) < 0
			if more {
				keys = append(keys, bytes.Clone(key))
			}
			return more
		})
	}
	for _, key := range keys {
		p.store.Delete(key)
		c.from = key
	}
	if len(keys) < pruneBatch {
		p.store.Delete(c.key())
		p.chores = slices.Delete(p.chores, 0, 1)
	}
}
