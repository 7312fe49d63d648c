package feed

import (
	"bytes"
	"math"
	"slices"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

func amendmentOf(value any) (a op.Amendment) {
	switch v := value.(type) {
	case *op.Payment:
		a = op.Amendment{Hash: v.Hash, Change: ledger.CameBack(v)}
	case *op.Invoice:
		a = op.Amendment{Hash: v.Hash, Channel: v.Channel, Change: -ledger.Lacks(v)}
	}
	return a
}

// amendedKey has the table, since a node can pay its own invoice.
func amendedKey(hash ln.Hash, value any) []byte {
	table, _ := Place(value)
	return slices.Concat([]byte(keyspace.AmendedIndex), hash[:], []byte{byte(table)})
}

func decodeRow(table op.Table, data []byte) any {
	if table == op.PaymentTable {
		return codec.Stored[op.Payment](data)
	}
	return codec.Stored[op.Invoice](data)
}

// amended leaves out a row that has been made whole since it was indexed.
func (f *Feed) amended() (all []op.Amendment) {
	for _, entry := range Page(f.env, []byte(keyspace.AmendedIndex), nil, math.MaxInt).Rows {
		if data := f.env.Get(entry.Value); data != nil {
			if a := amendmentOf(decodeRow(op.Table(entry.Key[len(ln.Hash{})]), data)); a.Change != 0 {
				all = append(all, a)
			}
		}
	}
	return all
}

func (f *Feed) dropAmended(value any) {
	if f.receipts == nil {
		return
	}
	if key := amendedKey(amendmentOf(value).Hash, value); bytes.Equal(f.env.Get(key), rowKey(value)) {
		f.env.Delete(key)
	}
}
