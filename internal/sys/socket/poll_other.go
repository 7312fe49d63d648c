//go:build !linux

package socket

import "net"

func poll(net.Conn) Conn { return nil }

func pollExpress(net.Conn) Conn { return nil }

// Nudge does nothing, since Go polls all connections here.
func Nudge() {}

func pollListener(l net.Listener) net.Listener { return l }
