//go:build !linux || !(amd64 || arm64)

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// System is the operating system's files.
var System = vfs.Default
