//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// System is the operating system's files.
var System = vfs.Default
