package payments

import (
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/switchkit"
)

// Prune leaves a mark of one that succeeded, since its hash must never be paid again, and of a final failure,
// which its key must never undo.
func (snd *Sender) Prune(row *op.Payment, before time.Time) bool {
	if row.Status != op.PaymentSucceeded && row.Status != op.PaymentFailed {
		return false
	}
	p, rival := snd.paymentFor(&op.Pay{Hash: row.Hash, Key: row.Key})
	key := switchkit.HashKey(keyspace.Payments, row.Hash)
	if rival != nil {
		key = earlierPaymentKey(row.Hash, row.Key)
	}
	if p.Ended.IsZero() && p.Rounds > 1 {
		// Format 5 did not record when a payment was last tried, which may have been today.
		p.Ended = snd.shard.Date()
		snd.env.Put(key, codec.Marshal(p))
	}
	if !p.Ended.Before(before) {
		return false
	}
	snd.env.Delete(key)
	snd.env.Delete(earlierPaymentKey(row.Hash, row.Key))
	snd.shard.NotePruned() // another key's failure may be set aside under this hash, with no latest payment to show it
	var moved op.Pruned
	if row.Status == op.PaymentSucceeded {
		moved.Paid, moved.Fees = row.Amount, row.Fee
		snd.shard.Mark(switchkit.HashKey(keyspace.PrunedPayments, row.Hash), []byte{0})
	} else if p.final() {
		snd.shard.Mark(earlierPaymentKey(row.Hash, row.Key), codec.Marshal(p))
	}
	snd.shard.Feed.Fold(row, row.BookedAt(), moved)
	snd.shard.Clearer.Fold(snd.shard.Slots.OfKey(row.Hash[:]), -moved.Paid-moved.Fees)
	return true
}

// prunedPayment is not not_found, which would say that the money never went.
func (snd *Sender) prunedPayment(hash ln.Hash) *op.Error {
	if snd.shard.HasPruned() && snd.env.Get(switchkit.HashKey(keyspace.PrunedPayments, hash)) != nil {
		return &op.Error{Code: op.Conflict, Field: "payment_hash", Message: "this payment succeeded, and its record has been pruned"}
	}
	return nil
}
