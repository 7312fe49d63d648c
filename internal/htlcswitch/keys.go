package htlcswitch

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"harborlane.example/spliced/internal/format"
	"harborlane.example/spliced/internal/groups/keyspace"
	"harborlane.example/spliced/internal/op"
)

func bindingKey(key string) []byte { return append([]byte(keyspace.Bindings), key...) }

func (sw *Switch) bindKey(b *op.BindKey) any {
	if b.Twin != "" && bytes.HasPrefix(sw.env.Get(bindingKey(b.Twin)), b.Digest[:]) {
		return &op.Bound{AsTwin: true}
	}
	if err := sw.bind(b); err != nil {
		return err
	}
	return sw.bound(b.Key)
}

func (sw *Switch) bind(b *op.BindKey) *op.Error {
	stored := sw.env.Get(bindingKey(b.Key))
	if vacantFor(b, stored) {
		sw.env.Put(bindingKey(b.Key), slices.Concat(b.Digest[:], b.Salt))
	} else if digest := [sha256.Size]byte(stored); digest == doubtedKey {
		return errDoubtedKey
	} else if digest != b.Digest && digest != b.Former {
		return keyReused()
	}
	return nil
}

// doubtedKey is the digest of no request.
var doubtedKey = sha256.Sum256([]byte("a key that a lost state may have used"))

var errDoubtedKey = op.Errorf(op.OutcomeUnknown,
	"this key came while the node ran on a stale backup, before `spliced recover`, so the lost records may have its payment; give a new payment a new key")

// DoubtKey is shown each request while the shard is halted. Only its key tells the retry of a keysend or of a payment to an
// address from a new one. So a key that has been answered as unknown stays so after the recovery.
func (sw *Switch) DoubtKey(request any) {
	keyed, forAddress := request.(*op.Keyed)
	if forAddress {
		request = keyed.Request
	}
	if b, ok := request.(*op.BindKey); ok && (forAddress || len(b.Salt) == op.TaggedSaltSize) && format.Active() >= 8 && !sw.Begun(b) {
		sw.env.Put(bindingKey(b.Key), doubtedKey[:])
	}
	// A key may have got its preimage or its invoice before a proof came, and no payment yet.
	if pay, ok := request.(*op.Pay); ok && sw.review != nil && !sw.review.Halted.IsZero() && !sw.Begun(pay) &&
		(pay.Keysend != nil || pay.Issued != 0 && pay.Issued <= sw.review.Halted.Add(payeeClockSlack).Unix()) {
		p, rival := sw.paymentFor(pay)
		sw.endUnknown(p, rival, errMayPredate(errDoubtedKey))
	}
}

// vacantFor reports whether a key is new, or has only been kept for this request.
func vacantFor(b *op.BindKey, stored []byte) bool {
	return stored == nil || len(b.Salt) > 0 && bytes.Equal(stored, b.Former[:])
}

func keyReused() *op.Error {
	return &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for a different request"}
}

func (sw *Switch) bound(key string) *op.Bound {
	if stored := sw.env.Get(bindingKey(key)); len(stored) > sha256.Size {
		return &op.Bound{Salt: slices.Clone(stored[sha256.Size:])}
	}
	return &op.Bound{}
}

// Begun reports whether a Pay, an AddInvoice or a BindKey would be answered from what an earlier call did, and begin nothing.
func (sw *Switch) Begun(request any) bool {
	switch r := request.(type) {
	case *op.Pay:
		p, rival := sw.paymentFor(r)
		return p.final() || p.Status == op.PaymentPending || rival.blocksHash() || sw.prunedPayment(r.Hash) != nil || sw.mayHavePaid(r)
	case *op.BindKey:
		stored := sw.env.Get(bindingKey(r.Key))
		return stored != nil && !bytes.Equal(stored, r.Former[:])
	case *op.AddInvoice:
		return r.Preimage != nil && sw.env.Get(invoiceKeyKey(r.Key)) != nil || sw.invoice(r.Hash) != nil || sw.prunedInvoice(r.Hash) != nil
	}
	return false
}
