package feed

import (
	"time"

	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/ledger"
)

func init() {
	keyspace.Declare(keyspace.Events, new(op.Event))
	keyspace.Declare(keyspace.FirstEvent, keyspace.Bytes("a big-endian uint64"))
	keyspace.Declare(keyspace.NextEvent, keyspace.Bytes("a big-endian uint64"))
	keyspace.Declare(keyspace.EventOrigin, new(origins))
	keyspace.Declare(keyspace.LatestDate, new(time.Time))
	keyspace.Declare(keyspace.RunningForwards, new(running))
	keyspace.Declare(keyspace.GroupClearing, new(clearingRow))
	keyspace.Declare(keyspace.SlotClearing, new(clearingRow))
	keyspace.Declare(keyspace.PaymentRows, new(op.Payment))
	keyspace.Declare(keyspace.InvoiceRows, new(op.Invoice))
	keyspace.Declare(keyspace.SpliceRows, new(op.Splice))
	keyspace.Declare(keyspace.ResizeRows, new(op.Resized))
	keyspace.Declare(keyspace.OpeningRows, new(op.Opening))
	keyspace.Declare(keyspace.ClosedRows, new(op.ChannelBooks))
	keyspace.Declare(keyspace.LedgerRows, new(ledger.Posting))
	keyspace.Declare(keyspace.ForwardRows, new(op.Forwards))
	keyspace.Declare(keyspace.PrunedRows, new(op.Pruned))
	keyspace.Declare(keyspace.WalletRows, new(op.WalletTx))
	keyspace.Declare(keyspace.PaymentNotes, new(op.Note))
	keyspace.Declare(keyspace.AmendedIndex, keyspace.Bytes("the key of the payment's or the invoice's row"))
	keyspace.Declare(keyspace.ReceiptIndex, keyspace.Bytes("the key of the invoice's row"))
	keyspace.Declare(keyspace.ReceiptProgress, new(indexProgress))
}
