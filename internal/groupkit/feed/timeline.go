package feed

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// A wallet's history needs three things that the tables lack: what each payment was for, the invoices in order of payment without
// the unpaid ones, and the few rows that have been amended. The first read of the timeline builds those indexes, so a node that is never
// asked pays nothing for them.

// indexBatch bounds the rows that one Step indexes.
const indexBatch = 1000

// indexProgress says how far the rows from before the first read have been indexed.
type indexProgress struct {
	After []byte `cbor:"1,keyasint,omitempty"`
	Done  bool   `cbor:"2,keyasint,omitzero"`
	// Amends says that the pass indexes the amended rows too. It then goes on from the invoices to the Payments.
	Amends   bool `cbor:"3,keyasint,omitzero"`
	Payments bool `cbor:"4,keyasint,omitzero"`
}

func noteKey(hash ln.Hash, key string) []byte {
	return slices.Concat([]byte(keyspace.PaymentNotes), hash[:], []byte(key))
}

// Annotate keeps the note of a payment's first try.
func (f *Feed) Annotate(pay *op.Pay) {
	if f == nil || pay.Note == nil {
		return
	}
	if key := noteKey(pay.Hash, pay.Key); f.env.Get(key) == nil {
		f.env.Put(key, codec.Marshal(pay.Note))
	}
}

func receiptKey(inv *op.Invoice) []byte {
	return slices.Concat([]byte(keyspace.ReceiptIndex), NewestFirst(inv.Paid), inv.Hash[:])
}

func (f *Feed) loadReceiptIndex() {
	if data := f.env.Get([]byte(keyspace.ReceiptProgress)); data != nil {
		f.receipts = codec.Stored[indexProgress](data)
	}
}

// index is shown each row that is filed.
func (f *Feed) index(value any) {
	if f.receipts == nil {
		return
	}
	if inv, ok := value.(*op.Invoice); ok && !inv.Paid.IsZero() {
		f.env.Put(receiptKey(inv), rowKey(inv))
	}
	if a := amendmentOf(value); a.Change != 0 && f.receipts.Amends {
		f.env.Put(amendedKey(a.Hash, value), rowKey(value))
	}
}

func (f *Feed) indexed() bool {
	return f.receipts != nil && f.receipts.Done && f.receipts.Amends == format.Has(format.AmendedRows)
}

func (f *Feed) indexOldRows() {
	if amends := format.Has(format.AmendedRows); f.receipts == nil || f.receipts.Amends != amends {
		f.receipts = &indexProgress{Amends: amends}
	}
	at, table := f.receipts, op.InvoiceTable
	if at.Payments {
		table = op.PaymentTable
	}
	page := Page(f.env, prefixOf(table), at.After, indexBatch)
	for _, row := range page.Rows {
		f.index(decodeRow(table, row.Value))
	}
	switch at.After = nil; {
	case page.More:
		at.After = page.Last()
	case at.Amends && !at.Payments:
		at.Payments = true
	default:
		at.Done = true
	}
	f.env.Put([]byte(keyspace.ReceiptProgress), codec.Marshal(at))
}

func (f *Feed) dropFromTimeline(value any) {
	switch v := value.(type) {
	case *op.Payment:
		f.env.Delete(noteKey(v.Hash, v.Key))
	case *op.Invoice:
		f.env.Delete(receiptKey(v))
	}
	f.dropAmended(value)
}

// Timeline answers with the payments and receipts.
func (f *Feed) Timeline(r *op.ReadTimeline) *op.Timeline {
	if !f.indexed() {
		f.indexOldRows()
		return &op.Timeline{Indexing: true}
	}
	t := &op.Timeline{Payments: *Page(f.env, prefixOf(op.PaymentTable), r.After, r.Limit), Receipts: f.receiptsAfter(r.After, r.Limit)}
	t.Notes, t.Amended = make([]op.Note, len(t.Payments.Rows)), f.amended()
	for i, row := range t.Payments.Rows {
		p := codec.Stored[op.Payment](row.Value)
		if data := f.env.Get(noteKey(p.Hash, p.Key)); data != nil {
			t.Notes[i] = *codec.Stored[op.Note](data)
		}
	}
	return t
}

// receiptsAfter leaves out a key whose invoice has since been paid anew, or pruned.
func (f *Feed) receiptsAfter(after []byte, limit int) op.Rows {
	index := Page(f.env, []byte(keyspace.ReceiptIndex), after, limit)
	receipts := op.Rows{More: index.More}
	for _, entry := range index.Rows {
		receipts.Passed = entry.Key
		data := f.env.Get(entry.Value)
		if data == nil {
			continue
		}
		if inv := codec.Stored[op.Invoice](data); bytes.HasSuffix(receiptKey(inv), entry.Key) {
			receipts.Rows = append(receipts.Rows, op.Row{Key: entry.Key, Value: codec.Marshal(f.whole(inv))})
		}
	}
	return receipts
}
