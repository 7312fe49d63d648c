package bolt3

import (
	"fmt"
	"math/bits"
	"slices"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/crypto/hashes"
)

const (
	numberBits = 48
	// MaxNumber is the highest commitment number.
	MaxNumber = 1<<numberBits - 1
)

// CommitmentSecret returns the per-commitment secret. Numbers count up from 0, where BOLT 3's
// indexes count down from MaxNumber.
func CommitmentSecret(seed [32]byte, number uint64) curve.Scalar {
	return descend(seed, numberBits, number)
}

// nearBits is how many levels of the tree a Generator walks for each secret.
const nearBits = 6

// Generator is CommitmentSecret for numbers that lie close together, at a tenth of the hashing.
type Generator struct {
	// branch is the secret that yields those of all numbers that share the high bits of number.
	branch curve.Scalar
	number uint64
}

// Secret must be given the same seed each time.
func (g *Generator) Secret(seed [32]byte, number uint64) curve.Scalar {
	const near = 1<<nearBits - 1
	if g.number != number|near {
		g.branch, g.number = CommitmentSecret(seed, number|near), number|near
	}
	return descend(g.branch, nearBits, number)
}

// descend walks down the given number of levels of the tree of secrets.
func descend(secret curve.Scalar, levels int, number uint64) curve.Scalar {
	for bit := levels - 1; bit >= 0; bit-- {
		if number>>bit&1 == 0 {
			secret[bit/8] ^= 1 << (bit % 8)
			secret = hashes.SHA256(secret[:])
		}
	}
	return secret
}

// Revocations holds every secret that the peer has revealed, in at most 49 slots. The secret in
// slot i yields those of the 2^i commitments that end with it.
type Revocations struct {
	Slots []Slot `cbor:"1,keyasint"`
}

// Slot is one stored secret.
type Slot struct {
	Number uint64       `cbor:"1,keyasint"`
	Secret curve.Scalar `cbor:"2,keyasint"`
}

// Count returns how many commitments are revoked, which is also the number of the next.
func (r *Revocations) Count() uint64 {
	var n uint64
	for i := range r.Slots {
		n = max(n, r.Slots[i].Number+1)
	}
	return n
}

// Add stores the next secret and returns the only slot that changed. After an error, none has.
func (r *Revocations) Add(number uint64, secret curve.Scalar) (slot int, err error) {
	if next := r.Count(); number != next || number > MaxNumber {
		return 0, fmt.Errorf("got the secret of commitment %d, expected that of %d", number, next)
	}
	slot = bits.TrailingZeros64(^number)
	for _, earlier := range r.Slots[:slot] {
		if descend(secret, slot, earlier.Number) != earlier.Secret {
			return 0, fmt.Errorf("the secret of commitment %d does not yield that of %d", number, earlier.Number)
		}
	}
	if slot == len(r.Slots) {
		r.Slots = append(r.Slots, Slot{})
	}
	r.Slots[slot] = Slot{Number: number, Secret: secret}
	return slot, nil
}

// Secret returns the secret of a revoked commitment.
func (r *Revocations) Secret(number uint64) (curve.Scalar, bool) {
	for i, s := range r.Slots {
		if s.Number>>i == number>>i {
			return descend(s.Secret, i, number), true
		}
	}
	return curve.Scalar{}, false
}

// Extends reports whether r is as Add would have left it, and yields every secret that older does.
// It is for Revocations that come from another party.
func (r *Revocations) Extends(older *Revocations) bool {
	count := r.Count()
	if count > MaxNumber || len(r.Slots) != bits.Len64(count) {
		return false
	}
	for i, s := range r.Slots {
		// Slot i has the last number that ends in exactly i ones.
		if s.Number >= count || bits.TrailingZeros64(^s.Number) != i || count-s.Number > 2<<i {
			return false
		}
		for _, lower := range r.Slots[:i] {
			if lower.Number>>i == s.Number>>i && descend(s.Secret, i, lower.Number) != lower.Secret {
				return false
			}
		}
	}
	for _, s := range older.Slots {
		if secret, ok := r.Secret(s.Number); !ok || secret != s.Secret {
			return false
		}
	}
	return true
}

// Clone returns a copy that later calls of Add leave alone.
func (r *Revocations) Clone() Revocations { return Revocations{Slots: slices.Clone(r.Slots)} }
