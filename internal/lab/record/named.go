package record

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
)

// NodeID returns the id of the node whose seed Derive gives.
func NodeID(seed int64, purpose string, n int) ln.NodeID {
	return keys.NewRing(Derive(seed, purpose, n)).NodeID()
}
