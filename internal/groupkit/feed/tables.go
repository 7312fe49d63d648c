package feed

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/money/ledger"
)

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func oldestFirst(t time.Time) []byte { return number(uint64(t.UnixNano())) }

// NewestFirst begins the key of a row in a table of that order.
func NewestFirst(t time.Time) []byte { return number(^uint64(t.UnixNano())) }

// Place returns the table and key of a value, or a nil key if it is in no table.
func Place(value any) (op.Table, []byte) {
	switch v := value.(type) {
	case *op.Payment:
		return op.PaymentTable, slices.Concat(NewestFirst(v.Created), v.Hash[:], []byte(v.Key))
	case *op.Invoice:
		return op.InvoiceTable, slices.Concat(NewestFirst(v.Created), v.Hash[:])
	case *op.Splice:
		return op.SpliceTable, slices.Concat(oldestFirst(v.Created), number(uint64(v.Channel)), []byte(v.Key))
	case *op.Resized:
		return op.ResizeTable, slices.Concat(oldestFirst(v.At), number(uint64(v.Channel)), v.TxID[:])
	case *op.Forwards:
		return op.ForwardTable, oldestFirst(v.Hour)
	case *op.Pruned:
		return op.PrunedTable, oldestFirst(v.Day)
	case *op.Opening:
		return op.OpeningTable, number(uint64(v.Channel))
	case *op.ChannelBooks:
		return op.ClosedTable, number(uint64(v.Channel))
	case *op.WalletTx:
		return op.WalletTable, number(uint64(v.Height)<<32 | uint64(v.Index))
	}
	return 0, nil
}

func prefixOf(table op.Table) []byte { return append([]byte(tablePrefix), byte(table)) }

// rowKey returns nil for a value that is in no table.
func rowKey(value any) []byte {
	if table, key := Place(value); key != nil {
		return append(prefixOf(table), key...)
	}
	return nil
}

// File adds or replaces a row, and logs no event.
func (f *Feed) File(value any) {
	if f == nil {
		return
	}
	f.file(value)
	f.noteDate(false)
}

func (f *Feed) file(value any) {
	if key := rowKey(value); key != nil {
		f.env.Put(key, codec.Marshal(f.stamped(brief(value))))
	}
	f.index(value)
}

// Post adds a row to the ledger. It never replaces one, however alike the two are.
func (f *Feed) Post(p *ledger.Posting) {
	if f == nil {
		return
	}
	row := f.stamped(p)
	f.entered += ledger.Move(p.Amount, p.From, p.To).Channels
	f.noteDate(false)
	alike := slices.Concat(prefixOf(op.LedgerTable), oldestFirst(p.At), number(uint64(p.Channel)), p.Hash[:])
	for n := uint64(0); ; n++ {
		if key := slices.Concat(alike, number(n)); f.env.Get(key) == nil {
			f.env.Put(key, codec.Marshal(row))
			return
		}
	}
}

// Truncate deletes the rows of a table from where value would stand.
func (f *Feed) Truncate(value any) {
	if f == nil {
		return
	}
	var keys [][]byte
	table, _ := Place(value)
	f.env.Scan(prefixOf(table), rowKey(value), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	for _, key := range keys {
		f.env.Delete(key)
	}
}

// Between yields the stored rows of a table from where first would stand to where last would, inclusive.
func (f *Feed) Between(first, last any) iter.Seq[[]byte] {
	table, _ := Place(first)
	end := rowKey(last)
	return func(yield func([]byte) bool) {
		f.env.Scan(prefixOf(table), rowKey(first), func(key, value []byte) bool { return bytes.Compare(key, end) <= 0 && yield(value) })
	}
}

// FeesKept adds up the opening fees of a channel. It reads the whole table.
func (f *Feed) FeesKept(channel ln.ShortID) (sum ln.Msat) {
	if f == nil {
		return 0
	}
	for _, fee := range group.All[ledger.Posting](f.env, prefixOf(op.LedgerTable)) {
		if fee.Kind == ledger.OpeningFee && fee.Channel == channel {
			sum += fee.Amount
		}
	}
	return sum
}

// Resizes lists a channel's locked splices from a time on, oldest first. It passes over the keys of all other channels' since then.
func (f *Feed) Resizes(channel ln.ShortID, since time.Time) (list []op.Resized) {
	if f == nil {
		return nil
	}
	prefix, alias := prefixOf(op.ResizeTable), number(uint64(channel))
	from := slices.Concat(prefix, oldestFirst(since))
	f.env.Scan(prefix, from, func(key, value []byte) bool {
		if bytes.HasPrefix(key[len(from):], alias) {
			list = append(list, *codec.Stored[op.Resized](value))
		}
		return true
	})
	return list
}

// Rows reads a page of a table.
func (f *Feed) Rows(r *op.ListRows) *op.Rows {
	var answer *op.Rows
	if r.Filter == (op.Filter{}) {
		answer = Page(f.env, prefixOf(r.Table), r.After, r.Limit)
	} else {
		answer = f.filter(r)
	}
	if r.Table == op.InvoiceTable && !r.Brief {
		for i, row := range answer.Rows {
			answer.Rows[i].Value = codec.Marshal(f.whole(codec.Stored[op.Invoice](row.Value)))
		}
	}
	return answer
}

// RowsOfSlots is Rows for a request that names some. The page may be empty although there are More.
func (f *Feed) RowsOfSlots(r *op.ListRows, d *slot.Directory) *op.Rows {
	page := f.Rows(r)
	if page.More {
		page.Passed = page.Last()
	}
	page.Rows = slices.DeleteFunc(page.Rows, func(row op.Row) bool {
		_, at := keyspace.Place(append(prefixOf(r.Table), row.Key...), d)
		return !r.Slots.Has(at)
	})
	return page
}

// Page reads up to limit of the keys that begin with prefix and go on with more than after.
func Page(store group.Store, prefix, after []byte, limit int) *op.Rows {
	answer := &op.Rows{}
	store.Scan(prefix, slices.Concat(prefix, after, []byte{0}), func(key, value []byte) bool {
		answer.More = len(answer.Rows) == limit
		if !answer.More {
			answer.Rows = append(answer.Rows, op.Row{Key: bytes.Clone(key[len(prefix):]), Value: bytes.Clone(value)})
		}
		return !answer.More
	})
	return answer
}
