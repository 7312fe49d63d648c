//go:build !linux

package lastword

import "errors"

// Folder knows of none on this system that is only in memory.
func Folder() (string, error) { return "", errors.ErrUnsupported }
