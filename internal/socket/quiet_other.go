//go:build !linux

package socket

import (
	"net"
	"time"
)

// QuietSlack is of no use here.
const QuietSlack = 0

// Quiet is unknown on this system.
func Quiet(net.Conn) time.Duration { return 0 }
