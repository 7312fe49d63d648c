//go:build !linux

package socket

import (
	"net"
	"time"
)

// StampArrivals does nothing on this system.
func StampArrivals(*net.TCPListener) {}

// ReadStamped is conn.Read, with the zero time.
func ReadStamped(conn *net.TCPConn, p []byte) (n int, by time.Time, err error) {
	n, err = conn.Read(p)
	return n, by, err
}
