package feed

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/op"
)

// An invoice's text is most of its bytes. The invoice's own record has it, so its row and events do not.

func brief(value any) any {
	if inv, ok := value.(*op.Invoice); ok && inv.Text != "" {
		without := *inv
		without.Text = ""
		return &without
	}
	return value
}

func (f *Feed) whole(inv *op.Invoice) *op.Invoice {
	if inv.Text == "" && !inv.Keysend && f.InvoiceText != nil {
		inv.Text = f.InvoiceText(inv.Hash)
	}
	return inv
}

func (f *Feed) wholeEvent(e op.Event) op.Event {
	body, _ := codec.Unpack(e.Body) // Its reader reports one that is unreadable.
	if inv, ok := body.(*op.Invoice); ok {
		e.Body = codec.Pack(f.whole(inv))
	}
	return e
}
