package node

import (
	"context"

	"harborlane.example/spliced/internal/contract/op"
)

// KeyKind tells apart the idempotency keys that are bound under different names.
type KeyKind int

// The kinds.
const (
	SpendingKeys KeyKind = iota
	OpeningKeys
	InvoiceKeys
)

func (k KeyKind) bindingName(key string) string {
	if k == InvoiceKeys {
		return "\x00" + key
	}
	return key
}

// StoredKey returns the name under which a token other than the admin's uses a key.
// A key that any token used before format 9 stays shared for good, so that its retry finds the first call.
func (n *Node) StoredKey(ctx context.Context, owner, key string, kind KeyKind) (string, error) {
	owned := op.OwnedKey(owner, key)
	plain := &op.GetKeyUse{Key: kind.bindingName(key)}
	if kind == OpeningKeys {
		plain.Twin = twinOf(key)
	}
	use, err := n.keyUse(ctx, plain)
	if err != nil || !use.Shared {
		return owned, err
	}
	// A call that the finalizing overtook can leave a twin, after its retry has begun under the owned name.
	use, err = n.keyUse(ctx, &op.GetKeyUse{Key: kind.bindingName(owned)})
	if err != nil || use.Owned {
		return owned, err
	}
	return key, nil
}

func (n *Node) keyUse(ctx context.Context, q *op.GetKeyUse) (*op.KeyUse, error) {
	use, err := call[op.KeyUse](ctx, n, n.shardOf([]byte(q.Key)), q)
	return use, unheard(err)
}
