//go:build !unix

package store

// flock has nothing to add on Windows, where the lock on a file goes by the file, and excludes its own process.
func flock(uintptr) error { return nil }

func unflock(uintptr) error { return nil }
