//go:build unix

package config

import (
	"os"
	"syscall"
)

// inheritOwner keeps a file that root replaces readable by the user who runs the node.
func inheritOwner(path, of string) error {
	old, err := os.Stat(of)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := old.Sys().(*syscall.Stat_t)
	return os.Chown(path, int(owner.Uid), int(owner.Gid))
}
