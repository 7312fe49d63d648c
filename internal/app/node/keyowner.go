package node

import (
	"context"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/migrate"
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

func (k KeyKind) use(key string) *op.GetKeyUse {
	q := &op.GetKeyUse{Key: k.bindingName(key)}
	if k == OpeningKeys {
		q.Twin = twinOf(key)
	}
	return q
}

// StoredKey returns the name under which a token other than the admin's uses a key.
// A key that any token used before format 9 stays shared for good, so that its retry finds the first call.
func (n *Node) StoredKey(ctx context.Context, owner, key string, kind KeyKind) (string, error) {
	owned := op.OwnedKey(owner, key)
	use, err := n.keyUse(ctx, kind.use(key))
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

// HasKey reports whether a request has been bound to a key, under the name that StoredKey gives.
func (n *Node) HasKey(ctx context.Context, stored string, kind KeyKind) (bool, error) {
	use, err := n.keyUse(ctx, kind.use(stored))
	return err == nil && (use.Owned || use.Shared), err
}

// claim comes before the binding of a request that spends. One key and one request must pay once even if the retry comes under
// another token, so only one token may have them. digest returns that of the request under another name for its key.
func (n *Node) claim(ctx context.Context, stored string, kind KeyKind, digest func(key string) [32]byte) error {
	owner, key := op.SplitKey(stored)
	if owner == "" {
		return nil
	}
	to := n.shardOf([]byte(key))
	if has, err := n.clusterHas(ctx, format.KeyClaims, to); !has {
		return err
	}
	_, err := call[op.Bound](ctx, n, to, &op.ClaimKey{Key: key, Owner: owner, Digest: digest(key)})
	if hasCode(err, op.Conflict) { // Before format 10 two tokens could both begin it, and each must still hear its outcome.
		if has, unread := n.HasKey(ctx, stored, kind); has || unread != nil {
			return unread
		}
	}
	return unheard(err)
}

// claimRequest is claim for a request whose Key field is *key.
func (n *Node) claimRequest(ctx context.Context, key *string, kind KeyKind, request op.Request) error {
	stored := *key
	defer func() { *key = stored }()
	return n.claim(ctx, stored, kind, func(name string) [32]byte {
		*key = name
		return migrate.RequestDigest(request)
	})
}
