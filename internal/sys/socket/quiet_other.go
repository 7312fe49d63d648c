//go:build !linux

package socket

import (
	"net"
	"time"
)

// Quiet is unknown on this system.
func Quiet(net.Conn) time.Duration { return 0 }
