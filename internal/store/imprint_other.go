//go:build !unix

package store

// Imprint is unknown on this system.
func Imprint(string) uint64 { return 0 }
