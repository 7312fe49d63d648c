//go:build !unix

package store

// Imprint is unknown on this system.
func Imprint(string) uint64 { return 0 }

// Allocated is unknown too.
func Allocated(string) int64 { return 0 }

func renewImprint(_, _ string) error { return nil }
