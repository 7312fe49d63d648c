//go:build unix

// Package cputime reads how much processor time this process has used.
package cputime

import (
	"syscall"
	"time"
)

// Used covers all threads, in the kernel too. It is zero on a system that does not say.
func Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only a bad argument fails.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
