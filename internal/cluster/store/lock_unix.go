//go:build unix

package store

import "golang.org/x/sys/unix"

func flock(fd uintptr) error { return unix.Flock(int(fd), unix.LOCK_EX|unix.LOCK_NB) }

func unflock(fd uintptr) error { return unix.Flock(int(fd), unix.LOCK_UN) }
