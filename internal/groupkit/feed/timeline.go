package feed

import (
	"bytes"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// A wallet's history needs two things that the tables lack: what each payment was for, and the invoices in order of
// payment, without the unpaid ones. The first read of the timeline builds that index, so a node that is never asked pays nothing for it.

// indexBatch bounds the invoices that one Step indexes.
const indexBatch = 1000

// indexProgress says how far the invoices from before the first read have been indexed.
type indexProgress struct {
	After []byte `cbor:"1,keyasint,omitempty"`
	Done  bool   `cbor:"2,keyasint,omitzero"`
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

func (f *Feed) indexReceipt(inv *op.Invoice) {
	if f.receipts != nil && !inv.Paid.IsZero() {
		f.env.Put(receiptKey(inv), rowKey(inv))
	}
}

func (f *Feed) indexOldReceipts() {
	if f.receipts == nil {
		f.receipts = &indexProgress{}
	}
	page := Page(f.env, prefixOf(op.InvoiceTable), f.receipts.After, indexBatch)
	for _, row := range page.Rows {
		f.indexReceipt(codec.Stored[op.Invoice](row.Value))
	}
	if *f.receipts = (indexProgress{Done: !page.More}); page.More {
		f.receipts.After = page.Last()
	}
	f.env.Put([]byte(keyspace.ReceiptProgress), codec.Marshal(f.receipts))
}

func (f *Feed) dropFromTimeline(value any) {
	switch v := value.(type) {
	case *op.Payment:
		f.env.Delete(noteKey(v.Hash, v.Key))
	case *op.Invoice:
		f.env.Delete(receiptKey(v))
	}
}

// Timeline answers with the payments and receipts.
func (f *Feed) Timeline(r *op.ReadTimeline) *op.Timeline {
	if f.receipts == nil || !f.receipts.Done {
		f.indexOldReceipts()
		return &op.Timeline{Indexing: true}
	}
	t := &op.Timeline{Payments: *Page(f.env, prefixOf(op.PaymentTable), r.After, r.Limit), Receipts: f.receiptsAfter(r.After, r.Limit)}
	t.Notes = make([]op.Note, len(t.Payments.Rows))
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
