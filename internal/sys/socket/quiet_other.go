//go:build !linux

package socket

import (
	"net"
	"time"
)

// Quiet is unknown on this system.
func Quiet(net.Conn) time.Duration { return 0 }

// ArrivedAfter is long ago on this system.
func ArrivedAfter(net.Conn) time.Time { return time.Time{} }

// HungUp is never known on this system.
func HungUp(net.Conn) bool { return false }
