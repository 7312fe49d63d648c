//go:build unix

package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A process that starts another lends it every descriptor, from the fork until the exec.
func TestAFolderIsFreeOnceClosedThoughAChildHasItsDescriptor(t *testing.T) {
	dir := t.TempDir()
	held, err := Exclude(vfs.Default, dir)
	require.NoError(t, err)
	folder, ok := held.(vfs.File)
	require.True(t, ok)
	childs, err := unix.Dup(int(folder.Fd()))
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(childs)) }()

	_, err = Exclude(vfs.Default, dir)
	require.Error(t, err)
	require.NoError(t, held.Close())
	again, err := Exclude(vfs.Default, dir)
	require.NoError(t, err)
	require.NoError(t, again.Close())
}
