package op

import (
	"strings"

	"harborlane.example/spliced/internal/base/codec"
)

// OwnerMark stands before and after a token's name in the stored name of its idempotency key. No caller's key begins with it.
const OwnerMark = "\x02"

// OwnedKey returns the name under which a token's idempotency key is stored. The admin's keys are stored as they are.
func OwnedKey(owner, key string) string { return OwnerMark + owner + OwnerMark + key }

// SplitKey undoes OwnedKey. Any other key has no owner.
func SplitKey(stored string) (owner, key string) {
	if rest, marked := strings.CutPrefix(stored, OwnerMark); marked {
		if owner, key, found := strings.Cut(rest, OwnerMark); found {
			return owner, key
		}
	}
	return "", stored
}

// GetKeyUse answers with a KeyUse. Twin is as in BindKey.
type GetKeyUse struct {
	Key  string `cbor:"1,keyasint"`
	Twin string `cbor:"2,keyasint,omitzero"`
}

// KeyUse says when a key was bound, if it has been.
type KeyUse struct {
	// Shared says that it or its twin was bound before tokens had keys of their own, and Owned that it was bound since.
	Shared bool `cbor:"1,keyasint,omitzero"`
	Owned  bool `cbor:"2,keyasint,omitzero"`
}

// ClaimKey comes before a token other than the admin's binds a key to a request that spends. The shard of the admin's key
// of that name answers Bound, or Conflict if another token has used the key for the same request.
type ClaimKey struct {
	Key   string `cbor:"1,keyasint"`
	Owner string `cbor:"2,keyasint"`
	// Digest is the one that the admin's binding of the request would have.
	Digest [32]byte `cbor:"3,keyasint"`
}

// Effect implements Request.
func (*ClaimKey) Effect() Effect { return Changes }

func init() { codec.Register(codec.Messages{2400: &GetKeyUse{}, 2401: &KeyUse{}, 2420: &ClaimKey{}}) }
