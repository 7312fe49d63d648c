//go:build !unix

package cputime

import "time"

// Used is always zero here.
func Used() time.Duration { return 0 }
