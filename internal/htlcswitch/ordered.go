package htlcswitch

import (
	bolt11 "harborlane.example/spliced/internal/invoice"
	"harborlane.example/spliced/internal/ln"
)

// An invoice that orders a channel trusts one peer, its seller, with its own payment. Only that peer may keep a fee of it,
// pay it by a splice, or pay it over an unconfirmed channel that has yet to be bought.

// orderedFrom reports whether that peer is the invoice's seller.
func (inv *invoice) orderedFrom(peer ln.NodeID) bool {
	if inv.Seller != nil || inv.OpeningFee == 0 {
		return inv.Seller != nil && *inv.Seller == peer
	}
	// Format 7 has the seller only as the one hint of the text.
	written, err := bolt11.Decode(inv.Text)
	return err == nil && len(written.Hints) == 1 && written.Hints[0][0].Node == peer
}
