package keys

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// InPool reports whether a public key is that of a PaymentKey from 1 to PoolSize. The first call derives them all.
func (r *Ring) InPool(key curve.Point) bool { return r.pool()[key] }

func (r *Ring) derivePool() map[curve.Point]bool {
	batch, points := curve.NewBatch(), make([]curve.Point, PoolSize)
	for i := range points {
		batch.Public(r.Payment(ln.NodeID{}, PaymentKey(1+i)), &points[i])
	}
	batch.Wait()
	pool := make(map[curve.Point]bool, PoolSize)
	for _, point := range points {
		pool[point] = true
	}
	return pool
}
