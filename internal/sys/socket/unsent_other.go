//go:build !linux

package socket

import "syscall"

func limitUnsent(_, _ string, _ syscall.RawConn) error { return nil }
