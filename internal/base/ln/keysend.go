package ln

import "crypto/sha256"

// KeysendTag is the first half of the preimage of a keysend that has an idempotency key. It is the same whenever a node makes that
// request, even one that has lost its records, so the payee can refuse a repeat. The other half is new each time, and keeps the payment safe.
type KeysendTag [16]byte

const tagNameSize = 12

// NewKeysendTag ends a secret name in a checksum, by which its payee tells it from the half of any other preimage.
func NewKeysendTag(name [32]byte, payee NodeID) (tag KeysendTag) {
	var checked [tagNameSize + len(payee)]byte
	copy(checked[copy(checked[:], name[:tagNameSize]):], payee[:])
	sum := sha256.Sum256(checked[:])
	copy(tag[copy(tag[:], name[:tagNameSize]):], sum[:])
	return tag
}

// Tagged reports whether there is a preimage, and it begins with a KeysendTag for that payee.
func (p *Preimage) Tagged(payee NodeID) bool {
	return p != nil && NewKeysendTag(*p, payee) == KeysendTag(p[:])
}
