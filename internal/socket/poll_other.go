//go:build !linux

package socket

import "net"

func poll(net.Conn) Conn { return nil }

func pollListener(l net.Listener) net.Listener { return l }
