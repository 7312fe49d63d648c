//go:build !linux

package proc

import (
	"errors"
	"syscall"
)

var errNotLinux = errors.New("the lab needs Linux, for CPU affinity and /proc")

// ChildAttributes are the defaults here.
func ChildAttributes() *syscall.SysProcAttr { return nil }

// Cores lists the CPUs that this process may use.
func Cores() ([]int, error) { return nil, errNotLinux }

// Warm does nothing here.
func Warm(int64) error { return errNotLinux }

func pinThread([]int) error { return errNotLinux }
