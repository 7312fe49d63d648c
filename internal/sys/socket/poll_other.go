//go:build !linux

package socket

import "net"

func poll(net.Conn) Conn { return nil }

func pollExpress(net.Conn) Conn { return nil }

// Nudge does nothing, since Go polls all connections here.
func Nudge() {}

// CatchUp does nothing, since no poller pauses here.
func CatchUp() {}

func pollListener(l net.Listener) net.Listener { return l }

func readPlain(conn net.Conn, p []byte) (int, error) { return conn.Read(p) }
