//go:build !amd64

package curve

func vectorBackends() []candidate { return nil }

// CacheBytes returns the memory that holds precomputed multiples of the keys in use. It has a fixed limit.
func CacheBytes() int64 { return 0 }
