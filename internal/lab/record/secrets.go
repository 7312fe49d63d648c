package record

import (
	"crypto/sha256"
	"strconv"

	"harborlane.example/spliced/internal/base/ln"
)

// Derive makes the lab's stand-in for a secret, so that processes agree on it without talking.
// Anyone who has the workload can do the same: these guard only regtest coins.
func Derive(seed int64, purpose string, n int) [32]byte {
	text := strconv.AppendInt(append(make([]byte, 0, 64), "splicelab "...), seed, 10)
	text = append(append(append(text, ' '), purpose...), ' ')
	return sha256.Sum256(strconv.AppendInt(text, int64(n), 10))
}

// Preimage is the proof of a workload's nth payment.
func Preimage(seed int64, n int) ln.Preimage { return Derive(seed, "preimage", n) }
