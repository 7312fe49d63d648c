package payments

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"strings"

	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
)

// bindingKey is where a key's binding is, or would be put. A binding never changes its table, which so tells whether all tokens share the key.
func (snd *Sender) bindingKey(key string) []byte {
	if strings.HasPrefix(key, op.TwinMark) || snd.isShared(key) {
		return []byte(keyspace.SharedBindings + key)
	}
	return []byte(keyspace.Bindings + key)
}

func (snd *Sender) isShared(key string) bool {
	return snd.env.Get([]byte(keyspace.SharedBindings+key)) != nil
}

func (snd *Sender) keyUse(q *op.GetKeyUse) *op.KeyUse {
	return &op.KeyUse{
		Shared: snd.isShared(q.Key) || q.Twin != "" && snd.isShared(q.Twin),
		Owned:  snd.env.Get([]byte(keyspace.Bindings+q.Key)) != nil,
	}
}

func (snd *Sender) bindKey(b *op.BindKey) any {
	if b.Twin != "" && bytes.HasPrefix(snd.env.Get(snd.bindingKey(b.Twin)), b.Digest[:]) {
		return &op.Bound{AsTwin: true}
	}
	if err := snd.bind(b); err != nil {
		return err
	}
	return snd.bound(b.Key)
}

func (snd *Sender) bind(b *op.BindKey) *op.Error {
	stored := snd.env.Get(snd.bindingKey(b.Key))
	if vacantFor(b, stored) {
		if b.NoHistory && snd.restore.AwaitsRetries() {
			snd.env.Put(snd.bindingKey(b.Key), doubtedKey[:])
			return op.ErrDoubtedKey
		}
		if owner := snd.env.Get(claimRow(b.Digest, b.Key)); owner != nil {
			return errClaimed(string(owner))
		}
		snd.env.Put(snd.bindingKey(b.Key), slices.Concat(b.Digest[:], b.Salt))
	} else if digest := [sha256.Size]byte(stored); digest == doubtedKey {
		return op.ErrDoubtedKey
	} else if digest != b.Digest && digest != b.Former {
		return keyReused()
	}
	return nil
}

func claimRow(digest [32]byte, key string) []byte {
	return slices.Concat([]byte(keyspace.KeyClaims), digest[:], []byte(key))
}

// claimKey gives a key and a request to one token. The admin's binding is its claim.
func (snd *Sender) claimKey(c *op.ClaimKey) any {
	row := claimRow(c.Digest, c.Key)
	switch owner := snd.env.Get(row); {
	case owner != nil && string(owner) != c.Owner:
		return errClaimed(string(owner))
	case owner != nil:
	case bytes.HasPrefix(snd.env.Get(snd.bindingKey(c.Key)), c.Digest[:]):
		return errClaimed("admin")
	default:
		snd.env.Put(row, []byte(c.Owner))
	}
	return &op.Bound{}
}

func errClaimed(owner string) *op.Error {
	return &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for this same request by the token " + owner +
		", which may have paid it; ask for its outcome with that key_owner, and give only a new payment a new key"}
}

// doubtedKey is the digest of no request.
var doubtedKey = sha256.Sum256([]byte("a key that a lost state may have used"))

// DoubtKey is shown each request while the shard is halted. Only its key tells the retry of a keysend or of a payment to an
// address from a new one. So a key that has been answered as unknown stays so after the recovery.
func (snd *Sender) DoubtKey(request any) {
	keyed, forAddress := request.(*op.Keyed)
	if forAddress {
		request = keyed.Request
	}
	if b, ok := request.(*op.BindKey); ok && (forAddress || len(b.Salt) == op.TaggedSaltSize) && !snd.Begun(b) {
		snd.env.Put(snd.bindingKey(b.Key), doubtedKey[:])
	}
	// A key may have got its preimage or its invoice before a proof came, and no payment yet.
	if pay, ok := request.(*op.Pay); ok && snd.restore.MayPredateHalt(pay) && !snd.Begun(pay) {
		p, rival := snd.paymentFor(pay)
		snd.endUnknown(p, rival, errMayPredate(op.ErrDoubtedKey))
	}
}

// vacantFor reports whether a key is new, or has only been kept for this request.
func vacantFor(b *op.BindKey, stored []byte) bool {
	return stored == nil || len(b.Salt) > 0 && bytes.Equal(stored, b.Former[:])
}

func keyReused() *op.Error {
	return &op.Error{Code: op.Conflict, Field: "idempotency_key", Message: "was used for a different request"}
}

func (snd *Sender) bound(key string) *op.Bound {
	if stored := snd.env.Get(snd.bindingKey(key)); len(stored) > sha256.Size {
		return &op.Bound{Salt: slices.Clone(stored[sha256.Size:])}
	}
	return &op.Bound{}
}

// Begun reports whether a Pay or a BindKey would be answered from what an earlier call did, and begin nothing.
func (snd *Sender) Begun(request any) bool {
	switch r := request.(type) {
	case *op.Pay:
		p, rival := snd.paymentFor(r)
		return p.final() || p.Status == op.PaymentPending || rival.blocksHash() || snd.prunedPayment(r.Hash) != nil || snd.mayHavePaid(r)
	case *op.BindKey:
		stored := snd.env.Get(snd.bindingKey(r.Key))
		return stored != nil && !bytes.Equal(stored, r.Former[:])
	}
	return false
}
