package node

import (
	"context"

	"harborlane.example/spliced/internal/base/format"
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

type sharingKey struct{}

// StoredKey returns the name under which a token other than the admin's uses a key, and the context for its call.
// A key that any token used before format.OwnKeys stays shared for good, so that its retry finds the first call.
func (n *Node) StoredKey(ctx context.Context, owner, key string, kind KeyKind) (context.Context, string, error) {
	if has, err := n.clusterHas(ctx, format.OwnKeys, n.shardOf([]byte(kind.bindingName(key)))); !has {
		return context.WithValue(ctx, sharingKey{}, true), key, err
	}
	owned := op.OwnedKey(owner, key)
	plain := &op.GetKeyUse{Key: kind.bindingName(key)}
	if kind == OpeningKeys {
		plain.Twin = twinOf(key)
	}
	use, err := n.keyUse(ctx, plain)
	if err != nil || !use.Shared {
		return ctx, owned, err
	}
	// A call that the finalizing overtook can leave a twin, after its retry has begun under the owned name.
	use, err = n.keyUse(ctx, &op.GetKeyUse{Key: kind.bindingName(owned)})
	if err != nil || use.Owned {
		return ctx, owned, err
	}
	return ctx, key, nil
}

func (n *Node) keyUse(ctx context.Context, q *op.GetKeyUse) (*op.KeyUse, error) {
	use, err := call[op.KeyUse](ctx, n, n.shardOf([]byte(q.Key)), q)
	return use, unheard(err)
}

// checkSharing fails a call that took its key for shared, and may have bound it too late for that. Its retry would not find its
// work, so it must begin none. A machine that has heard from a finalized shard is finalized itself, so the check follows the binding.
func checkSharing(ctx context.Context) error {
	if ctx.Value(sharingKey{}) != nil && format.Has(format.OwnKeys) {
		return op.Errorf(op.NoAnswer, "the cluster's upgrade was finalized during the call; repeat it with the same key")
	}
	return nil
}
