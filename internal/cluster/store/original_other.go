//go:build !linux || android

package store

func writtenInPlace(string, ...string) bool { return false }
