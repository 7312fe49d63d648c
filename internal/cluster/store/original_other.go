//go:build !linux || android

package store

import "time"

func lastRun(string, ...string) time.Time { return time.Time{} }

func writtenInPlace(string, ...string) bool { return false }
