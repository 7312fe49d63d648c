package invoices

import (
	"encoding/binary"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
)

func init() {
	keyspace.Declare(keyspace.Invoices, new(invoice))
	keyspace.Declare(keyspace.KeysendTags, keyspace.Bytes("the start of the hash of the first keysend with that tag"))
	keyspace.Declare(keyspace.InvoiceKeys, keyspace.Bytes("a payment hash"))
	keyspace.Declare(keyspace.PrunedInvoices, keyspace.Bytes("the last status of an invoice that was paid or had a key"))
	keyspace.Declare(keyspace.InvoiceParts, new(set))
	keyspace.Declare(keyspace.InvoiceExpiries, keyspace.Bytes("a zero"))
}

func invoiceKeyKey(key string) []byte { return append([]byte(keyspace.InvoiceKeys), key...) }

func expiryKey(at time.Time, hash ln.Hash) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(keyspace.InvoiceExpiries), uint64(at.UnixMilli())), hash[:]...)
}

func parseExpiryKey(key []byte) (time.Time, ln.Hash) {
	key = key[len(keyspace.InvoiceExpiries):]
	return time.UnixMilli(int64(binary.BigEndian.Uint64(key))), ln.Hash(key[8:])
}

func (inv *invoice) Walk(w *codec.Walker) {
	w.Array(inv.Hash[:])
	if codec.Present(w, &inv.Preimage) {
		w.Array(inv.Preimage[:])
	}
	w.Array(inv.Secret[:])
	codec.Number(w, &inv.Amount)
	codec.Number(w, &inv.Received)
	codec.Number(w, &inv.FinalDelta)
	codec.Bytes(w, &inv.Status)
	reversed, buys, named := inv.Reversed != 0, inv.OpeningFee != 0, inv.Key != "" || inv.ExternalID != ""
	owed, sold, tagged := inv.Owed != 0, inv.Seller != nil, inv.Set != 0
	w.Flags(&inv.Keysend, &reversed, &buys, &named, &inv.Inherited, &owed, &sold, &tagged)
	if tagged {
		codec.Number(w, &inv.Set)
	}
	if sold && codec.Present(w, &inv.Seller) {
		w.Array(inv.Seller[:])
	}
	if owed {
		codec.Number(w, &inv.Owed)
	}
	if named {
		codec.Bytes(w, &inv.Key)
		codec.Bytes(w, &inv.ExternalID)
	}
	if buys {
		codec.Number(w, &inv.OpeningFee)
	}
	if reversed {
		codec.Number(w, &inv.Reversed)
	}
	w.Time(&inv.Created)
	w.Time(&inv.Expires)
	w.Time(&inv.Paid)
	codec.Bytes(w, &inv.Description)
	codec.Bytes(w, &inv.Text)
	distrusted := inv.Revealed || !inv.Unwanted.IsZero()
	ordered := distrusted || inv.Fallback || inv.Requested || !inv.Awaited.IsZero()
	if w.More(inv.Channel != 0 || inv.FeeKept != 0 || ordered) {
		codec.Number(w, &inv.Channel)
		codec.Number(w, &inv.FeeKept)
		if w.More(ordered) {
			w.Flags(&inv.Fallback, &inv.ByPolicy, &inv.Requested)
			w.Time(&inv.Awaited)
			if inv.ByPolicy {
				codec.Number(w, &inv.Agreed.Total)
				codec.Number(w, &inv.Agreed.Fee)
			}
			if w.More(distrusted) {
				w.Flags(&inv.Revealed)
				w.Time(&inv.Unwanted)
			}
		}
	}
}
