package recovery

import "slices"

// Descent names a phone's claim at its vault, and then the claims that it has taken over from. It is empty without a vault.
//
// A restored phone leaves its Descent in its backup with each peer. That peer is then a second witness of the restore, should the vault lose it.
type Descent []uint64

// Inherited reports whether there was an earlier claim, whose device would need to hear of this one.
func (d Descent) Inherited() bool { return len(d) > 1 }

// BranchedBy reports whether other is that of a device which was restored from this one's past, and which this one has not taken over from.
func (d Descent) BranchedBy(other Descent) bool {
	ours := func(claim uint64) bool { return slices.Contains(d, claim) }
	return len(other) > 0 && !ours(other[0]) && slices.ContainsFunc(other, ours)
}
