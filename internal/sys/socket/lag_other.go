//go:build !linux

package socket

import "time"

// Lag is zero, since no socket waits for another here.
func Lag() time.Duration { return 0 }
