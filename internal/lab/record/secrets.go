package record

import (
	"crypto/sha256"
	"fmt"

	"harborlane.example/spliced/internal/ln"
)

// Derive makes the lab's stand-in for a secret, so that processes agree on it without talking.
// Anyone who has the workload can do the same: these guard only regtest coins on loopback.
func Derive(seed int64, purpose string, n int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "splicelab %d %s %d", seed, purpose, n))
}

// Preimage is the proof of a workload's nth payment.
func Preimage(seed int64, n int) ln.Preimage { return Derive(seed, "preimage", n) }
