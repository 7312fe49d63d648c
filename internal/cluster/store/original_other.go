//go:build !linux

package store

func writtenInPlace(string, ...string) bool { return false }
