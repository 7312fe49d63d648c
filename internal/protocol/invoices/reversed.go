package invoices

import (
	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// Reversal names an invoice that lacks what a close has taken back, and the channel that paid it.
type Reversal struct {
	Hash    ln.Hash
	Channel ln.ShortID
}

// Reversed lists those. It reads every invoice.
func (reg *Registry) Reversed() (found []Reversal) {
	reg.env.Scan([]byte(keyspace.Invoices), nil, func(_, value []byte) bool {
		if inv := codec.Stored[invoice](value); inv.Reversed > 0 {
			found = append(found, Reversal{inv.Hash, inv.Channel})
		}
		return true
	})
	return found
}
