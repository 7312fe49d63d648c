package node

import (
	"bytes"
	"context"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/feed"
)

// Page asks for up to Size items, from after the one that After names.
type Page struct {
	After []byte
	Size  int
	// Filter is for payments and invoices.
	Filter op.Filter
}

// Listing is one page. It may be short although more follow; Next is nil only on the last.
type Listing[T any] struct {
	Items []T
	Next  []byte
}

// Peers lists peers in order of id.
func (n *Node) Peers(ctx context.Context, p Page) (*Listing[op.Peer], error) {
	return listTable[op.Peer](ctx, n, op.PeerTable, p)
}

// Payments lists the payments that this node has sent or tried to, newest first.
func (n *Node) Payments(ctx context.Context, p Page) (*Listing[op.Payment], error) {
	return listTable[op.Payment](ctx, n, op.PaymentTable, p)
}

// Invoices lists this node's invoices and the keysends that it has received, newest first.
func (n *Node) Invoices(ctx context.Context, p Page) (*Listing[op.Invoice], error) {
	return listTable[op.Invoice](ctx, n, op.InvoiceTable, p)
}

// Splices lists this node's requests on one channel, or on all if it is zero, oldest first.
func (n *Node) Splices(ctx context.Context, channel ln.ShortID, p Page) (*Listing[op.Splice], error) {
	if channel == 0 {
		return listTable[op.Splice](ctx, n, op.SpliceTable, p)
	}
	all, err := n.ListSplices(ctx, &op.ListSplices{Channel: channel})
	if err != nil {
		return nil, err
	}
	rows := &op.Rows{}
	for _, s := range all {
		if _, key := feed.Place(&s); bytes.Compare(key, p.After) > 0 {
			rows.Rows = append(rows.Rows, op.Row{Key: key, Value: codec.Marshal(&s)})
		}
	}
	return merge[op.Splice]([]*op.Rows{rows}, p.Size), nil
}

// listTable asks each shard for a little over its share of a page, so that a page costs about the
// same however many shards there are.
func listTable[T any](ctx context.Context, n *Node, table op.Table, p Page) (*Listing[T], error) {
	if p.Size < 1 {
		return nil, op.BadField("page_size", "must be at least 1")
	}
	answers, err := onOneMap(ctx, n, func(m *slot.Map) ([]*op.Rows, error) {
		return callOwners[op.Rows](ctx, n, m, &op.ListRows{Table: table, After: p.After, Filter: p.Filter, Limit: min(p.Size, 2*p.Size/len(m.Owners())+16)})
	})
	if err != nil {
		return nil, err
	}
	return merge[T](answers, p.Size), nil
}

// listControl is for a request that the control group answers with Rows.
func listControl[T any](ctx context.Context, n *Node, request op.Request, size int) (*Listing[T], error) {
	rows, err := call[op.Rows](ctx, n, group.Control, request)
	if err != nil {
		return nil, err
	}
	return merge[T]([]*op.Rows{rows}, size), nil
}

func merge[T any](answers []*op.Rows, size int) *Listing[T] {
	page := mergeRows(answers, size)
	list := &Listing[T]{Next: page.Passed}
	for _, row := range page.Rows {
		list.Items = append(list.Items, *codec.Stored[T](row.Value))
	}
	return list
}

// mergeRows ends the page where the first group that has more left off, since past that it would have gaps.
func mergeRows(answers []*op.Rows, size int) *op.Rows {
	var rows []op.Row
	var end []byte
	for _, a := range answers {
		rows = append(rows, a.Rows...)
		if a.More && (end == nil || bytes.Compare(a.Last(), end) < 0) {
			end = a.Last()
		}
	}
	rows = slices.DeleteFunc(rows, func(row op.Row) bool { return end != nil && bytes.Compare(row.Key, end) > 0 })
	slices.SortFunc(rows, func(a, b op.Row) int { return bytes.Compare(a.Key, b.Key) })
	if len(rows) > size {
		rows, end = rows[:size], rows[size-1].Key
	}
	return &op.Rows{Rows: rows, More: end != nil, Passed: end}
}
